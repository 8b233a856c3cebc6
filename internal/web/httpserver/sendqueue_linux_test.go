package httpserver

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/net/tcp"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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

// The client reads nothing. The bound leaves room for the segment that crosses maxUnsentBytes.
func TestStalledClientOfASmallResponseKeepsLittleInItsSocket(t *testing.T) {
	t.Parallel()
	const bodyBytes = sendBufferBytes * 3 / 4
	limits := connectionLimits{maxCount: 1, evictionAge: unlimited, stallTimeout: time.Second, unreadBodyTimeout: unlimited}
	result := make(chan int, 1)
	var writeError error
	startLimitedServer(t, limits, func(writer http.ResponseWriter, request *http.Request) {
		c := request.Context().Value(connectionKey{}).(*connection)
		c.limitSendQueue(bodyBytes)
		_, writeError = writer.Write(make([]byte, bodyBytes))
		result <- tcp.CountQueuedBytes(c.getRawConn())
	})(formatRequest("/"))
	queuedBytes := <-result
	if queuedBytes == 0 && writeError == nil {
		t.Skip("this kernel does not report the size of a send queue")
	}
	knownbug.ExpectFailure(t, "P46", func(t testing.TB) { require.LessOrEqual(t, queuedBytes, 2*maxUnsentBytes) })
}
