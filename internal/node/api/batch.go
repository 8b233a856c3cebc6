package api

import (
	"errors"
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
	"github.com/cobalt-relay/colonnade/internal/web/submission"
)

const batchPattern = "POST /v1/batches"

// maxLineOverheadBytes is what the body's limit allows for each line of a batch, besides twice its data.
const maxLineOverheadBytes = 32

// BatchPublication is the reply of POST /v1/batches, which submission.Ticket.WriteBatchReply writes in parts.
type BatchPublication struct {
	// Entries has the order of the request's lines.
	Entries []BatchEntry `json:"entries"`
	// IsDurabilityReduced is set if Publication.IsDurabilityReduced holds for any entry.
	IsDurabilityReduced bool `json:"is_durability_reduced"`
}

// BatchEntry is the result of one line of a batch.
type BatchEntry struct {
	Reference string `json:"reference"`
}

func (s *Server) postBatch(writer http.ResponseWriter, request *http.Request) error {
	token, namespace, err := s.authorizeSubmission(writer, request)
	if err != nil {
		return err
	}
	return s.useBody(writer, request, token, func(ticket *submission.Ticket, body io.Reader) error {
		published, err := s.node.PublishBatch(request.Context(), newQueueRequest(request, token, namespace, ticket), submission.NewBatchDecoder(body).NextEntry)
		if malformed, ok := errors.AsType[*submission.LineError](err); ok {
			return httpserver.NewBadRequest("%v; nothing was published", malformed)
		} else if err != nil {
			return err
		}
		return ticket.WriteBatchReply(writer, published.References, published.IsDurabilityReduced)
	})
}
