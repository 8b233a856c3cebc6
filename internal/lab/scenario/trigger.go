package scenario

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Signal is something that a node does, and that can trigger an event.
type Signal string

// The signals.
const (
	SignalRelease Signal = "release"
	// SignalAcceptance is the acceptance by an honest node that is no publisher.
	SignalAcceptance      Signal = "acceptance"
	SignalAcknowledgement Signal = "acknowledgement"
	// SignalGrant is a member's grant of a term. It belongs to no round.
	SignalGrant Signal = "grant"
)

// Trigger delays the faults of one occurrence of an event.
type Trigger struct {
	Signal Signal
	// Round is the lowest round whose signal counts.
	Round round.Number
	// The trigger fires at ArmedAt at the earliest, and Timeout later without a signal.
	ArmedAt, Timeout time.Duration
}

// Triggers tracks the triggers of a plan during one run. It is not safe for concurrent use.
type Triggers struct {
	pending []*Trigger
	delays  map[*Trigger]time.Duration
}

// NewTriggers returns the triggers of plan, none of which has fired.
func NewTriggers(plan *Plan) *Triggers {
	t := &Triggers{delays: map[*Trigger]time.Duration{}}
	for _, fault := range plan.Faults {
		if fault.Trigger != nil && !slices.Contains(t.pending, fault.Trigger) {
			t.pending = append(t.pending, fault.Trigger)
		}
	}
	return t
}

func (t *Trigger) matches(signal Signal, number round.Number, at time.Duration) bool {
	if signal != t.Signal || at >= t.ArmedAt+t.Timeout {
		return false
	}
	return number >= t.Round || signal == SignalGrant && at >= t.ArmedAt
}

// IsAwaited reports whether Observe would fire a trigger. It changes nothing.
func (t *Triggers) IsAwaited(signal Signal, number round.Number, at time.Duration) bool {
	return slices.ContainsFunc(t.pending, func(trigger *Trigger) bool { return trigger.matches(signal, number, at) })
}

// Observe fires the triggers that wait for a signal, which occurred at a time of the plan.
func (t *Triggers) Observe(signal Signal, number round.Number, at time.Duration) {
	t.pending = slices.DeleteFunc(t.pending, func(trigger *Trigger) bool {
		isMatch := trigger.matches(signal, number, at)
		if isMatch {
			t.delays[trigger] = max(0, at-trigger.ArmedAt)
		}
		return isMatch
	})
}

// GetDueTime returns when fault is due if no further signal occurs, and the
// signal that fired its trigger, if one did.
func (t *Triggers) GetDueTime(fault Fault) (time.Duration, Signal) {
	if delay, hasFired := t.delays[fault.Trigger]; hasFired {
		return fault.At + delay, fault.Trigger.Signal
	}
	return fault.getLatestTime(), ""
}

// FindNext returns the index of the first of faults with the earliest due time. faults must not be empty.
func (t *Triggers) FindNext(faults []Fault) (next int, dueAt time.Duration) {
	dueAt = forever
	for index, fault := range faults {
		if at, _ := t.GetDueTime(fault); at < dueAt {
			next, dueAt = index, at
		}
	}
	return next, dueAt
}
