package gateway

import (
	"cmp"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/altda"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

// maxInputBytes bounds an alt-DA input. It is received before it is passed on, because its key is its digest.
const maxInputBytes = 64 << 20

// publishInput implements altda.Server.PublishInput.
func (g *gateway) publishInput(writer http.ResponseWriter, request *http.Request) (round.Reference, error) {
	var published publication
	token := altda.GetToken(request)
	err := g.forwarder.useBody(writer, request, token, maxInputBytes, func(_ *submission.Ticket, body *spool) error {
		length, digest, err := body.receiveAll()
		if err == nil {
			key := cmp.Or(request.Header.Get("Idempotency-Key"), altda.DeriveKey(digest))
			_, published, err = g.forwarder.submitData(request.Context(), newRequest(dataPath, token, key, length), body)
		}
		return err
	})
	if refusal := getRefusal(err); refusal != nil && refusal.StatusCode == http.StatusUnauthorized {
		return round.Reference{}, altda.RefuseCaller(writer)
	} else if err != nil {
		return round.Reference{}, err
	}
	if published.IsDurabilityReduced && !g.options.AllowsReducedDurability {
		return round.Reference{}, altda.ErrReducedDurability
	}
	g.options.Logger.Info("published", "bytes", published.Reference.Length, "reference", published.Reference, "is_durability_reduced", published.IsDurabilityReduced)
	return published.Reference, nil
}
