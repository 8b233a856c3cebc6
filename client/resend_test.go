package client_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
)

func TestGrowingFileIsResentWithItsEarlierLength(t *testing.T) {
	for _, standbyURLs := range [][]string{nil, {"http://second"}} {
		for _, length := range []int64{100, 2 << 20} {
			file, err := os.Create(filepath.Join(t.TempDir(), "log"))
			require.NoError(t, err)
			t.Cleanup(func() { file.Close() })
			require.NoError(t, file.Truncate(length))
			var replies []string
			require.NoError(t, submitInMemory(t, standbyURLs, file, func(request *http.Request) (int, string, error) {
				statusCode, reply, err := answerAsActive(request, 1)
				if request.Method == http.MethodPost {
					if replies = append(replies, reply); len(replies) == 1 {
						require.NoError(t, file.Truncate(length+10))
						return failAfter(request, 0)
					}
				}
				return statusCode, reply, err
			}))
			require.Equal(t, []string{replies[0], replies[0]}, replies, "each reply has the length and digest of its upload")
		}
	}
}

func TestRewrittenFileIsNotTruncatedToItsEarlierLength(t *testing.T) {
	source := strings.NewReader("old")
	var uploads []string
	require.ErrorIs(t, submitInMemory(t, nil, source, func(request *http.Request) (int, string, error) {
		data, err := io.ReadAll(request.Body)
		require.NoError(t, err)
		uploads = append(uploads, string(data))
		source.Reset("new content")
		return failAfter(request, 0)
	}), syscall.ECONNRESET)
	require.Equal(t, []string{"old", "new content"}, uploads)
}

func TestPartialUploadDoesNotTruncateTheResentFile(t *testing.T) {
	var uploads []string
	require.ErrorIs(t, submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
		data, err := io.ReadAll(io.LimitReader(request.Body, int64(2+10*len(uploads))))
		require.NoError(t, err)
		uploads = append(uploads, string(data))
		return failAfter(request, 0)
	}), syscall.ECONNRESET)
	require.Equal(t, []string{"da", "data"}, uploads)
}

func TestTimedOutConnectionIsRepeatedIfThePublisherAnswers(t *testing.T) {
	for _, isReachable := range []bool{true, false} {
		var keys []string
		err := submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			isUpload := request.Method == http.MethodPost
			if isUpload {
				keys = append(keys, request.Header.Get("Idempotency-Key"))
			}
			if !isReachable || isUpload && len(keys) == 1 {
				return 0, "", &net.OpError{Op: "read", Err: syscall.ETIMEDOUT}
			}
			if !isUpload {
				httptrace.ContextClientTrace(request.Context()).GotFirstResponseByte()
			}
			return answerAsActive(request, 1)
		})
		if isReachable {
			require.NoError(t, err)
			require.Equal(t, []string{keys[0], keys[0]}, keys)
		} else {
			require.ErrorIs(t, err, syscall.ETIMEDOUT)
			require.Len(t, keys, 1)
		}
	}
}

func TestControlCharacterIsRefusedBeforeAnyRequest(t *testing.T) {
	for _, input := range []struct{ key, token string }{{key: "batch\r"}, {token: "first\nsecond"}} {
		publisher := client.Publisher{URL: "http://first", StandbyURLs: []string{"http://second"}, Token: input.token}
		publisher.HTTPClient = &http.Client{Transport: roundTripFunc(func(request *http.Request) (int, string, error) {
			t.Error("unexpected request", request.URL)
			return answerAsActive(request, 1)
		})}
		_, err := publisher.Submit(t.Context(), strings.NewReader("data"), client.SubmitOptions{IdempotencyKey: input.key})
		require.ErrorContains(t, err, "control character")
	}
}
