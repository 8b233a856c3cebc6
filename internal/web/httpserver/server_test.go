package httpserver_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// entryChannel receives one log entry per write.
type entryChannel chan []byte

func (c entryChannel) Write(entry []byte) (int, error) {
	c <- bytes.Clone(entry)
	return len(entry), nil
}

func TestPanicOfAHandlerIsLoggedAsAnError(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	entries := make(entryChannel, 8)
	server := httpserver.Server{Logger: slog.New(slog.NewTextHandler(entries, nil)), Routes: []httpserver.Route{
		{Method: http.MethodGet, Path: "/fault", Handle: func(http.ResponseWriter, *http.Request) error { panic("handler fault") }},
	}}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- server.Serve(ctx, listener) }()
	defer func() {
		cancel()
		require.NoError(t, <-result)
	}()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listener.Addr().String()+"/fault", nil)
	require.NoError(t, err)
	_, err = new(http.Transport).RoundTrip(request) //nolint:bodyclose // There is no response.
	require.Error(t, err)
	require.Len(t, entries, 1, "the server logs before it closes the connection")
	require.Regexp(t, `level=ERROR .*handler fault.*server_test\.go`, string(<-entries))
}
