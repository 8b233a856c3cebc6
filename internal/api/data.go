package api

import (
	"errors"
	"io"
	"net/http"
	"strconv"

	"github.com/cobalt-relay/colonnade/internal/publisher"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// maxDataReadCount bounds the concurrent GET /v1/data requests, each of which
// buffers rounds. Further ones wait.
const maxDataReadCount = 4

// Publication is the reply of POST /v1/data.
type Publication struct {
	Reference string       `json:"reference"`
	Round     round.Number `json:"round"`
	Length    int64        `json:"length"`
}

func (s *Server) publishBody(writer http.ResponseWriter, request *http.Request) (round.Reference, error) {
	maxBytes := s.node.Config.GetMaxQueueBytes()
	if request.ContentLength > maxBytes {
		return round.Reference{}, &http.MaxBytesError{Limit: maxBytes}
	}
	body := limitBody(writer, request, maxBytes)
	reference, err := s.node.Publish(request.Context(), body)
	if errors.Is(err, publisher.ErrQueueFull) {
		// A reply during the upload resets the connection, and the client may never read it.
		if _, readError := io.Copy(io.Discard, body); readError != nil {
			err = readError
		}
	}
	return reference, err
}

func (s *Server) postData(writer http.ResponseWriter, request *http.Request) error {
	reference, err := s.publishBody(writer, request)
	if err != nil {
		return err
	}
	return writeJSON(writer, Publication{Reference: reference.String(), Round: reference.Round.Number, Length: reference.Length})
}

func (s *Server) getData(writer http.ResponseWriter, request *http.Request) error {
	reference, err := round.ParseReference(request.PathValue("reference"))
	if err != nil {
		return err
	}
	return s.writeData(writer, request, reference)
}

func (s *Server) writeData(writer http.ResponseWriter, request *http.Request, reference round.Reference) error {
	select {
	case s.dataReads <- struct{}{}:
		defer func() { <-s.dataReads }()
	case <-request.Context().Done():
		return request.Context().Err()
	}
	writer.Header().Set("Content-Type", contentTypeBytes)
	writer.Header().Set("Content-Length", strconv.FormatInt(reference.Length, 10))
	return s.node.Fetch(request.Context(), reference, writer)
}
