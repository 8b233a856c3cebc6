package httpserver

import (
	"io"
	"net/http"
	"time"
)

// HeartbeatInterval separates the comments of an idle event stream. nginx closes one after 60 s of silence.
const HeartbeatInterval = 15 * time.Second

// StartEventStream sends the start of a stream of server-sent events. The handler
// must return if isOpen is false: for HEAD, no write could ever end the stream.
func StartEventStream(writer http.ResponseWriter, request *http.Request) (isOpen bool, err error) {
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store")
	writer.Header().Set("X-Accel-Buffering", "no") // nginx buffers a response by default.
	if request.Method == http.MethodHead {
		return false, nil
	}
	_, err = io.WriteString(writer, ": connected\n\n")
	return err == nil, err
}
