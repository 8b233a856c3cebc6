package api

import (
	"errors"
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/node/publisher"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// maxLineOverheadBytes is what the body's limit allows for each line of a batch, besides twice its data.
const maxLineOverheadBytes = 32

// BatchPublication is the reply of POST /v1/batches.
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
	submission, err := s.authorizeSubmission(writer, request)
	if err != nil {
		return err
	}
	maxBytes := 2*s.node.Config.GetMaxQueueBytes() + publisher.MaxBatchEntryCount*maxLineOverheadBytes
	published, err := s.submitBody(writer, request, maxBytes, func(body io.Reader) (publishing.Acknowledgement, error) {
		published, err := s.node.PublishBatch(request.Context(), submission, newBatchDecoder(body).nextEntry)
		if _, isMalformed := errors.AsType[*lineError](err); isMalformed {
			_, _ = io.Copy(io.Discard, body) // Many clients read no reply before the end of their upload.
		}
		return published, err
	})
	if malformed, ok := errors.AsType[*lineError](err); ok {
		return httpserver.NewBadRequest("%v; nothing was published", malformed)
	} else if err != nil {
		return err
	}
	reply := BatchPublication{Entries: make([]BatchEntry, len(published.References)), IsDurabilityReduced: published.IsDurabilityReduced}
	for index, reference := range published.References {
		reply.Entries[index].Reference = reference.String()
	}
	return httpserver.WriteJSON(writer, reply)
}
