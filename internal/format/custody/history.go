package custody

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Step says that GroupCount columns are advertised from FirstRound on.
type Step struct {
	FirstRound round.Number
	GroupCount int
}

// History is the advertised custody count as a function of the round number.
// The first step has FirstRound 0, and GroupCount falls strictly from step to
// step, because a rise applies to all retained rounds. It is immutable.
type History []Step

// GetCount returns the custody count advertised for a round.
func (h History) GetCount(number round.Number) int {
	count := 0
	for _, step := range h {
		if step.FirstRound <= number {
			count = step.GroupCount
		}
	}
	return count
}

// NewHistory returns the history that advertises groupCount for every round.
func NewHistory(groupCount int) History { return History{{GroupCount: groupCount}} }

// GetCurrentCount returns the count of the last step, or 0 for an empty history.
func (h History) GetCurrentCount() int {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].GroupCount
}

// Merge returns the history that has, for each round, the higher of both counts.
func (h History) Merge(other History) History {
	var boundaries []round.Number
	for _, step := range slices.Concat(h, other) {
		boundaries = append(boundaries, step.FirstRound)
	}
	slices.Sort(boundaries)
	var merged History
	for _, number := range boundaries {
		if count := max(h.GetCount(number), other.GetCount(number)); count != merged.GetCurrentCount() {
			merged = append(merged, Step{FirstRound: number, GroupCount: count})
		}
	}
	return merged
}

// Raise returns the history that advertises at least groupCount for every round.
func (h History) Raise(groupCount int) History { return h.Merge(NewHistory(groupCount)) }

// Limit returns the history that advertises at most groupCount for every round.
func (h History) Limit(groupCount int) History {
	limited := NewHistory(min(groupCount, h.GetCount(0)))
	for _, step := range h {
		if step.GroupCount < limited.GetCurrentCount() {
			limited = append(limited, step)
		}
	}
	return limited
}

// Lower returns the history that advertises groupCount from firstRound on, or
// from the round after the last step if that is later. Earlier rounds keep their
// count. h must not be empty.
func (h History) Lower(firstRound round.Number, groupCount int) History {
	last := h[len(h)-1]
	if groupCount >= last.GroupCount {
		return h
	}
	return append(slices.Clone(h), Step{FirstRound: max(firstRound, last.FirstRound+1), GroupCount: groupCount})
}

// Validate checks the invariants of History and the range of each count.
func (h History) Validate() error {
	if len(h) == 0 || h[0].FirstRound != 0 {
		return errors.New("custody history does not start at round 0")
	}
	for index, step := range h {
		if step.GroupCount < MinGroupCount || step.GroupCount > round.ColumnCount {
			return fmt.Errorf("group count is %d, expected %d to %d", step.GroupCount, MinGroupCount, round.ColumnCount)
		}
		if index > 0 && (step.FirstRound <= h[index-1].FirstRound || step.GroupCount >= h[index-1].GroupCount) {
			return fmt.Errorf("custody step %d does not have a later round and a lower count than step %d", index, index-1)
		}
	}
	return nil
}
