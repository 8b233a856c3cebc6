package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// waiter is a submitter's request.
type waiter struct {
	onFinished func(Acknowledgement, error)
	// isAbandoned may be nil.
	isAbandoned           func() bool
	timer                 *core.Timer
	isFinished, hasFailed bool
	// hasOwnKey is set if a retry would repeat the key. resubmitterStart is that of Submitted.
	hasOwnKey        bool
	resubmitterStart time.Time
}

// newWaiter returns a waiter that fails once no round was committed for a whole timeout.
func (q *queue) newWaiter(event Submitted) *waiter {
	waiting := &waiter{
		onFinished: event.OnFinished, isAbandoned: event.IsAbandoned,
		hasOwnKey: !event.isMatchedByContent(), resubmitterStart: event.ResubmitterStart,
	}
	timeout := GetTimeout(q.context.Config.Interval)
	var checkProgress func()
	checkProgress = func() {
		if remaining := q.lastCommittedAt + timeout - q.context.Now; remaining > 0 {
			waiting.timer = q.context.After(remaining, checkProgress)
			return
		}
		waiting.finishRequest(Acknowledgement{}, fmt.Errorf(
			"%w: no round with data was committed for %s; the data stays queued, and a retry does not publish it twice",
			ErrNotCertified, timeout))
	}
	waiting.timer = q.context.After(timeout, checkProgress)
	return waiting
}

// isPresent reports whether the submitter still waits for an acknowledgement, or has got one.
func (w *waiter) isPresent() bool { return !w.hasFailed && (w.isAbandoned == nil || !w.isAbandoned()) }

func (w *waiter) finishRequest(result Acknowledgement, err error) {
	if !w.isFinished {
		w.isFinished, w.hasFailed = true, err != nil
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

func (e *retryEntry) addRecipients(answered *submission) {
	if !e.IsDelivered {
		e.recipients = joinWaiters(e.recipients, answered.waiters)
	}
}

func (s *submission) isAwaited() bool { return slices.ContainsFunc(s.waiters, (*waiter).isPresent) }

func (s *submission) isAwaitedWithOwnKey() bool {
	return slices.ContainsFunc(s.waiters, func(waiting *waiter) bool { return waiting.hasOwnKey && waiting.isPresent() })
}

// precedesWaiterOf reports whether the submitter of s can resubmit, and began before one that awaits other.
// A proxy may deliver a failed request after its retry.
func (s *submission) precedesWaiterOf(other *submission) bool {
	start := s.waiters[0].resubmitterStart
	return !start.IsZero() && slices.ContainsFunc(other.waiters, func(waiting *waiter) bool {
		return waiting.isPresent() && waiting.resubmitterStart.After(start)
	})
}

// releaseResubmitters ends the requests of the submitters that can resubmit. One that is alive
// then gets a copy of its own, and one whose connection is dead causes none.
func (s *submission) releaseResubmitters() {
	for _, waiting := range s.waiters {
		if !waiting.resubmitterStart.IsZero() {
			waiting.finishRequest(Acknowledgement{}, ErrTakenByRetry)
		}
	}
}

func (s *submission) finishWaiters(result Acknowledgement, err error) {
	for _, waiting := range s.waiters {
		waiting.finishRequest(result, err)
	}
	s.waiters = nil
}
