package simulator

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// deferredCalls holds what nodes must do to shared state, which they may not
// change during a run of the engine.
type deferredCalls struct {
	mutex sync.Mutex
	calls []deferredCall
}

type deferredCall struct {
	task
	node int
}

// deferCall interrupts the engine, and has run called before it continues.
func (n *nodeState) deferCall(run func()) {
	deferred := &n.simulation.deferred
	deferred.mutex.Lock()
	defer deferred.mutex.Unlock()
	deferred.calls = append(deferred.calls, deferredCall{task{n.Host.Now(), run}, n.Index})
	n.simulation.engine.Interrupt()
}

func (d *deferredCalls) runCalls() {
	calls := d.calls
	d.calls = nil
	slices.SortStableFunc(calls, func(a, b deferredCall) int { return cmp.Or(cmp.Compare(a.at, b.at), a.node-b.node) })
	for _, call := range calls {
		call.run()
	}
}

func (n *nodeState) raiseSignal(signal scenario.Signal, number round.Number) {
	triggers, at := n.simulation.triggers, n.Host.Now()-n.simulation.origin
	if triggers.IsAwaited(signal, number, at) {
		n.deferCall(func() { triggers.Observe(signal, number, at) })
	}
}

// applyTriggeredFaults applies those that are due, and returns the time until the
// next, at most pollPeriod.
func (s *simulation) applyTriggeredFaults() time.Duration {
	for len(s.triggeredFaults) > 0 {
		index, dueAt := s.triggers.FindNext(s.triggeredFaults)
		if remaining := s.origin + dueAt - s.engine.Now(); remaining > 0 {
			return min(remaining, pollPeriod)
		}
		s.applyFault(s.triggeredFaults[index])
		s.triggeredFaults = slices.Delete(s.triggeredFaults, index, index+1)
	}
	return pollPeriod
}
