package readertest

import (
	"net"
	"syscall"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// reservePort keeps the port of a real socket bound until the test ends. All networks have the same keys,
// so a node of a parallel test that got the port of a stopped node could otherwise answer for it.
func reservePort(t Owner, socket net.PacketConn) {
	conn, isReal := socket.(syscall.Conn)
	if !isReal {
		return
	}
	rawConn, err := conn.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, rawConn.Control(func(descriptor uintptr) {
		duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Close(duplicate)) })
	}))
}
