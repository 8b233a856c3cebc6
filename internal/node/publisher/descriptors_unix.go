//go:build unix

package publisher

import (
	"math"
	"syscall"
)

// getDescriptorLimit returns how many files and sockets the process may have open.
func getDescriptorLimit() uint64 {
	var limit syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) != nil {
		return math.MaxUint64
	}
	return uint64(limit.Cur) //nolint:unconvert // The type differs between systems.
}
