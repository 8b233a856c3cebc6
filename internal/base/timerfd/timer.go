// Package timerfd provides a timer for deadlines that change hundreds of times a second.
//
// A runtime timer costs an idle process up to four context switches: the scheduler
// sleeps in whole milliseconds and so wakes twice, and the runtime's monitor thread wakes and
// sleeps again. A Linux timerfd costs one. See journal/decisions/small-rounds.md.
package timerfd

import "time"

// Timer calls its callback on another goroutine. It is safe for concurrent use. As
// with time.AfterFunc, a call that is already due may follow any of its methods.
type Timer interface {
	// Reset replaces the pending expiry with one after delay.
	Reset(delay time.Duration)
	// Stop cancels the pending expiry.
	Stop()
	// Close stops the timer and frees its resources.
	Close()
}

// New returns a stopped timer. It is a runtime timer if the system provides no timerfd,
// or if the clock is not the kernel's: that of testing/synctest has no monotonic reading.
func New(callback func()) Timer {
	if now := time.Now(); now == now.Round(0) { //nolint:staticcheck // Equal ignores the monotonic reading.
		return newRuntimeTimer(callback)
	}
	if timer, err := openKernelTimer(callback); err == nil {
		return timer
	}
	return newRuntimeTimer(callback)
}

func newRuntimeTimer(callback func()) Timer {
	timer := runtimeTimer{time.AfterFunc(time.Hour, callback)}
	timer.Stop()
	return timer
}

type runtimeTimer struct{ timer *time.Timer }

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) Stop()                     { t.timer.Stop() }
func (t runtimeTimer) Close()                    { t.timer.Stop() }
