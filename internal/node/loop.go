package node

import (
	"context"
	"errors"
	"runtime"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/slew"
	"github.com/cobalt-relay/colonnade/internal/base/timerfd"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// inboxCapacity bounds the injected events and calls that wait for the loop.
	// Senders block beyond it.
	inboxCapacity = 64
	// completionCapacity lets a worker start its next job without waiting for the loop.
	completionCapacity = 64
	// maxRunDuration bounds how long events are handled before their packets are written.
	maxRunDuration = 250 * time.Microsecond
	// maxDeferralCount bounds the steps in a row that leave late timers to a later one.
	maxDeferralCount = 32
)

// ErrStopped reports a call to a node whose event loop has ended.
var ErrStopped = errors.New("node is stopped")

// loopCall is an inbox entry that the loop runs instead of passing it to the machine.
type loopCall struct {
	core.EventMarker
	function func()
}

// eventSource is the transport's queue of events, which it bounds itself.
type eventSource interface {
	Ready() <-chan struct{}
	NextEvent() core.Event
	// Flush writes what the actions since its last call have queued.
	Flush()
	TakeSocketLag() time.Duration
}

// eventLoop feeds a machine with events and performs its actions.
type eventLoop struct {
	stepper     protocol.Stepper
	getWallTime func() time.Time
	// perform must not block.
	perform     func(core.Action)
	observeStep func(time.Duration)

	origin        time.Time
	slewMeter     *slew.Meter
	inbox         chan core.Event
	completions   chan core.JobFinished
	stopped       chan struct{}
	deferralCount int
}

func newEventLoop(stepper protocol.Stepper, getWallTime func() time.Time, perform func(core.Action), observeStep func(time.Duration)) *eventLoop {
	return &eventLoop{
		stepper: stepper, getWallTime: getWallTime, perform: perform, observeStep: observeStep, origin: time.Now(),
		inbox: make(chan core.Event, inboxCapacity), completions: make(chan core.JobFinished, completionCapacity),
		stopped: make(chan struct{}), slewMeter: slew.NewMeter(),
	}
}

// run steps the machine until ctx ends. Finished jobs overtake other events, so a
// verified chunk is forwarded without waiting behind a burst of messages.
func (l *eventLoop) run(ctx context.Context, source eventSource) {
	defer close(l.stopped)
	expiries := make(chan struct{}, 1)
	timer := timerfd.New(func() {
		select {
		case expiries <- struct{}{}:
		default:
		}
	})
	defer timer.Close()
	armedDeadline := time.Duration(-1)
	for event := core.Event(core.Started{}); ctx.Err() == nil; {
		if event != nil {
			l.handleRun(event, source)
		}
		l.drainInbox(event, source)
		isDeferring := l.deferralCount > 0 && l.hasWaitingEvent(source)
		if deadline, ok := l.stepper.GetDeadline(); ok && deadline != armedDeadline && !isDeferring {
			armedDeadline = deadline
			timer.Reset(deadline - time.Since(l.origin))
		}
		select {
		case event = <-l.completions:
			continue
		default:
		}
		select {
		case event = <-l.completions:
		case event = <-l.inbox:
		case <-source.Ready():
			event = source.NextEvent()
		case <-expiries:
			event, armedDeadline = core.TimerExpired{}, -1
		case <-ctx.Done():
		}
	}
}

// drainInbox lets the entries that wait now overtake the network's events, so that an overloaded
// node still answers its API. previous is the event that was handled last.
func (l *eventLoop) drainInbox(previous core.Event, source eventSource) {
	entryCount := len(l.inbox)
	for range entryCount {
		if len(l.completions) > 0 {
			l.handleEvent(time.Since(l.origin), <-l.completions, source)
		}
		l.handleEvent(time.Since(l.origin), <-l.inbox, source)
	}
	if _, isCall := previous.(loopCall); isCall || entryCount > 0 {
		source.Flush()
		runtime.Gosched() // On one processor, the callers would wait until this goroutine has no work.
	}
}

// handleRun handles event and the network events that already wait, and then flushes,
// so that messages and acknowledgments to one peer share a packet. A finished job never
// ends the run, because a chain of jobs with long steps would then starve the network.
func (l *eventLoop) handleRun(event core.Event, source eventSource) {
	defer source.Flush()
	now := time.Since(l.origin)
	for endsAt := now + maxRunDuration; event != nil; event = source.NextEvent() {
		now = l.handleEvent(now, event, source)
		if _, isJob := event.(core.JobFinished); now >= endsAt && !isJob {
			return
		}
	}
}

// handleEvent returns the time at which it finished.
func (l *eventLoop) handleEvent(now time.Duration, event core.Event, source eventSource) time.Duration {
	call, isCall := event.(loopCall)
	if isCall {
		event = core.TimerExpired{} // The call must see the current time.
	}
	for _, action := range l.stepper.Step(l.readClock(now, source), event) {
		l.perform(action)
	}
	if isCall {
		call.function()
	}
	finishedAt := time.Since(l.origin)
	l.observeStep(finishedAt - now)
	return finishedAt
}

// readClock lets waiting events overtake very late timers. A rarely scheduled node would otherwise
// run its periodic timers again after each event, and fall further behind.
func (l *eventLoop) readClock(now time.Duration, source eventSource) core.Clock {
	clock := protocol.ReadClock(l.stepper, now, l.getWallTime())
	clock.SocketLag, clock.Slew = source.TakeSocketLag(), l.slewMeter.Read(now)
	if clock.Lag > core.OverloadLag && l.deferralCount < maxDeferralCount && l.hasWaitingEvent(source) {
		clock.AreTimersDeferred = true
		l.deferralCount++
	} else {
		l.deferralCount = 0
	}
	return clock
}

func (l *eventLoop) hasWaitingEvent(source eventSource) bool {
	return len(source.Ready())+len(l.completions) > 0
}

// post queues event, and blocks while the inbox is full.
func (l *eventLoop) post(ctx context.Context, event core.Event) error {
	select {
	case l.inbox <- event:
		return nil
	case <-l.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// call runs function on the loop, after the events posted earlier. function
// does not run after call has returned.
func (l *eventLoop) call(ctx context.Context, function func()) error {
	done := make(chan struct{})
	if err := l.post(ctx, loopCall{function: func() { function(); close(done) }}); err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-l.stopped:
		return ErrStopped
	}
}

func (l *eventLoop) reportJobFinished(id uint64) {
	select {
	case l.completions <- core.JobFinished{ID: id}:
	case <-l.stopped:
	}
}
