package tcp

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// SetUserTimeout ends conn once sent data is unacknowledged for timeout. Keep-alive probes do not cover that.
func SetUserTimeout(conn syscall.RawConn, timeout time.Duration) {
	// This fails on a closed socket, or in a sandbox without the option, whose own limit then applies.
	_ = conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

// GetSilenceDuration returns the time since conn last received an acknowledgement, or 0 if that is unknown.
func GetSilenceDuration(conn syscall.RawConn) (duration time.Duration) {
	// This fails on a closed socket.
	_ = conn.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			duration = time.Duration(info.Last_ack_recv) * time.Millisecond
		}
	})
	return duration
}

// CountQueuedBytes returns the bytes that conn has taken and its peer has not acknowledged, or 0 if that is unknown.
func CountQueuedBytes(conn syscall.RawConn) (count int) {
	// This fails on a closed socket.
	_ = conn.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	return count
}

// IsWindowClosed reports whether the peer of conn takes no further bytes, but has answered every probe of its receive window.
func IsWindowClosed(conn syscall.RawConn) (isClosed bool) {
	// This fails on a closed socket.
	_ = conn.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		isClosed = err == nil && info.Notsent_bytes > 0 && info.Unacked == 0 && info.Probes == 0
	})
	return isClosed
}

// LimitUnsentBytes makes writes to conn block while about maxBytes are unsent. Bytes in flight do not count. 0 removes the limit.
func LimitUnsentBytes(conn syscall.RawConn, maxBytes int) {
	// This fails on a closed socket, or in a sandbox without the option, whose send buffer is then the limit.
	_ = conn.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxBytes)
	})
}
