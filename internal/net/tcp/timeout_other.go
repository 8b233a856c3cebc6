//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

// SetUserTimeout leaves unacknowledged data to the system's retransmission limit.
func SetUserTimeout(syscall.RawConn, time.Duration) {}

// GetSilenceDuration returns 0, because the time of the last acknowledgement is not read on this system.
func GetSilenceDuration(syscall.RawConn) time.Duration { return 0 }

// CountQueuedBytes returns 0, because the send queue is not read on this system.
func CountQueuedBytes(syscall.RawConn) int { return 0 }

// IsWindowClosed returns false, because the peer's receive window is not read on this system.
func IsWindowClosed(syscall.RawConn) bool { return false }

// LimitUnsentBytes leaves the limit to the system's send buffer.
func LimitUnsentBytes(syscall.RawConn, int) {}
