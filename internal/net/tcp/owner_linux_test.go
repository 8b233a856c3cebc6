package tcp

import (
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOpenSocketHasAnOwner(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	local, remote := conn.LocalAddr().(*net.TCPAddr).AddrPort(), conn.RemoteAddr().(*net.TCPAddr).AddrPort()
	owner, isFound := FindOwner(local, remote)
	require.True(t, isFound)
	require.Equal(t, os.Geteuid(), owner)
	require.NoError(t, conn.Close())
	_, isFound = FindOwner(local, remote)
	require.False(t, isFound)
}
