// Package timeslice lets a long computation share a process that has one
// processor (GOMAXPROCS=1) with network I/O. The runtime alone would poll the
// network and preempt the computation only every 10 ms.
package timeslice

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	minSliceDuration = 400 * time.Microsecond
	maxSliceDuration = 10 * time.Millisecond
)

var (
	origin = time.Now()
	// sliceEnd is the time since origin at which the current slice ends.
	sliceEnd atomic.Int64
)

// YieldIfExpired runs the other goroutines if the current slice has ended. With
// several processors it does not: the kernel preempts, and a yield would wake a thread.
func YieldIfExpired() {
	yieldedAt := time.Since(origin)
	if yieldedAt < time.Duration(sliceEnd.Load()) {
		return
	}
	if runtime.GOMAXPROCS(0) == 1 {
		yieldToNetwork()
	}
	now := time.Since(origin)
	sliceEnd.Store(int64(now + computeSliceDuration(now-yieldedAt)))
}

// computeSliceDuration keeps a quarter of the processor for the computation
// when it competes with goroutines that never yield, as under a packet flood.
func computeSliceDuration(yieldDuration time.Duration) time.Duration {
	return min(max(yieldDuration/3, minSliceDuration), maxSliceDuration)
}

// yieldToNetwork blocks on a descriptor, because the scheduler polls the network only
// when no goroutine is runnable, and runtime.Gosched leaves its caller runnable.
// An I/O error only skips the poll.
func yieldToNetwork() {
	waitForPoll()
	runtime.Gosched() // The same poll may have woken other goroutines.
}
