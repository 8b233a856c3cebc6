package api

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnacknowledgedResponseHasTheStallTimeout(t *testing.T) {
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
	milliseconds, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	require.NoError(t, err)
	require.EqualValues(t, defaultConnectionLimits.stallTimeout.Milliseconds(), milliseconds)
}
