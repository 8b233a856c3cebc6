//go:build unix

package daemon

import (
	"syscall"
	"time"
)

// readCPUTime returns the user and system time of the process.
func readCPUTime() (cpuTime time.Duration, isReported bool) {
	var usage syscall.Rusage
	err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), err == nil
}
