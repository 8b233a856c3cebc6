package reader

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// scheduler supplies a reader's concurrency, time and randomness, so that the
// simulator can run the same code deterministically: see SteppedClient.
type scheduler interface {
	startTask(func())
	// startTimer calls callback, which must not block, after delay.
	startTimer(delay time.Duration, callback func()) (stop func())
	getTime() time.Time
	newRandom() *rand.Rand
}

// systemScheduler uses goroutines and the system's clock.
type systemScheduler struct{}

func (systemScheduler) startTask(task func()) { go task() }
func (systemScheduler) getTime() time.Time    { return time.Now() }
func (systemScheduler) newRandom() *rand.Rand { return newSecretRandom() }

func (systemScheduler) startTimer(delay time.Duration, callback func()) (stop func()) {
	timer := time.AfterFunc(delay, callback)
	return func() { timer.Stop() }
}

// receiveValue waits for a value, or until ctx ends or the reader closes.
func receiveValue[T any](ctx context.Context, r *Reader, values <-chan T) (value T, err error) {
	if stepped, isStepped := r.scheduler.(*SteppedClient); isStepped {
		stepped.waitUntil(func() bool {
			select {
			case value = <-values:
				return true
			default:
				err = cmp.Or(context.Cause(ctx), context.Cause(r.lifetime))
				return err != nil
			}
		})
		return value, err
	}
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, context.Cause(ctx)
	case <-r.lifetime.Done():
		return value, ErrClosed
	}
}

// GetTime returns the time on the reader's clock.
func (r *Reader) GetTime() time.Time { return r.scheduler.getTime() }

// Sleep returns nil after duration on the reader's clock, or the cause of ctx or ErrClosed before.
func (r *Reader) Sleep(ctx context.Context, duration time.Duration) error {
	expired := make(chan struct{})
	stop := r.scheduler.startTimer(duration, func() { close(expired) })
	defer stop()
	_, err := receiveValue(ctx, r, expired)
	return err
}

// withTimeoutCause is context.WithTimeoutCause on the reader's clock.
func (r *Reader) withTimeoutCause(ctx context.Context, timeout time.Duration, cause error) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := r.scheduler.startTimer(timeout, func() { cancel(cause) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// StartTask runs task concurrently. wait returns once it has ended.
func (r *Reader) StartTask(task func()) (wait func()) {
	finished := make(chan struct{}, 1)
	r.scheduler.startTask(func() {
		task()
		finished <- struct{}{}
	})
	return sync.OnceFunc(func() {
		if stepped, isStepped := r.scheduler.(*SteppedClient); isStepped {
			stepped.waitUntil(func() bool { return len(finished) > 0 })
		}
		<-finished
	})
}

// RunConcurrently calls run for each index below count, in ascending order and at most
// workerCount at a time. The first error cancels the other calls, and is returned after them.
func (r *Reader) RunConcurrently(
	ctx context.Context, count, workerCount int, run func(ctx context.Context, index int) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	workerCount = min(workerCount, count)
	var startedCount atomic.Int64
	finished := make(chan struct{}, workerCount)
	for range workerCount {
		r.scheduler.startTask(func() {
			for index := int(startedCount.Add(1) - 1); index < count && ctx.Err() == nil; index = int(startedCount.Add(1) - 1) {
				if err := run(ctx, index); err != nil {
					cancel(err)
				}
			}
			finished <- struct{}{}
		})
	}
	if stepped, isStepped := r.scheduler.(*SteppedClient); isStepped {
		stepped.waitUntil(func() bool { return len(finished) == workerCount })
	}
	for range workerCount {
		<-finished
	}
	return context.Cause(ctx)
}
