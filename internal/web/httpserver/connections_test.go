package httpserver

import (
	"bufio"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/client"
)

// unlimited is a timeout that no test reaches.
const unlimited = time.Hour

// startLimitedServer returns a function that opens a connection and sends text on it.
func startLimitedServer(t *testing.T, limits connectionLimits, handler http.HandlerFunc) func(text string) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{Handler: handler}
	limited := limits.applyLimits(server, listener)
	go func() { _ = server.Serve(limited) }()
	t.Cleanup(func() { server.Close() })
	return func(text string) net.Conn {
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, err = io.WriteString(conn, text)
		require.NoError(t, err)
		return conn
	}
}

func formatRequest(path string, headers ...string) string {
	return strings.Join(append([]string{"GET " + path + " HTTP/1.1", "Host: localhost"}, headers...), "\r\n") + "\r\n\r\n"
}

func readResponseBody(t *testing.T, conn net.Conn) string {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func handleTestRequest(writer http.ResponseWriter, request *http.Request) {
	var err error
	switch request.URL.Path {
	case "/read":
		_, _ = io.Copy(io.Discard, request.Body)
	case "/read-part":
		_, _ = request.Body.Read(make([]byte, 1))
	case "/write":
		for block := make([]byte, 1<<20); err == nil; {
			_, err = writer.Write(block)
		}
	}
	_, _ = io.WriteString(writer, "ok")
}

var stalledRequests = map[string]string{
	"no request":       "",
	"partial header":   "GET / HTTP/1.1\r\n",
	"idle":             formatRequest("/"),
	"unread body":      formatRequest("/", "Content-Length: 10"),
	"unread chunks":    formatRequest("/", "Transfer-Encoding: chunked"),
	"partly read body": formatRequest("/read-part", "Content-Length: 10") + "x",
	"unsent body":      formatRequest("/read", "Content-Length: 10"),
	"unread response":  formatRequest("/write"),
}

func TestStalledConnectionsDoNotBlockAnotherClient(t *testing.T) {
	const short = 200 * time.Millisecond
	for mechanism, limits := range map[string]connectionLimits{
		"eviction": {maxCount: 2, evictionAge: short, stallTimeout: unlimited, unreadBodyTimeout: unlimited},
		"timeout":  {maxCount: 2, evictionAge: unlimited, stallTimeout: 5 * short, unreadBodyTimeout: short},
	} {
		for name, text := range stalledRequests {
			t.Run(mechanism+"/"+name, func(t *testing.T) {
				t.Parallel()
				send := startLimitedServer(t, limits, handleTestRequest)
				for range limits.maxCount + 1 {
					send(text)
				}
				require.Equal(t, "ok", readResponseBody(t, send(formatRequest("/"))))
			})
		}
	}
}

func TestRequestThatWaitsForTheServerIsNeitherEvictedNorTimedOut(t *testing.T) {
	t.Parallel()
	// The handler outlasts every limit. The write of its response may be evicted, so it must fit evictionAge.
	limits := connectionLimits{
		maxCount: 1, evictionAge: 500 * time.Millisecond, stallTimeout: time.Second, unreadBodyTimeout: time.Millisecond,
	}
	started := make(chan struct{}, 2)
	send := startLimitedServer(t, limits, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		started <- struct{}{}
		select {
		case <-time.After(time.Duration(len(body)) * limits.stallTimeout / 2):
			_, _ = writer.Write(body)
		case <-request.Context().Done():
		}
	})
	first := send(formatRequest("/", "Content-Length: 3") + "abc")
	<-started
	second := send(formatRequest("/"))
	require.Equal(t, "abc", readResponseBody(t, first))
	require.Empty(t, readResponseBody(t, second))
}

// slowConn blocks as a full socket does: the kernel wakes a writer only once much of
// the buffer is free, but a new write takes whatever the client has read meanwhile.
type slowConn struct {
	net.Conn
	deadline, writtenAt time.Time
}

func (c *slowConn) SetWriteDeadline(deadline time.Time) error {
	c.deadline = deadline
	return nil
}

func (c *slowConn) Write(data []byte) (int, error) {
	freeBytes := int(time.Since(c.writtenAt).Seconds() * 5000)
	c.writtenAt = time.Now()
	if len(data) <= freeBytes {
		return len(data), nil
	}
	time.Sleep(time.Until(c.deadline))
	return freeBytes, os.ErrDeadlineExceeded
}

func TestSteadySlowReaderIsNotDisconnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := &connection{Conn: &slowConn{writtenAt: time.Now()}, listener: &evictingListener{limits: defaultConnectionLimits}}
		writtenBytes, err := conn.Write(make([]byte, 1<<20))
		require.NoError(t, err)
		require.Equal(t, 1<<20, writtenBytes)
	})
}

func TestRefusalDuringAnUploadReachesTheClient(t *testing.T) {
	t.Parallel()
	send := startLimitedServer(t, defaultConnectionLimits, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.CopyN(io.Discard, request.Body, 1<<20)
		writeError(writer, ConvertError(&http.MaxBytesError{Limit: 1 << 20}))
	})
	publisher := client.Publisher{URL: "http://" + send("").RemoteAddr().String()}
	for range 30 {
		_, err := publisher.Publish(t.Context(), rand.NewChaCha8([32]byte{}))
		require.ErrorContains(t, err, "too_large")
	}
}
