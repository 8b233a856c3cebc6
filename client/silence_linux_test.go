package client_test

import (
	"net"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/client"
)

func TestUploadConnectionLimitsRetransmission(t *testing.T) {
	var milliseconds int
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		conn, err := info.Conn.(*net.TCPConn).SyscallConn()
		require.NoError(t, err)
		require.NoError(t, conn.Control(func(descriptor uintptr) {
			milliseconds, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		}))
	}})
	_, err := client.Publisher{URL: startMockPublisher(t, 1, nil).url}.Submit(ctx, strings.NewReader("data"), client.SubmitOptions{})
	require.NoError(t, err)
	require.Equal(t, 30_000, milliseconds)
}
