package api

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/node"
)

func TestOnlyAnEventStreamHasAUserTimeout(t *testing.T) {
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

	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), connectionKey{}, accepted))
	cancel() // The stream ends after its first line.
	server := &Server{node: &node.Node{}}
	require.NoError(t, server.streamEvents(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/v1/events", nil)))
	require.EqualValues(t, defaultConnectionLimits.stallTimeout.Milliseconds(), getUserTimeout())
}
