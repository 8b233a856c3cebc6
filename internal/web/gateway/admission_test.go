package gateway_test

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/web/gateway"
)

// submissionLimit is the documented limit of submissions in progress.
const submissionLimit = 1024

// openUpload sends the header of a request, and the first of its two bytes.
func openUpload(t *testing.T, url, path, token string) net.Conn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: 2\r\n\r\nx", path, token, octetStream)
	require.NoError(t, err)
	return conn
}

func waitForActiveRequests(t *testing.T, url, path string, count int) {
	require.Eventually(t, func() bool {
		return strings.Contains(string(sendRequest(t, "GET", url+"/metrics", "").body), fmt.Sprintf("{route=%q} %d\n", path, count))
	}, time.Minute, 20*time.Millisecond)
}

func TestUploadsOfOthersDoNotKeepOutACustomer(t *testing.T) {
	for _, test := range []struct{ path, token string }{{"/put", "invalid"}, {"/put", otherToken}, {"/v1/data", otherToken}} {
		t.Run(test.path+" "+test.token, func(t *testing.T) {
			url := startGateway(t, gateway.Options{PublisherURLs: []string{startPublisher(t, 1).URL}})
			for range submissionLimit + 10 {
				openUpload(t, url, test.path, test.token)
			}
			waitForActiveRequests(t, url, test.path, submissionLimit+10)
			require.Equal(t, "200", sendRequest(t, "POST", url+"/v1/data", "data", authorization...).getStatus())
			if test.token == otherToken {
				require.Eventually(t, func() bool {
					return sendRequest(t, "POST", url+"/v1/data", "data", "Authorization", "Bearer "+otherToken).getStatus() == "503 too_many_submissions"
				}, time.Minute, 20*time.Millisecond)
			}
		})
	}
}

func TestReplyToABatchMustNameItsEntries(t *testing.T) {
	t.Parallel()
	publisher := startPublisher(t, 1)
	url := startGateway(t, gateway.Options{PublisherURLs: []string{publisher.URL}})
	for name, change := range map[string]func([]any) []any{
		"swapped": func(entries []any) []any { return []any{entries[1], entries[0]} },
		"short":   func(entries []any) []any { return entries[:1] },
		"long":    func(entries []any) []any { return slices.Repeat(entries, 2) },
	} {
		publisher.setAfterUpload(func(_ *http.Request, reply map[string]any) { reply["entries"] = change(reply["entries"].([]any)) })
		require.Equal(t, "502 invalid_reply", sendRequest(t, "POST", url+"/v1/batches", "{\"data\":\"b25l\"}\n{\"data\":\"dHdv\"}", authorization...).getStatus(), name)
	}
}

func TestUploadContinuesWhileItProgressesAndProbesFail(t *testing.T) {
	t.Parallel()
	const timeout = 3 * time.Second
	publisher := startPublisher(t, 1)
	var isUploading atomic.Bool
	congested := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet && isUploading.Load() {
			panic(http.ErrAbortHandler)
		} else if request.ContentLength != 0 {
			isUploading.Store(true)
		}
		publisher.Config.Handler.ServeHTTP(writer, request)
	}))
	defer congested.Close()
	url := startGateway(t, gateway.Options{PublisherURLs: []string{congested.URL}, FailoverTimeout: timeout})
	body, output := io.Pipe()
	go func() {
		for range 100 {
			time.Sleep(timeout / 50)
			_, _ = output.Write([]byte("x")) // The request reports a failure.
		}
		output.Close()
	}()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url+"/v1/data", body)
	require.NoError(t, err)
	request.Header.Set(authorization[0], authorization[1])
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}
