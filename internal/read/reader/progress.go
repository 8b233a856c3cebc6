package reader

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// progressClock holds the time at which a download last advanced.
type progressClock struct{ advancedAt atomic.Pointer[time.Time] }

func (c *progressClock) recordProgress(now time.Time) { c.advancedAt.Store(&now) }

// recordInitialProgress has no effect once any progress is recorded.
func (c *progressClock) recordInitialProgress(now time.Time) { c.advancedAt.CompareAndSwap(nil, &now) }

// getRemainingTime returns what is left of timeout since the last progress. It is 0 without any progress.
func (c *progressClock) getRemainingTime(timeout time.Duration, now time.Time) time.Duration {
	if advancedAt := c.advancedAt.Load(); advancedAt != nil {
		return max(0, timeout-now.Sub(*advancedAt))
	}
	return 0
}

// withTimeout is withRenewedTimeout for the first download of the directory, which any call of a new client may have to await.
func (r *Reader) withTimeout(ctx context.Context, timeout time.Duration, description string) (context.Context, func()) {
	return r.withRenewedTimeout(ctx, timeout, &r.directory.firstProgress, description)
}

// withRenewedTimeout returns a context whose cause is ErrUnavailable once timeout has passed since both its start and the last progress.
func (r *Reader) withRenewedTimeout(ctx context.Context, timeout time.Duration, progress *progressClock, description string) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := r.startRenewedTimer(timeout, progress, func() { cancel(fmt.Errorf("%w: %s within %s", ErrUnavailable, description, timeout)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// startRenewedTimer calls callback when withRenewedTimeout would expire. stop has no effect after a renewal.
func (r *Reader) startRenewedTimer(timeout time.Duration, progress *progressClock, callback func()) (stop func()) {
	var checkProgress func()
	checkProgress = func() {
		if remaining := progress.getRemainingTime(timeout, r.scheduler.getTime()); remaining > 0 {
			r.scheduler.startTimer(remaining, checkProgress)
		} else {
			callback()
		}
	}
	return r.scheduler.startTimer(timeout, checkProgress)
}
