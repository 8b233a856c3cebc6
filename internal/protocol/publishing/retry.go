package publishing

import (
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// retryTable finds the entries of a submission that already count. The chain says which rounds
// those are. The Spool's copies of this publisher's rounds save reading them, and stand in for unreadable ones.
type retryTable struct {
	context *core.Context
	source  Source
	keys    *keyTable
	// clock is that of every expiresAt in this package.
	clock chainClock
	// signedKeys holds the metadata of the rounds that the Spool had at the start, but not as committed.
	signedKeys map[round.ID][]byte
	renewals   renewalQueue
	legacy     legacyKeys
}

func newRetryTable(context *core.Context, source Source, opened QueueOpened) *retryTable {
	t := &retryTable{
		context: context, source: source, keys: newKeyTable(), signedKeys: map[round.ID][]byte{},
		legacy: newLegacyKeys(context.Config.NodeID, opened.LegacyAcknowledgements),
	}
	for _, stored := range opened.Rounds {
		if !stored.IsCommitted {
			t.signedKeys[stored.ID] = append([]byte(nil), stored.Keys...)
		} else if decoded, err := decodeRuns(stored.ID, stored.Keys); err == nil { // Otherwise the chain supplies it.
			decoded.expiresAt, decoded.hasFirstReply, decoded.isDurabilityReduced = keyLifetime, true, stored.IsDurabilityReduced
			t.keys.insertRound(decoded)
		}
	}
	return t
}

// addCounted adds a round that committed counts, and returns the table's copy.
func (t *retryTable) addCounted(counted *keyRound, committed *checkpoint.Checkpoint, lifetime time.Duration) *keyRound {
	counted = t.keys.markCounted(counted, committed)
	counted.expiresAt = t.clock.now + lifetime
	for index := range counted.origins {
		run := counted.getRun(index)
		t.renewals.removeRun(run.id)
		if run.lastRound < min(counted.id.Number, committed.FirstSealedRound) {
			t.legacy.isShared[run.getStart()] = true
		}
	}
	for _, run := range counted.unshared {
		t.renewals.addRun(run, counted.expiresAt)
	}
	return counted
}

// forgetRounds makes no round count, before the result of a scan that has read the chain again.
func (t *retryTable) forgetRounds() {
	for _, known := range t.keys.rounds {
		known.isCounted = false
	}
	t.renewals = renewalQueue{}
	clear(t.legacy.isShared)
}

// deleteExpired must not be called while a queued submission is still to be matched.
func (t *retryTable) deleteExpired() { t.keys.deleteExpired(t.clock.now) }

// findRun returns the newest run with id whose data has not expired. isSelected may be nil.
func (t *retryTable) findRun(id shortHash, isSelected func(locatedRun) bool) (foundRun, bool) {
	return t.keys.findRun(id, func(run locatedRun) bool {
		return run.firstRound.Number >= t.source.GetFloorRound() && (isSelected == nil || isSelected(run))
	})
}

// findRuns returns the runs that hold the first entries of retry, in order. An error refuses retry.
func (t *retryTable) findRuns(retry *submission) (runs []foundRun, _ error) {
	for entryIndex := 0; entryIndex < len(retry.entries); {
		found, isFound := t.findRun(retry.getRunID(entryIndex), func(run locatedRun) bool {
			if !retry.hasKey() { // Nothing else shows whether this queue file was published before a crash or after a backup.
				return run.firstRound.Number > retry.AfterRound
			}
			// The later runs of an earlier use of the key can outlive its first run.
			return entryIndex == 0 || run.fingerprint == retry.fingerprint && run.firstRound.Number >= runs[len(runs)-1].lastRound
		})
		if !isFound {
			break
		}
		if entryIndex += int(found.entryCount); found.fingerprint != retry.fingerprint || entryIndex > len(retry.entries) {
			return nil, fmt.Errorf("%w, which starts in round %d", ErrKeyReused, found.firstRound.Number)
		}
		runs = append(runs, found)
	}
	if len(runs) == 0 && retry.hasKey() && len(retry.entries) == 1 {
		return nil, t.checkUnknownKey(retry.Submission)
	}
	return runs, nil
}
