package api_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

// failingBackend fails each read after writtenBytes.
type failingBackend struct {
	api.AltDABackend
	writtenBytes int
}

func (b failingBackend) FetchInput(_ context.Context, _ round.Reference, output io.Writer) error {
	_, err := output.Write(make([]byte, b.writtenBytes))
	return errors.Join(err, reader.ErrUnavailable)
}

// serveAltDA returns the URL of an alt-DA server without a node.
func serveAltDA(t *testing.T, backend api.AltDABackend) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var server errgroup.Group
	server.Go(func() error {
		return api.ServeAltDA(t.Context(), listener, backend, "secret", slog.New(slog.DiscardHandler))
	})
	t.Cleanup(func() { require.NoError(t, server.Wait()) })
	return "http://" + listener.Addr().String()
}

func sendRawRequests(t *testing.T, url, text string) *bufio.Reader {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return bufio.NewReader(conn)
}

func TestTruncatedInputIsDetectableOverHTTP10(t *testing.T) {
	t.Parallel()
	path := getInputPath(append([]byte{0x01, 0x43}, round.Reference{Round: round.ID{Number: 1}, Length: 100_000}.Encode()...))
	response, err := http.ReadResponse(sendRawRequests(t, serveAltDA(t, failingBackend{writtenBytes: 50_000}), "GET "+path+" HTTP/1.0\r\nHost: localhost\r\n\r\n"), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	_, err = io.ReadAll(response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestHeadOfTheEventStreamReleasesItsConnection(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 0, 1)
	network.StartNode(network.GetOptions(1))
	const requestCount = 100 // More than the limit of event streams.
	responses := sendRawRequests(t, network.Nodes[1].APIURL, strings.Repeat("HEAD /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n", requestCount))
	for range requestCount {
		response, err := http.ReadResponse(responses, &http.Request{Method: http.MethodHead})
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, "text/event-stream", response.Header.Get("Content-Type"))
	}
}

func TestEventStreamDisablesProxyBuffering(t *testing.T) {
	t.Parallel()
	network := devnettest.Create(t, 0, 1)
	network.StartNode(network.GetOptions(1))
	response, err := http.Get(network.Nodes[1].APIURL + "/v1/events")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, "no", response.Header.Get("X-Accel-Buffering"))
}

func TestClientFollowsOnlyRedirectsThatKeepTheMethod(t *testing.T) {
	for statusCode, isFollowed := range map[int]bool{http.StatusMovedPermanently: false, http.StatusPermanentRedirect: true} {
		mux := http.NewServeMux()
		mux.Handle("/old", http.RedirectHandler("/new", statusCode))
		mux.HandleFunc("/new", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "{}") })
		server := httptest.NewServer(mux)
		defer server.Close()
		client := api.Client{URL: server.URL}
		require.NoError(t, client.GetJSON(t.Context(), "/old", new(any)))
		require.Equal(t, isFollowed, client.Call(t.Context(), http.MethodPost, "/old", strings.NewReader("{}"), new(any)) == nil)
	}
}
