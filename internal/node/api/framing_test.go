package api_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/node/api"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

func sendRawRequests(t *testing.T, url, text string) *bufio.Reader {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return bufio.NewReader(conn)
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
