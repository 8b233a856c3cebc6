package rounds

import (
	"fmt"
)

// CheckState implements core.InvariantChecker.
func (t *Table) CheckState() error {
	for id := range t.context.ActiveRounds {
		if t.open[id] == nil {
			return fmt.Errorf("rounds: round %d is active but not open", id.Number)
		}
	}
	for id, r := range t.open {
		switch phase := r.GetPhase(); {
		case t.context.ActiveRounds[id] != (phase != PhaseInactive):
			return fmt.Errorf("rounds: phase %d of round %d disagrees with ActiveRounds", phase, id.Number)
		case phase == PhaseLive && !r.activity.stallTimer.IsPending():
			return fmt.Errorf("rounds: live round %d has no stall timer", id.Number)
		case !r.writing.IsEmpty() && !r.IsWriting():
			return fmt.Errorf("rounds: round %d has %d unwritten columns and no commit", id.Number, r.writing.Len())
		}
	}
	return nil
}
