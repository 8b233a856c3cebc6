package fetch

import (
	"fmt"
	"slices"
)

// CheckState implements core.InvariantChecker.
func (e *Engine) CheckState() error {
	var loads [priorityCount]float64
	for _, open := range e.attempts {
		if !open.timer.IsPending() {
			return fmt.Errorf("fetch: request %d has no timer", open.id)
		}
		loads[open.chargedPriority] += open.load // Loads are integers, so the sum is exact.
	}
	if loads != e.window.loads {
		return fmt.Errorf("fetch: the window's loads are %v, expected %v", e.window.loads, loads)
	}
	for priority, queue := range e.waiting {
		if len(e.attempts) == 0 && !e.timer.IsPending() && slices.ContainsFunc(queue, (*Query).needsSource) {
			return fmt.Errorf("fetch: queries of priority %d wait without a request or timer", priority)
		}
	}
	return nil
}
