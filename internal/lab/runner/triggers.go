package runner

import (
	"context"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// triggers is scenario.Triggers for concurrent use. It sees only this host's signals.
type triggers struct {
	mutex sync.Mutex
	state *scenario.Triggers
	// origin is the plan's time 0. Signals are ignored while it is 0.
	origin history.Time
	// fired is closed and replaced when a trigger fires.
	fired chan struct{}
}

func (t *triggers) start(plan *scenario.Plan, origin history.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.state, t.origin, t.fired = scenario.NewTriggers(plan), origin, make(chan struct{})
}

func (t *triggers) observeSignal(signal scenario.Signal, number round.Number, at history.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.origin != 0 && t.state.IsAwaited(signal, number, at.Sub(t.origin)) {
		t.state.Observe(signal, number, at.Sub(t.origin))
		close(t.fired)
		t.fired = make(chan struct{})
	}
}

// waitForNext returns the index of the first of faults that falls due, and its
// signal. The index is -1 if ctx ends first.
func (t *triggers) waitForNext(ctx context.Context, faults []scenario.Fault) (int, scenario.Signal) {
	for ctx.Err() == nil {
		t.mutex.Lock()
		index, dueAt := t.state.FindNext(faults)
		_, signal := t.state.GetDueTime(faults[index])
		fired, remaining := t.fired, t.origin.Add(dueAt).Sub(history.Now())
		t.mutex.Unlock()
		if remaining <= 0 {
			return index, signal
		}
		select {
		case <-time.After(remaining):
		case <-fired:
		case <-ctx.Done():
		}
	}
	return -1, ""
}
