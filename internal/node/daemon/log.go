package daemon

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/node"
)

const (
	logQueueCapacity = 1024
	logFlushTimeout  = 2 * time.Second
)

// NewLogger returns the logger that a valid config selects. It waits for output.
func NewLogger(output io.Writer, config node.Config) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(config.LogLevel)) // Config.Validate has checked it.
	options := &slog.HandlerOptions{Level: level}
	if config.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// StartQueuedLogger is NewLogger without the wait, so that a full pipe or a slow
// disk cannot stall the event loop. Lines beyond a bounded queue are dropped and
// counted in a later line. flush writes the queued lines and ends logging.
func StartQueuedLogger(output io.Writer, config node.Config) (logger *slog.Logger, flush func()) {
	queue := &logQueue{lines: make(chan []byte, logQueueCapacity)}
	flushed := make(chan struct{})
	go func() {
		defer close(flushed)
		for line := <-queue.lines; line != nil; line = <-queue.lines {
			_, _ = output.Write(line) // A failed log has nowhere to be reported.
			droppedCount := queue.droppedCount.Swap(0)
			if droppedCount > 0 {
				NewLogger(output, config).Error("log output is too slow", "dropped_line_count", droppedCount)
			}
		}
	}()
	return NewLogger(queue, config), func() {
		go func() { queue.lines <- nil }()
		select {
		case <-flushed:
		case <-time.After(logFlushTimeout):
		}
	}
}

type logQueue struct {
	// lines ends with nil.
	lines        chan []byte
	droppedCount atomic.Int64
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}
