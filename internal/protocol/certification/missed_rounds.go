package certification

import (
	"encoding/json"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const missedRoundsKey = "missed-rounds"

// missedRounds are those after Stored, up to CaughtUp, which this node has learned of only in a catch-up. It is
// stored as JSON under missedRoundsKey, because after a restart they would look like rounds that the node has taken part in.
type missedRounds struct{ Stored, CaughtUp round.Number }

// loadMissedRounds takes an unreadable value for none.
func (r *CertificateRetainer) loadMissedRounds() {
	var loaded missedRounds
	r.context.StartTask(core.QueueBackground, func(resources core.Resources) error {
		encoded, err := resources.Store.ReadState(missedRoundsKey)
		if err != nil {
			return err
		}
		return json.Unmarshal(encoded, &loaded)
	}, func(error) { r.missed = loaded })
}

// storeMissedRounds adds those of this start to the earlier ones that no proof decides. After an error, a restart forgets them.
func (r *CertificateRetainer) storeMissedRounds() {
	if r.assignment.caughtUpRound <= r.storedRound {
		return
	}
	// The queue has one worker, so loadMissedRounds has ended with this empty job.
	r.context.RunFunction(core.QueueBackground, func(core.Resources) {}, func() {
		missed := missedRounds{Stored: r.storedRound, CaughtUp: r.assignment.caughtUpRound}
		if r.missed.CaughtUp > r.context.Proof.GetCheckpoint().GetPosition().Round {
			missed.Stored = min(missed.Stored, r.missed.Stored)
		}
		r.context.WriteState(core.QueueBackground, missedRoundsKey, func() ([]byte, error) { return json.Marshal(missed) }, func(error) {})
	})
}

// wasStoredInTime reports whether this node had a round before it missed any, as far as it knows.
func (r *CertificateRetainer) wasStoredInTime(number round.Number) bool {
	return number <= r.storedRound && (number <= r.missed.Stored || number > r.missed.CaughtUp)
}
