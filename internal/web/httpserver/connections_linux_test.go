package httpserver

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// A user timeout would reset a slow reader, and end a stream unnoticed during an outage of its link.
func TestNoConnectionHasAUserTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	accepted, err := defaultConnectionLimits.applyLimits(&http.Server{}, listener).Accept()
	require.NoError(t, err)
	defer accepted.Close()
	file, err := accepted.(*connection).Conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	getUserTimeout := func() int {
		milliseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		return milliseconds
	}
	require.Zero(t, getUserTimeout())

	ctx := context.WithValue(t.Context(), connectionKey{}, accepted)
	stream := LimitStreams(func(writer http.ResponseWriter, request *http.Request) error {
		_, err := StartEventStream(writer, request)
		return err
	}, 1)
	require.NoError(t, stream(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/events", nil)))
	require.Zero(t, getUserTimeout())
}

func TestStreamBeyondTheLimitEvictsOnlyASilentOne(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	owner, streams := &evictingListener{limits: connectionLimits{stallTimeout: time.Hour}}, &streamSet{maxCount: 64, connections: map[*connection]struct{}{}}
	openStream := func(isAdmitted bool) net.Conn {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { client.Close() })
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { accepted.Close() })
		require.Equal(t, isAdmitted, streams.admitStream(&connection{Conn: accepted, listener: owner}))
		return client
	}
	silent := openStream(true)
	time.Sleep(200 * time.Millisecond)
	for range streams.maxCount - 1 {
		openStream(true)
	}
	openStream(false)
	owner.limits.stallTimeout = 100 * time.Millisecond
	openStream(true)
	require.Len(t, streams.connections, streams.maxCount)
	require.NoError(t, silent.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = silent.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
