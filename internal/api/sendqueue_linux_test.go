package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The client reads nothing until the handler has returned, which takes over the stall timeout if the write fails.
func TestLimitedSendQueueDisconnectsOnlyAClientWhoseResponseExceedsTheSendBuffer(t *testing.T) {
	t.Parallel()
	limits := connectionLimits{maxCount: 1, evictionAge: unlimited, stallTimeout: time.Second, unreadBodyTimeout: unlimited}
	for _, bodyBytes := range []int{8 * maxUnsentBytes, 2 * sendBufferBytes} {
		result := make(chan error, 1)
		conn := startLimitedServer(t, limits, func(writer http.ResponseWriter, request *http.Request) {
			request.Context().Value(connectionKey{}).(*connection).limitSendQueue(int64(bodyBytes))
			_, err := writer.Write(make([]byte, bodyBytes))
			result <- err
		})(formatRequest("/"))
		if bodyBytes > sendBufferBytes {
			require.Error(t, <-result)
			continue
		}
		require.NoError(t, <-result)
		require.Len(t, readResponseBody(t, conn), bodyBytes)
	}
}
