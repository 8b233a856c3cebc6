package client_test

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// The publisher pauses once it has received the submission, which holds the client's only connection if maxConnectionCount is 1.
func TestSubmissionAtAConnectionLimitNoticesAPausedPublisher(t *testing.T) {
	isPauseNoticed := func(maxConnectionCount int, isWrapped bool) (isNoticed bool) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			var isPaused atomic.Bool
			transport := &http.Transport{MaxConnsPerHost: maxConnectionCount, DisableKeepAlives: true}
			transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
				conn, server := net.Pipe()
				go func() {
					defer server.Close()
					request, err := http.ReadRequest(bufio.NewReader(server))
					if err != nil {
						return
					}
					_, reply, _ := answerAsActive(request, 1)
					if request.Method == http.MethodPost || isPaused.Load() {
						isPaused.Store(true)
						<-ctx.Done()
						return
					}
					fmt.Fprintf(server, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(reply), reply)
				}()
				return conn, nil
			}
			httpClient := &http.Client{Transport: transport}
			if isWrapped {
				httpClient.Transport = struct{ http.RoundTripper }{transport}
			}
			_, err := client.Publisher{URL: "http://first", HTTPClient: httpClient}.Publish(ctx, strings.NewReader("data"))
			require.Error(t, err)
			isNoticed = ctx.Err() == nil
		})
		return isNoticed
	}
	require.True(t, isPauseNoticed(0, false))
	require.True(t, isPauseNoticed(1, false), "Publish waited for an hour")
	isNoticed := isPauseNoticed(1, true)
	knownbug.ExpectFailure(t, "H725", func(t testing.TB) {
		require.True(t, isNoticed, "Publish waited for an hour behind a wrapped transport")
	})
}
