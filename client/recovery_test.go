package client_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
)

func TestSilentGatewayIsReplacedByOneWithTheSameTerm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pauseAt := time.Now().Add(time.Second)
		require.NoError(t, submitInMemory(t, []string{"http://second"}, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			if isFirst, isPaused := request.URL.Host == "first", time.Now().After(pauseAt); isFirst == isPaused || isFirst && request.Method == http.MethodPost {
				return failAfter(request, time.Hour)
			}
			return answerAsActive(request, 1)
		}))
	})
}

func TestStreamIsResentFromItsFirstByte(t *testing.T) {
	for length, firstBytes := range map[int]int64{5: 5, 100: 10, 17 << 20: 17<<20 - 1000} {
		data, uploadCount := bytes.Repeat([]byte("abcdefg"), length/7+1)[:length], 0
		require.NoError(t, submitInMemory(t, nil, io.MultiReader(bytes.NewReader(data)), func(request *http.Request) (int, string, error) {
			if uploadCount++; uploadCount == 1 {
				_, err := io.CopyN(io.Discard, request.Body, firstBytes)
				require.NoError(t, err)
				return failAfter(request, 0)
			}
			received, err := io.ReadAll(request.Body)
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, received))
			return answerAsActive(&http.Request{Body: io.NopCloser(bytes.NewReader(received))}, 1)
		}))
	}
}

func TestConnectionThatEndsBeforeTheReplyIsRepeated(t *testing.T) {
	for _, failure := range []error{io.EOF, io.ErrUnexpectedEOF, errors.New("http: server closed idle connection")} {
		uploadCount := 0
		require.NoError(t, submitInMemory(t, nil, strings.NewReader("data"), func(request *http.Request) (int, string, error) {
			if request.Method == http.MethodGet {
				httptrace.ContextClientTrace(request.Context()).GotFirstResponseByte()
			} else if uploadCount++; uploadCount == 1 {
				return 0, "", failure
			}
			return answerAsActive(request, 1)
		}))
	}
}

func TestRedirectIsRefusedAndItsTargetNamed(t *testing.T) {
	target := httptest.NewServer(http.NotFoundHandler())
	defer target.Close()
	for _, statusCode := range []int{http.StatusMovedPermanently, http.StatusPermanentRedirect} {
		proxy := httptest.NewServer(http.RedirectHandler(target.URL+"/v1/data", statusCode))
		_, err := client.Publisher{URL: proxy.URL}.Publish(t.Context(), strings.NewReader("data"))
		proxy.Close()
		require.ErrorContains(t, err, "use the API's URL at "+target.URL)
	}
}
