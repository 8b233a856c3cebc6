package api

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

// Publication is the reply of POST /v1/data.
type Publication struct {
	Reference string       `json:"reference"`
	Round     round.Number `json:"round"`
	Length    int64        `json:"length"`
	// IsDurabilityReduced is set if the data might not survive the loss of the
	// publisher and all full-custody nodes.
	IsDurabilityReduced bool `json:"is_durability_reduced"`
}

// getIdempotencyKey treats a structured-field string, such as "k1" with its quotes, as its content.
func getIdempotencyKey(request *http.Request) string {
	key := request.Header.Get("Idempotency-Key")
	if content, err := strconv.Unquote(key); err == nil && key[0] == '"' && content != "" {
		return content
	}
	return key
}

// getMaxBodyBytes returns the limit of the body of a request that publishes.
func (s *Server) getMaxBodyBytes(request *http.Request) int64 {
	if request.Pattern == batchPattern {
		return 2*s.node.Config.GetMaxQueueBytes() + round.MaxBatchEntryCount*maxLineOverheadBytes
	}
	return s.node.Config.GetMaxQueueBytes()
}

// discardUpload reads a body that is not needed.
func (s *Server) discardUpload(writer http.ResponseWriter, request *http.Request) {
	if body, err := submission.OpenBody(writer, request, s.getMaxBodyBytes(request)); err == nil {
		body.DiscardRest()
	}
}

// useBody calls use with the request's body if token, which is valid, is within its share.
// The request counts toward that share until use returns, so use also sends a large reply.
func (s *Server) useBody(writer http.ResponseWriter, request *http.Request, token tokens.Token, use func(*submission.Ticket, io.Reader) error) error {
	if !s.node.IsPublisher() {
		return node.ErrNotPublisher
	}
	body, err := submission.OpenBody(writer, request, s.getMaxBodyBytes(request))
	if err != nil {
		return err
	}
	defer body.DiscardRest()
	ticket, err := s.admission.AdmitRequest(request.Context(), token.Name)
	if err != nil {
		return err
	}
	defer ticket.Close()
	var source io.Reader = body
	if request.Pattern == batchPattern {
		source = ticket.ChargeEntries(body, request.ContentLength)
	}
	if err = use(ticket, ticket.TakeTurns(source)); errors.Is(err, tokens.ErrRevoked) {
		return refuseToken(writer)
	}
	return err
}

// newQueueRequest describes a submission into namespace.
func newQueueRequest(request *http.Request, token tokens.Token, namespace string, ticket *submission.Ticket) publisher.Request {
	return publisher.Request{Namespace: namespace, TokenID: token.GetID(), IdempotencyKey: getIdempotencyKey(request), BeforeWait: ticket.EndTurn}
}

// selectNamespace returns a customer's own namespace. The operator may name any.
func selectNamespace(request *http.Request, own string) (string, error) {
	requested := request.URL.Query().Get("namespace")
	if requested == "" {
		return own, nil
	}
	if own != round.DefaultNamespace && own != requested {
		return "", httpserver.NewError(http.StatusForbidden, "forbidden", "namespace is %.80q, but this token publishes only into %q", requested, own)
	}
	return requested, round.CheckNamespace(requested)
}

func (s *Server) getPublisher(writer http.ResponseWriter, request *http.Request) error {
	status, err := s.node.GetPublisherStatus(request.Context())
	if err != nil {
		return err
	}
	return httpserver.WriteJSON(writer, status)
}

// authorizeSubmission returns the token and the namespace of a request.
func (s *Server) authorizeSubmission(writer http.ResponseWriter, request *http.Request) (token tokens.Token, namespace string, err error) {
	if token, err = s.authenticateBearer(writer, request); err == nil {
		namespace, err = selectNamespace(request, token.Name)
	}
	return token, namespace, err
}

func (s *Server) postData(writer http.ResponseWriter, request *http.Request) error {
	token, namespace, err := s.authorizeSubmission(writer, request)
	if err != nil {
		return err
	}
	return s.useBody(writer, request, token, func(ticket *submission.Ticket, body io.Reader) error {
		published, err := s.node.Publish(request.Context(), newQueueRequest(request, token, namespace, ticket), body)
		if err != nil {
			return err
		}
		reference := published.Reference
		return httpserver.WriteJSON(writer, Publication{Reference: reference.String(), Round: reference.Round.Number, Length: reference.Length, IsDurabilityReduced: published.IsDurabilityReduced})
	})
}
