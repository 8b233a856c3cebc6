package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

type componentFunc func(core.Event)

func (f componentFunc) HandleEvent(event core.Event) { f(event) }

type idleSource struct{}

func (idleSource) Ready() <-chan struct{}       { return nil }
func (idleSource) NextEvent() core.Event        { return nil }
func (idleSource) Flush()                       {}
func (idleSource) TakeSocketLag() time.Duration { return 0 }

func newTestLoop(handleEvent func(*core.Context, core.Event), perform func(core.Action)) *eventLoop {
	machine := core.NewContext(&core.Config{}, core.InitialState{})
	machine.AddComponents(componentFunc(func(event core.Event) { handleEvent(machine, event) }))
	return newEventLoop(machine, time.Now, perform, func(time.Duration) {})
}

type timerRequested struct {
	core.EventMarker
	delay time.Duration
}

func TestLoopFiresTimersAtTheirDeadlines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var firedAt []time.Duration
		loop := newTestLoop(func(machine *core.Context, event core.Event) {
			if request, ok := event.(timerRequested); ok {
				machine.After(request.delay, func() { firedAt = append(firedAt, machine.Now) })
			}
		}, nil)
		go loop.run(t.Context(), idleSource{})
		for _, delay := range []time.Duration{time.Second, time.Microsecond, time.Minute} {
			require.NoError(t, loop.post(t.Context(), timerRequested{delay: delay}))
		}
		time.Sleep(time.Hour)
		require.NoError(t, loop.call(t.Context(), func() {}))
		require.Equal(t, []time.Duration{time.Microsecond, time.Second, time.Minute}, firedAt)
	})
}

func TestFinishedJobOvertakesInbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order []core.Event
		var loop *eventLoop
		loop = newTestLoop(func(machine *core.Context, event core.Event) {
			order = append(order, event)
			if event == (core.Started{}) {
				machine.StartJob(&core.VerifyJob{}, func() { order = append(order, core.JobFinished{}) })
			}
		}, func(action core.Action) { loop.reportJobFinished(action.(core.RunJob).ID) })
		require.NoError(t, loop.post(t.Context(), core.CustodyChanged{}))
		go loop.run(t.Context(), idleSource{})
		require.NoError(t, loop.call(t.Context(), func() {}))
		require.Equal(t, []core.Event{core.Started{}, core.JobFinished{}, core.CustodyChanged{}}, order)
	})
}

func TestStoppedLoopReleasesCallers(t *testing.T) {
	loop := newTestLoop(func(*core.Context, core.Event) {}, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	loop.run(ctx, idleSource{})
	for range 2 * inboxCapacity {
		require.ErrorIs(t, loop.call(t.Context(), func() { t.Error("call ran on a stopped loop") }), ErrStopped)
		loop.reportJobFinished(1)
	}
}

// floodedSource always has an event.
type floodedSource struct {
	idleSource
	ready chan struct{}
}

func newFloodedSource() floodedSource { return floodedSource{ready: make(chan struct{}, 1)} }

func (s floodedSource) Ready() <-chan struct{} { return s.ready }

func (s floodedSource) NextEvent() core.Event {
	if len(s.ready) == 0 {
		s.ready <- struct{}{}
	}
	return core.ChunkSent{}
}

func TestInboxOvertakesTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		networkEventCount := 0
		loop := newTestLoop(func(_ *core.Context, event core.Event) {
			if event == (core.ChunkSent{}) {
				networkEventCount++
				time.Sleep(time.Second)
			}
		}, nil)
		ctx, cancel := context.WithCancel(t.Context())
		for range inboxCapacity - 1 {
			require.NoError(t, loop.post(ctx, core.CustodyChanged{}))
		}
		require.NoError(t, loop.post(ctx, loopCall{function: cancel}))
		loop.run(ctx, newFloodedSource())
		require.Equal(t, 1, networkEventCount)
	})
}

func TestWaitingEventsOvertakeVeryLateTimers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*maxDeferralCount*time.Second)
		defer cancel()
		timerCount := 0
		newTestLoop(func(machine *core.Context, event core.Event) {
			if event == (core.Started{}) {
				machine.Every(time.Millisecond, func() { timerCount++ })
			}
			time.Sleep(time.Second)
		}, nil).run(ctx, newFloodedSource())
		require.InDelta(t, 10, timerCount, 2)
	})
}

// Each job has finished by the end of the step that started it, as on a busy machine.
func TestChainOfJobsDoesNotStarveTheNetwork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const jobCount = 100
		ctx, cancel := context.WithCancel(t.Context())
		finishedCount, networkEventCount := 0, 0
		var startJob func(*core.Context)
		startJob = func(machine *core.Context) {
			machine.StartJob(&core.VerifyJob{}, func() {
				time.Sleep(maxRunDuration)
				if finishedCount++; finishedCount == jobCount {
					cancel()
				}
				startJob(machine)
			})
		}
		var loop *eventLoop
		loop = newTestLoop(func(machine *core.Context, event core.Event) {
			switch event.(type) {
			case core.Started:
				startJob(machine)
			case core.ChunkSent:
				networkEventCount += min(finishedCount, 1)
				time.Sleep(maxRunDuration)
			}
		}, func(action core.Action) { loop.reportJobFinished(action.(core.RunJob).ID) })
		loop.run(ctx, newFloodedSource())
		require.Equal(t, jobCount, networkEventCount)
	})
}
