package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

const dataPath, batchesPath = "/v1/data", "/v1/batches"

// useBody calls use with the request's body if token is valid and within its share, and otherwise keeps none of it.
// The request counts toward that share until use returns, so use also sends a large reply.
func (f *forwarder) useBody(writer http.ResponseWriter, request *http.Request, token string, maxBytes int64, use func(*submission.Ticket, *spool) error) (err error) {
	body, err := submission.OpenBody(writer, request, maxBytes)
	if err != nil {
		return err
	}
	defer func() {
		if refusal := getRefusal(err); refusal != nil && refusal.StatusCode == http.StatusUnauthorized {
			f.tokens.forgetToken(token)
			writer.Header().Set("WWW-Authenticate", "Bearer")
		}
		body.DiscardRest()
	}()
	if len(f.publishers.URLs) == 0 {
		return errReadOnly
	}
	ctx, key := request.Context(), getTokenKey(token)
	if err := f.tokens.checkKnownToken(ctx, token); err != nil {
		return err
	}
	ticket, err := f.admission.AdmitRequest(ctx, key)
	if err != nil {
		return err
	}
	defer ticket.Close()
	if err := f.tokens.checkRecentToken(ctx, token); err != nil {
		return err
	}
	var source io.Reader = body
	if request.URL.Path == batchesPath {
		source = ticket.ChargeEntries(body, request.ContentLength)
	}
	spooled := newSpool(f.spoolBudget, key, source)
	defer spooled.close()
	return use(ticket, spooled)
}

// askAboutToken sends an empty submission, which a publisher refuses after it has accepted the token.
func (f *forwarder) askAboutToken(ctx context.Context, token string) error {
	err := f.submit(ctx, newRequest(dataPath, token, "", 0), newSpool(f.spoolBudget, "", http.NoBody), decodeJSON(new(json.RawMessage)))
	if refusal := getRefusal(err); refusal != nil && (refusal.Code == "bad_request" || refusal.Code == "queue_full") {
		return nil
	}
	return err
}

// newRequest gives a request without a key a random one, so that it is a new entry, but only one however often the gateway sends it.
func newRequest(target, token, idempotencyKey string, length int64) forwardedRequest {
	return forwardedRequest{target: target, length: length, header: http.Header{
		"Authorization": {"Bearer " + token}, "Content-Type": {httpserver.ContentTypeBytes}, "Idempotency-Key": {cmp.Or(idempotencyKey, rand.Text())},
	}}
}

// postSubmission passes on a submission or a batch.
func (f *forwarder) postSubmission(writer http.ResponseWriter, request *http.Request) error {
	ctx, token := request.Context(), httpserver.GetBearerToken(request)
	forwarded := newRequest(request.URL.Path, token, request.Header.Get("Idempotency-Key"), request.ContentLength)
	if request.URL.RawQuery != "" {
		forwarded.target += "?" + request.URL.Query().Encode()
	}
	forwarded.header.Set("Content-Type", cmp.Or(request.Header.Get("Content-Type"), httpserver.ContentTypeBytes))
	return f.useBody(writer, request, token, maxSpoolFileBytes, func(ticket *submission.Ticket, body *spool) error {
		if request.URL.Path == dataPath {
			reply, _, err := f.submitData(ctx, forwarded, body)
			if err != nil {
				return err
			}
			return httpserver.WriteJSON(writer, reply)
		}
		reply := &batchReply{ticket: ticket, body: body}
		if err := f.submit(ctx, forwarded, body, reply.decodeResponse); err != nil {
			return err
		}
		if err := reply.checkReferences(); err != nil {
			return err
		}
		return ticket.WriteBatchReply(writer, reply.references, reply.isDurabilityReduced)
	})
}

// publication is what the gateway needs of the reply to POST /v1/data.
type publication struct {
	Reference           round.Reference `json:"reference"`
	IsDurabilityReduced bool            `json:"is_durability_reduced"`
}

// submitData fails unless the reference in the reply names the bytes of body.
func (f *forwarder) submitData(ctx context.Context, forwarded forwardedRequest, body *spool) (reply json.RawMessage, published publication, _ error) {
	if err := f.submit(ctx, forwarded, body, decodeJSON(&reply)); err != nil {
		return nil, published, err
	}
	length, digest, err := body.receiveAll()
	if err != nil {
		return nil, published, err
	}
	if err := json.Unmarshal(reply, &published); err != nil || published.Reference.Length != length || published.Reference.Digest != digest {
		return nil, published, newInvalidReply("has no reference of the %d bytes with SHA-256 %s that were sent", length, digest)
	}
	return reply, published, nil
}

func newInvalidReply(format string, arguments ...any) error {
	return httpserver.NewError(http.StatusBadGateway, "invalid_reply", "the publisher's reply "+format, arguments...)
}
