//go:build !linux

package tcp

import (
	"syscall"
	"time"
)

// SetUserTimeout leaves unacknowledged data to the system's retransmission limit.
func SetUserTimeout(syscall.RawConn, time.Duration) {}
