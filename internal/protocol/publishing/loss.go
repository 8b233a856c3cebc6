package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// LossTimeout is how long this publisher must commit new rounds while an old one stays unreadable
// before that is given up. Their seals show that it reaches most custodians. Another publisher's commits do not.
const LossTimeout = 2 * time.Minute

// lostRound is a counted round that was given up. Any submission with a key may repeat one of its own,
// and would be listed twice if the round returns, so none is published before expiresAt.
type lostRound struct {
	number round.Number
	// expiresAt is relative to the scan's target until the scan is applied.
	expiresAt time.Duration
	// runIDs is nil unless this publisher has signed the round and still has its keys. Other keys are then exempt.
	runIDs map[shortHash]bool
	// repeatRead repeats the read that failed.
	repeatRead func(onFinished func(isRead bool))
}

// collectRunIDs returns lostRound.runIDs.
func (t *retryTable) collectRunIDs(id round.ID) map[shortHash]bool {
	keys, err := decodeRuns(id, t.signedKeys[id])
	if err != nil || len(keys.runs) == 0 {
		return nil
	}
	ids := map[shortHash]bool{}
	for _, run := range keys.runs {
		ids[run.id] = true
	}
	return ids
}

// checkLostRounds returns ErrNotReady while a lost round is awaited.
func (f *follower) checkLostRounds() error {
	return f.checkLosses(func(lostRound) bool { return true })
}

// mayHoldAnyBytes reports whether the submissions that end in the round are unknown.
func (l lostRound) mayHoldAnyBytes() bool { return l.runIDs == nil }

// checkLostOriginal returns ErrNotReady while only a lost round may show that the next entry of added already counts.
func (f *follower) checkLostOriginal(added *submission) error {
	return f.checkLosses(func(lost lostRound) bool {
		if added.hasRandomKey && added.AfterRound >= lost.number {
			return false
		}
		return lost.mayHoldAnyBytes() || lost.runIDs[added.getRunID(added.countEntries(added.countedBytes))]
	})
}

// checkLosses returns ErrNotReady while a selected lost round is awaited.
func (f *follower) checkLosses(isSelected func(lostRound) bool) error {
	var last lostRound
	f.lostRounds = slices.DeleteFunc(f.lostRounds, func(lost lostRound) bool {
		return lost.expiresAt <= f.queue.retries.clock.now || lost.number < f.source.GetFloorRound()
	})
	for _, lost := range f.lostRounds {
		if lost.expiresAt > last.expiresAt && isSelected(lost) {
			last = lost
		}
	}
	if last.number == 0 {
		return nil
	}
	return fmt.Errorf("%w: committed round %d is unreadable, so new data is refused until a node that has the round is started, or for %s",
		ErrNotReady, last.number, (last.expiresAt - f.queue.retries.clock.now).Round(time.Second))
}

// probeLostRounds tries one lost round in turn. If it has returned, it calls beforeScan and reads the chain again.
func (f *follower) probeLostRounds(beforeScan func()) {
	if f.isProbing || f.scan != nil || f.checkLostRounds() == nil {
		return
	}
	probed := f.lostRounds[0]
	f.isProbing, f.lostRounds = true, append(f.lostRounds[1:], probed)
	probed.repeatRead(func(isRead bool) {
		if f.isProbing = false; isRead && f.scan == nil && f.checkLostRounds() != nil {
			f.applied = nil
			beforeScan()
			f.startScan()
		}
	})
}
