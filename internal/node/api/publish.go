package api

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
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

// discardUpload reads a body that is not needed. A reply during the upload resets the connection, and the client may never read it.
func (s *Server) discardUpload(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Expect") == "" {
		_, _ = io.Copy(io.Discard, httpserver.LimitBody(writer, request, s.node.Config.GetMaxQueueBytes()))
	}
}

// submitBody passes submit a request body of up to maxBytes.
func (s *Server) submitBody(
	writer http.ResponseWriter, request *http.Request, maxBytes int64, submit func(body io.Reader) (publishing.Acknowledgement, error),
) (publishing.Acknowledgement, error) {
	if request.ContentLength > maxBytes {
		return publishing.Acknowledgement{}, &http.MaxBytesError{Limit: maxBytes}
	}
	published, err := submit(httpserver.LimitBody(writer, request, maxBytes))
	if errors.Is(err, tokens.ErrRevoked) {
		err = refuseToken(writer)
	}
	if errors.Is(err, node.ErrStandby) {
		s.discardUpload(writer, request)
	}
	return published, err
}

func (s *Server) publishBody(writer http.ResponseWriter, request *http.Request, submission publisher.Request) (publishing.Acknowledgement, error) {
	return s.submitBody(writer, request, s.node.Config.GetMaxQueueBytes(), func(body io.Reader) (publishing.Acknowledgement, error) {
		return s.node.Publish(request.Context(), submission, body)
	})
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

// authorizeSubmission returns the namespace, the token and the key of a request.
func (s *Server) authorizeSubmission(writer http.ResponseWriter, request *http.Request) (publisher.Request, error) {
	token, err := s.authenticateBearer(writer, request)
	if err != nil {
		return publisher.Request{}, err
	}
	namespace, err := selectNamespace(request, token.Name)
	return publisher.Request{Namespace: namespace, TokenID: token.GetID(), IdempotencyKey: getIdempotencyKey(request)}, err
}

func (s *Server) postData(writer http.ResponseWriter, request *http.Request) error {
	submission, err := s.authorizeSubmission(writer, request)
	if err != nil {
		return err
	}
	published, err := s.publishBody(writer, request, submission)
	if err != nil {
		return err
	}
	reference := published.Reference
	return httpserver.WriteJSON(writer, Publication{Reference: reference.String(), Round: reference.Round.Number, Length: reference.Length, IsDurabilityReduced: published.IsDurabilityReduced})
}
