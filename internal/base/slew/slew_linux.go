package slew

import (
	"time"

	"golang.org/x/sys/unix"
)

// maxReadDuration bounds the error of a sample, which would otherwise count a preemption as a gain.
const maxReadDuration = time.Millisecond

func readOffset() (time.Duration, bool) {
	var before, monotonic, after unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &before) != nil || unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic) != nil ||
		unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &after) != nil {
		return 0, false
	}
	return time.Duration(monotonic.Nano() - before.Nano()), time.Duration(after.Nano()-before.Nano()) <= maxReadDuration
}
