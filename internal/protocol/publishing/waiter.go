package publishing

import (
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// waiter is a submitter's request.
type waiter struct {
	onFinished func(Acknowledgement, error)
	// isAbandoned may be nil.
	isAbandoned func() bool
	timer       *core.Timer
	isFinished  bool
}

// newWaiter returns a waiter that fails once no round was committed for a whole timeout.
func (q *queue) newWaiter(event Submitted) *waiter {
	waiting := &waiter{onFinished: event.OnFinished, isAbandoned: event.IsAbandoned}
	timeout := GetTimeout(q.context.Config.Interval)
	var checkProgress func()
	checkProgress = func() {
		if remaining := q.lastCommittedAt + timeout - q.context.Now; remaining > 0 {
			waiting.timer = q.context.After(remaining, checkProgress)
			return
		}
		waiting.finishRequest(Acknowledgement{}, fmt.Errorf(
			"%w: no round with data was committed for %s; the data stays queued, and a retry with the same idempotency key does not publish it twice",
			ErrNotCertified, timeout))
	}
	waiting.timer = q.context.After(timeout, checkProgress)
	return waiting
}

// isPresent reports whether the submitter still waits.
func (w *waiter) isPresent() bool { return !w.isFinished && (w.isAbandoned == nil || !w.isAbandoned()) }

func (w *waiter) finishRequest(result Acknowledgement, err error) {
	if !w.isFinished {
		w.isFinished = true
		w.timer.Stop()
		w.onFinished(result, err)
	}
}

// joinWaiters appends added to those of waiters that are present, and fails the others.
func joinWaiters(waiters, added []*waiter) []*waiter {
	return append(slices.DeleteFunc(waiters, func(waiting *waiter) bool {
		if waiting.isPresent() {
			return false
		}
		waiting.finishRequest(Acknowledgement{}, ErrNotCertified)
		return true
	}), added...)
}

func (s *submission) isAwaited() bool { return slices.ContainsFunc(s.waiters, (*waiter).isPresent) }

func (s *submission) finishWaiters(result Acknowledgement, err error) {
	for _, waiting := range s.waiters {
		waiting.finishRequest(result, err)
	}
	s.waiters = nil
}
