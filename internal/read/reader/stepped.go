package reader

import (
	"cmp"
	"context"
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// SteppedClient is a client without sockets, goroutines or a clock of its own. It is a
// protocol.Stepper: calls of its Reader run as coroutines inside Step, so the same events
// always give the same actions. It is not safe for concurrent use.
type SteppedClient struct {
	// Reader's blocking methods may be called only in a task: see Go.
	Reader  *Reader
	Context *core.Context

	tasks   []*task
	running *task
	// injected holds the events that tasks have raised and Context has not handled.
	injected []core.Event
	actions  []core.Action
}

// task is a coroutine.
type task struct {
	// resume runs the task until it waits, and returns what it waits for.
	resume  func() (isReady func() bool, isWaiting bool)
	suspend func(isReady func() bool) bool
	// isReady is nil once the task has ended.
	isReady func() bool
}

// NewSteppedClient returns a client that awaits core.Started. timeout is Options.Timeout.
func NewSteppedClient(config *core.Config, codec commitment.Codec, timeout time.Duration) *SteppedClient {
	machine := newClientMachine(config, timeout)
	c := &SteppedClient{Context: machine.context}
	c.Reader = Attach(Host{GetNetwork: machine.network.Load, Codec: codec, Inject: c.injectEvent})
	c.Reader.scheduler, c.Reader.link, c.Reader.timeout = c, machine.link, cmp.Or(timeout, DefaultTimeout)
	machine.firstProgress = &c.Reader.directory.firstProgress
	return c
}

// UseDirectory replaces the download of the directory. It may be called again with a newer one.
func (c *SteppedClient) UseDirectory(directory *membership.Directory) {
	c.Reader.host.GetDirectory = func() *membership.Directory { return directory }
	c.Reader.updateSources()
}

// Go starts run as a task, in the current or the next step. Its ctx ends with Close.
func (c *SteppedClient) Go(run func(ctx context.Context)) {
	c.startTask(func() { run(c.Reader.lifetime) })
}

// Close makes every call fail with ErrClosed, and runs the tasks to their end. It must
// not be called in a task.
func (c *SteppedClient) Close() {
	c.Reader.stop(ErrClosed)
	c.runReadyTasks()
}

// Step implements protocol.Stepper.
func (c *SteppedClient) Step(clock core.Clock, event core.Event) []core.Action {
	c.actions = append(c.actions[:0], c.Context.Step(clock, event)...)
	for c.runReadyTasks(); len(c.injected) > 0; c.runReadyTasks() {
		event, c.injected = c.injected[0], c.injected[1:]
		c.actions = append(c.actions, c.Context.Step(clock, event)...)
	}
	return c.actions
}

// GetDeadline implements protocol.Stepper.
func (c *SteppedClient) GetDeadline() (deadline time.Duration, ok bool) {
	return c.Context.GetDeadline()
}

func (c *SteppedClient) runReadyTasks() {
	for hasProgress := true; hasProgress; {
		hasProgress = false
		for index := 0; index < len(c.tasks); index++ {
			if c.running = c.tasks[index]; c.running.isReady() {
				c.running.isReady, _ = c.running.resume()
				hasProgress = true
			}
		}
		c.running = nil
		c.tasks = slices.DeleteFunc(c.tasks, func(t *task) bool { return t.isReady == nil })
	}
}

// waitUntil suspends the running task. isReady is not called again after it returns true.
func (c *SteppedClient) waitUntil(isReady func() bool) {
	core.Assert(c.running != nil, "reader: blocking call outside a task of the SteppedClient")
	c.running.suspend(isReady)
}

func (c *SteppedClient) injectEvent(ctx context.Context, event core.Event) error {
	c.injected = append(c.injected, event)
	return context.Cause(ctx)
}

func (c *SteppedClient) startTask(run func()) {
	started := &task{isReady: func() bool { return true }}
	started.resume, _ = iter.Pull(func(suspend func(func() bool) bool) { // Close ends every task.
		started.suspend = suspend
		run()
	})
	c.tasks = append(c.tasks, started)
}

func (c *SteppedClient) startTimer(delay time.Duration, callback func()) (stop func()) {
	return c.Context.After(delay, callback).Stop
}

func (c *SteppedClient) getTime() time.Time    { return c.Context.Wall }
func (c *SteppedClient) newRandom() *rand.Rand { return c.Context.Random }
