package client

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// setUserTimeout applies connectionTimeout to unacknowledged data, which keep-alive probes do not cover.
func setUserTimeout(_, _ string, conn syscall.RawConn) error {
	return conn.Control(func(descriptor uintptr) {
		// A sandbox may lack the option. Its own retransmission limit then applies.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(connectionTimeout.Milliseconds()))
	})
}
