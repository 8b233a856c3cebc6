package certification

import (
	"encoding/json"
	"errors"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const missedRoundsKey = "missed-rounds"

// missedRounds are the rounds that this node has learned of only in a catch-up. They are stored as JSON under
// missedRoundsKey, because after a restart they would look like rounds that the node has taken part in.
// The range of a running catch-up has no end.
type missedRounds []store.Range

func newUnknownMissedRounds() missedRounds { return missedRounds{{First: 1, Last: math.MaxUint64}} }

// readMissedRounds takes an unreadable value for all rounds.
func readMissedRounds(source store.Store) (missed missedRounds) {
	encoded, err := source.ReadState(missedRoundsKey)
	if !errors.Is(err, store.ErrNotFound) && (err != nil || json.Unmarshal(encoded, &missed) != nil) {
		return newUnknownMissedRounds()
	}
	return missed
}

// writeMissedRounds stores own, which may be empty, and the earlier ranges below it that end after decidedRound.
// It writes nothing if the store has exactly those.
func writeMissedRounds(target store.Store, own store.Range, decidedRound round.Number) error {
	stored := readMissedRounds(target)
	var updated missedRounds
	for _, earlier := range stored {
		if earlier.Last = min(earlier.Last, own.First-1); earlier.First <= earlier.Last && earlier.Last > decidedRound {
			updated = append(updated, earlier)
		}
	}
	if own.First <= own.Last {
		updated = append(updated, own)
	}
	if slices.Equal(stored, updated) {
		return nil
	}
	encoded, err := json.Marshal(updated)
	if err != nil {
		return err
	}
	return target.WriteState(missedRoundsKey, encoded)
}

// requireMissedRounds makes the commit of a round above storedRound write own first, so that neither a crash nor a failed write loses it.
func (r *CertificateRetainer) requireMissedRounds(own store.Range, decidedRound round.Number) {
	r.context.PrepareCommit = func(target store.Store, batches []store.Batch) error {
		if !slices.ContainsFunc(batches, func(batch store.Batch) bool { return batch.Header.Number >= own.First }) {
			return nil
		}
		return writeMissedRounds(target, own, decidedRound)
	}
}

func (r *CertificateRetainer) loadMissedRounds() {
	var loaded missedRounds
	r.context.RunFunction(core.QueueBackground, func(resources core.Resources) { loaded = readMissedRounds(resources.Store) }, func() { r.missed = loaded })
}

// closeMissedRounds ends the range of this start with the catch-up.
func (r *CertificateRetainer) closeMissedRounds() {
	own, decidedRound := store.Range{First: r.storedRound + 1, Last: r.assignment.caughtUpRound}, r.context.Proof.GetCheckpoint().GetPosition().Round
	r.requireMissedRounds(own, decidedRound)
	// Each queue has one worker, so the commits that would open the range again precede the write.
	r.context.RunFunction(core.QueueCommit, func(core.Resources) {}, func() {
		r.context.StartTask(core.QueueBackground, func(resources core.Resources) error {
			return writeMissedRounds(resources.Store, own, decidedRound)
		}, func(err error) {
			if err == nil {
				r.context.PrepareCommit = nil
			} else {
				r.context.After(r.context.Config.GetBackgroundInterval(), r.closeMissedRounds)
			}
		})
	})
}

// wasStoredInTime reports whether this node had a round before it missed any, as far as it knows.
func (r *CertificateRetainer) wasStoredInTime(number round.Number) bool {
	return number <= r.storedRound && !slices.ContainsFunc(r.missed, func(missed store.Range) bool { return missed.Contains(number) })
}
