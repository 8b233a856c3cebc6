package readertest

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
)

// PublisherToken is the token that the mock publisher accepts.
const PublisherToken = "mock-publisher-token"

// StartPublisher serves POST /v1/data until the test ends, and returns the base URL.
func (n *Network) StartPublisher() string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") != "Bearer "+PublisherToken {
			http.Error(writer, `{"error": "unauthorized", "message": "wrong token"}`, http.StatusUnauthorized)
		} else if data, err := io.ReadAll(request.Body); err == nil {
			fmt.Fprintf(writer, `{"reference": %q}`, n.Publish(0, data))
		}
	}))
	n.t.Cleanup(server.Close)
	return server.URL
}
