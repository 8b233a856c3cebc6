package gateway

import (
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// maxInputBytes bounds an alt-DA input. It is received before the publisher has checked its token, because its key is its digest.
const maxInputBytes = 64 << 20

// publishInput implements altda.Server.PublishInput.
func (g *gateway) publishInput(writer http.ResponseWriter, request *http.Request, deriveKey func(round.Hash) string) (round.Reference, error) {
	var published publication
	err := g.forwarder.useBody(writer, request, maxInputBytes, func(body *spool) error {
		token := altda.GetToken(request)
		if token == "" || textfile.CheckToken(token) != nil {
			return altda.RefuseCaller(writer)
		}
		length, digest, err := body.receiveAll()
		if err != nil {
			return err
		}
		header := http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {httpserver.ContentTypeBytes}, "Idempotency-Key": {deriveKey(digest)}}
		reply, err := g.forwarder.submit(request.Context(), submission{target: dataPath, header: header, length: length}, body)
		if err == nil {
			published, err = checkPublication(reply, body)
		}
		return err
	})
	if err != nil {
		return round.Reference{}, err
	}
	if published.IsDurabilityReduced && !g.options.AllowsReducedDurability {
		return round.Reference{}, altda.ErrReducedDurability
	}
	g.options.Logger.Info("published", "bytes", published.Reference.Length, "reference", published.Reference, "is_durability_reduced", published.IsDurabilityReduced)
	return published.Reference, nil
}
