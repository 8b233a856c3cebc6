package gateway

import (
	"net/http"
	"strings"

	"github.com/cobalt-relay/colonnade/internal/base/textfile"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// maxInputBytes bounds an alt-DA input. It is received before the publisher has checked its token, because its key is its digest.
const maxInputBytes = 64 << 20

// selectInputToken returns the token of the caller, or else the configured one if the caller may use it, or "".
func (g *gateway) selectInputToken(request *http.Request) string {
	_, password, _ := request.BasicAuth()
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		password = token
	}
	if password == "" && g.options.AltDAToken != "" && altda.IsOwnProcess(request) {
		return g.options.AltDAToken
	}
	return strings.TrimSpace(password)
}

// publishInput implements altda.Server.PublishInput.
func (g *gateway) publishInput(writer http.ResponseWriter, request *http.Request, deriveKey func(round.Hash) string) (round.Reference, error) {
	var published publication
	err := g.forwarder.useBody(writer, request, maxInputBytes, func(body *spool) error {
		token := g.selectInputToken(request)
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
		} else if refusal := getRefusal(err); refusal != nil {
			g.options.Logger.Warn("an alt-DA input was refused", "error", err)
		}
		return err
	})
	if err != nil {
		return round.Reference{}, err
	}
	g.options.Logger.Info("published", "bytes", published.Reference.Length, "reference", published.Reference, "is_durability_reduced", published.IsDurabilityReduced)
	if published.IsDurabilityReduced && !g.options.AllowsReducedDurability {
		return round.Reference{}, altda.ErrReducedDurability
	}
	return published.Reference, nil
}
