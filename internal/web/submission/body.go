package submission

import (
	"io"
	"net/http"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// Body is the body of a request that publishes.
type Body struct {
	source io.Reader
	// isSending is set unless the client waits to be asked for the body, or a read has failed.
	isSending bool
}

// OpenBody returns the request's body, which fails after maxBytes. It refuses one that announces more.
func OpenBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) (*Body, error) {
	if request.ContentLength > maxBytes {
		return nil, &http.MaxBytesError{Limit: maxBytes}
	}
	return &Body{source: httpserver.LimitBody(writer, request, maxBytes), isSending: request.Header.Get("Expect") == ""}, nil
}

func (b *Body) Read(buffer []byte) (int, error) {
	readBytes, err := b.source.Read(buffer)
	b.isSending = err == nil
	return readBytes, err
}

// DiscardRest precedes a refusal. A reply during the upload resets the connection, and the client may never read it.
func (b *Body) DiscardRest() {
	if b.isSending {
		_, _ = io.Copy(io.Discard, b) // The refusal is the same after an error.
	}
}
