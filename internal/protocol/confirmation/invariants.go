package confirmation

import (
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
)

// CheckState implements core.InvariantChecker.
func (c *Confirmer) CheckState() error {
	for _, state := range c.rounds {
		number, isActive, missingCount := state.header.Number, state.stage == stageActive, 0
		if phase := state.trackedRound.GetPhase(); isActive != (phase != rounds.PhaseInactive) {
			return fmt.Errorf("confirmation: round %d has stage %d but phase %d", number, state.stage, phase)
		}
		if !isActive || state.isOwn {
			continue
		}
		for chunk := range state.listChunks {
			if !chunk.hasArrived {
				missingCount++
			}
		}
		switch {
		case missingCount != state.awaitedCount:
			return fmt.Errorf("confirmation: round %d lacks %d chunks but awaits %d",
				number, missingCount, state.awaitedCount)
		case missingCount > 0 && !state.reviewTimer.IsPending():
			return fmt.Errorf("confirmation: round %d lacks %d chunks and has no review timer", number, missingCount)
		}
	}
	return nil
}
