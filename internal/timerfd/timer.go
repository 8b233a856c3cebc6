// Package timerfd provides a timer for deadlines that change hundreds of times a second.
//
// A runtime timer costs an idle process up to four context switches: the scheduler
// sleeps in whole milliseconds and so wakes twice, and the runtime's monitor thread wakes and
// sleeps again. A Linux timerfd costs one. See journal/small-rounds.md.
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

// New returns a stopped timer. It is a runtime timer if the system provides no timerfd.
func New(callback func()) Timer {
	if timer, err := openKernelTimer(callback); err == nil {
		return timer
	}
	return NewRuntimeTimer(callback)
}

// NewRuntimeTimer returns a stopped timer on the runtime's clock, which testing/synctest can replace.
func NewRuntimeTimer(callback func()) Timer {
	timer := runtimeTimer{time.AfterFunc(time.Hour, callback)}
	timer.Stop()
	return timer
}

type runtimeTimer struct{ timer *time.Timer }

func (t runtimeTimer) Reset(delay time.Duration) { t.timer.Reset(delay) }
func (t runtimeTimer) Stop()                     { t.timer.Stop() }
func (t runtimeTimer) Close()                    { t.timer.Stop() }
