package discovery

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const maxQuietPeriod = 1500 * time.Millisecond

// getQuietDelay returns the rest of the period after a release, in which the
// link and the processor belong to the round. During the record check, that round's verdict waits for the exchange.
func getQuietDelay(context *core.Context) time.Duration {
	if context.NewestRoundSeenAt == 0 || context.CustodyState.DefersAcceptance() {
		return 0
	}
	return max(0, context.NewestRoundSeenAt+min(maxQuietPeriod, context.Config.Interval/4)-context.Now)
}

// throttle runs an action soon after a request, but not in the quiet period and
// not again before the interval that the action returns.
type throttle struct {
	context   *core.Context
	runAction func() (interval time.Duration)
	timer     *core.Timer
	allowedAt time.Duration
}

func (t *throttle) requestRun() {
	if !t.timer.IsPending() {
		t.timer = t.context.After(max(0, t.allowedAt-t.context.Now), func() {
			t.timer = t.context.After(getQuietDelay(t.context), func() { t.allowedAt = t.context.Now + t.runAction() })
		})
	}
}

// requestRunBy is requestRun that ends the interval at allowedAt.
func (t *throttle) requestRunBy(allowedAt time.Duration) {
	t.timer.Stop()
	t.allowedAt = allowedAt
	t.requestRun()
}

// stateWrite is one write of a stateWriter, whose next one waits for interval.
type stateWrite struct {
	key         string
	encodeValue core.StateEncoder
	interval    time.Duration
	// onWritten, if not nil, is called if the write succeeds.
	onWritten func()
}

// stateWriter keeps state in the store up to date with one write at a time, and retries after a failure.
type stateWriter struct {
	throttle
	isWriting, isOutdated bool
	err                   error
}

// newStateWriter returns a writer that calls prepareWrite for each write.
func newStateWriter(context *core.Context, prepareWrite func() stateWrite) *stateWriter {
	w := &stateWriter{}
	w.throttle = throttle{context: context, runAction: func() time.Duration {
		w.isOutdated = w.isWriting
		if w.isWriting {
			return 0
		}
		write := prepareWrite()
		w.isWriting = true
		context.WriteState(core.QueueBackground, write.key, write.encodeValue, func(err error) {
			w.isWriting, w.err = false, err
			if w.err != nil {
				w.allowedAt = context.Now + writeRetryDelay
			} else if write.onWritten != nil {
				write.onWritten()
			}
			if w.isOutdated || w.err != nil {
				w.requestRun()
			}
		})
		return write.interval
	}}
	return w
}
