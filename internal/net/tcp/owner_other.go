//go:build !linux

package tcp

import "net/netip"

// FindOwner finds no socket on this system.
func FindOwner(_, _ netip.AddrPort) (userID int, isFound bool) { return 0, false }
