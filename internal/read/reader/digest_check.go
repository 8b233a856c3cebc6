package reader

import (
	"context"
	"io"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxDigestCheckCount bounds the references whose digestCheck a reader keeps.
	maxDigestCheckCount = 4096
	// Up to maxAbandonedCount checks continue for abandonedCheckTimeout without a caller, so that a retry finds them running.
	maxAbandonedCount     = 4
	abandonedCheckTimeout = time.Minute
)

// digestCheck is the read of a whole entry that precedes its first range, because a SHA-256 cannot verify a part.
type digestCheck struct {
	reference round.Reference
	cancel    context.CancelFunc
	// choices and err are valid once finished is closed.
	finished chan struct{}
	choices  branch
	err      error
	// digestChecks.mutex guards these. joinCount counts all callers so far.
	waiterCount, joinCount int
	isFinished             bool
}

// digestChecks has the running and the successful checks.
type digestChecks struct {
	mutex     sync.Mutex
	kept      *lru.Cache[round.Reference, *digestCheck]
	abandoned map[*digestCheck]bool
}

// removeCheck requires mutex.
func (c *digestChecks) removeCheck(check *digestCheck) {
	if kept, _ := c.kept.Peek(check.reference); kept == check {
		c.kept.Remove(check.reference)
	}
	delete(c.abandoned, check)
	check.cancel()
}

// findVerifiedBranch returns the branch from first on whose bytes have the digest of reference. The caller must not modify it.
func (r *Reader) findVerifiedBranch(ctx context.Context, first *round.Header, reference round.Reference) (branch, error) {
	check := r.joinDigestCheck(ctx, first, reference)
	defer r.leaveDigestCheck(check)
	if _, err := receiveValue(ctx, r, check.finished); err != nil {
		return nil, err
	}
	return check.choices, check.err
}

func (r *Reader) joinDigestCheck(ctx context.Context, first *round.Header, reference round.Reference) *digestCheck {
	c := &r.digestChecks
	c.mutex.Lock()
	defer c.mutex.Unlock()
	check, isKept := c.kept.Get(reference)
	if !isKept {
		check = &digestCheck{reference: reference, finished: make(chan struct{})}
		ctx, check.cancel = context.WithCancel(context.WithoutCancel(ctx))
		c.kept.Add(reference, check)
		r.scheduler.startTask(func() {
			defer close(check.finished)
			defer check.cancel()
			check.choices, check.err = r.runDigestCheck(ctx, first, reference)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			delete(c.abandoned, check)
			if check.isFinished = true; check.err != nil {
				c.removeCheck(check)
			}
		})
	}
	check.waiterCount, check.joinCount = check.waiterCount+1, check.joinCount+1
	delete(c.abandoned, check)
	return check
}

func (r *Reader) leaveDigestCheck(check *digestCheck) {
	c := &r.digestChecks
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch check.waiterCount--; {
	case check.waiterCount > 0 || check.isFinished:
	case len(c.abandoned) == maxAbandonedCount:
		c.removeCheck(check)
	default:
		joinCount := check.joinCount
		c.abandoned[check] = true
		r.scheduler.startTimer(abandonedCheckTimeout, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.abandoned[check] && check.joinCount == joinCount {
				c.removeCheck(check)
			}
		})
	}
}

// runDigestCheck reads the likeliest branch, and searches the others only if the publisher may have signed any.
func (r *Reader) runDigestCheck(ctx context.Context, first *round.Header, reference round.Reference) (branch, error) {
	trial := &chain{reader: r, tip: first, choices: branch{}}
	err := r.fetchChain(ctx, trial, reference, io.Discard)
	if err != nil && ctx.Err() == nil && (trial.mayHaveOtherVariant || len(trial.alternatives) > 0) {
		return r.findBranch(ctx, first, reference)
	}
	return trial.choices, err
}
