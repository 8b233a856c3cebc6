package custody

import "github.com/cobalt-relay/colonnade/internal/round"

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
