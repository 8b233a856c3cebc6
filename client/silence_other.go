//go:build !linux

package client

import "syscall"

// setUserTimeout leaves unacknowledged data to the system's retransmission limit.
func setUserTimeout(string, string, syscall.RawConn) error { return nil }
