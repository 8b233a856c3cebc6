package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"
)

const (
	// stallTimeout is the time without progress after which a read or a list fails.
	stallTimeout = 30 * time.Second
	// A write gets writeTimeoutFactor times as long, because the buffers of a socket or a disk hide its progress.
	writeTimeoutFactor = 2
)

// ErrStalled reports a store that has stopped answering.
var ErrStalled = errors.New("the store made no progress")

// watchdog cancels the context of an operation that stalls. It is safe for concurrent use.
type watchdog struct {
	timeout time.Duration
	timer   *time.Timer
	cancel  context.CancelCauseFunc
}

func startWatchdog(ctx context.Context, timeout time.Duration) (context.Context, *watchdog) {
	ctx, cancel := context.WithCancelCause(ctx)
	w := &watchdog{timeout: timeout, cancel: cancel}
	w.timer = time.AfterFunc(timeout, func() { cancel(fmt.Errorf("%w for %s", ErrStalled, timeout)) })
	return context.WithValue(ctx, watchdogKey{}, w), w
}

// watchdogKey is the context key of the operation's watchdog.
type watchdogKey struct{}

func (w *watchdog) recordProgress() { w.timer.Reset(w.timeout) }

// pauseTimer suspends the timeout until recordProgress, while the operation waits for its caller.
func (w *watchdog) pauseTimer() { w.timer.Stop() }

func (w *watchdog) stop() {
	w.timer.Stop()
	w.cancel(nil)
}

// contentReader supplies the content of a Put. The wait for its source is no stall of the store.
// It fails if the source ends early, because the S3 library would store the shorter object.
type contentReader struct {
	source         io.Reader
	remainingBytes int64
	watchdog       *watchdog
}

func (r *contentReader) Read(buffer []byte) (int, error) {
	r.watchdog.pauseTimer()
	defer r.watchdog.recordProgress()
	count, err := r.source.Read(buffer)
	if r.remainingBytes -= int64(count); err != nil && r.remainingBytes > 0 {
		err = fmt.Errorf("content lacks %d bytes: %w", r.remainingBytes, err)
	}
	return count, err
}
