package httpserver_test

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/web/httpserver"
)

// nginx takes a server out of service after one response that lacks a header, or has one of over 4 KiB.
func TestEveryResponseHasAShortHeaderAndNoErrorIsCached(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := httpserver.Server{Logger: slog.New(slog.DiscardHandler), AllowedOrigins: []string{"*"}, Routes: []httpserver.Route{
		{Method: http.MethodGet, Path: "/aborted", Handle: func(writer http.ResponseWriter, _ *http.Request) error {
			_, err := io.WriteString(writer, "start")
			return errors.Join(err, io.ErrUnexpectedEOF)
		}},
		{Method: http.MethodGet, Path: "/echo/{text}", HasBodilessErrors: true, Handle: func(_ http.ResponseWriter, request *http.Request) error {
			return httpserver.NewError(http.StatusGone, "expired", "%s", request.PathValue("text"))
		}},
	}}
	var group errgroup.Group
	group.Go(func() error { return server.Serve(t.Context(), listener) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	long := strings.Repeat("a", 5000)
	for path, expected := range map[string]int{
		"/aborted": 200, "//" + long: 404, "/echo/../" + long: 404, "//?" + long: 404, "//echo/./" + long: 410, "/echo/" + strings.Repeat("%01", 2000): 410,
	} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String()+path, nil)
		require.NoError(t, err)
		request.Header.Set("Origin", "http://"+long)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err, "%.20s", path)
		header, err := httputil.DumpResponse(response, false)
		require.NoError(t, err)
		require.Less(t, len(header), 4096, "%.20s", path)
		require.Equal(t, expected, response.StatusCode, "%.20s", path)
		if _, err = io.ReadAll(response.Body); expected == http.StatusOK {
			require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		} else {
			require.Equal(t, "no-store", response.Header.Get("Cache-Control"))
		}
		require.NoError(t, response.Body.Close())
	}
}

func TestRequestThatAllowsEvictionMakesRoomForAnother(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	started, ended := make(chan struct{}), make(chan struct{})
	server := httpserver.Server{Logger: slog.New(slog.DiscardHandler), MaxConnectionCount: 1, Routes: []httpserver.Route{
		{Method: http.MethodGet, Path: "/healthz", Handle: httpserver.GetHealth},
		{Method: http.MethodPost, Path: "/wait", Handle: func(_ http.ResponseWriter, request *http.Request) error {
			ctx, finish := httpserver.AllowEviction(request.Context())
			defer finish()
			close(started)
			<-ctx.Done()
			close(ended)
			return nil
		}},
	}}
	var group errgroup.Group
	group.Go(func() error { return server.Serve(t.Context(), listener) })
	t.Cleanup(func() { require.NoError(t, group.Wait()) })
	for _, text := range []string{"POST /wait HTTP/1.1\r\nContent-Length: 1", "GET /healthz HTTP/1.1"} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		_, err = io.WriteString(conn, text+"\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		<-started
	}
	<-ended
}
