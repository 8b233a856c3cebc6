package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// LossTimeout is how long this publisher must commit new rounds while an old one stays unreadable
// before that is given up. Their seals show that it reaches most custodians. Another publisher's commits do not.
const LossTimeout = 2 * time.Minute

// lostRound is a counted round that was given up. Any submission may repeat one of its own,
// and would be listed twice if the round returns, so none is published before expiresAt.
type lostRound struct {
	number    round.Number
	expiresAt time.Duration
	// signedHashes is nil, or the round's element of storedRounds.signedHashes. Other keys are then exempt.
	signedHashes map[retryKey]bool
	// repeatRead repeats the read that failed.
	repeatRead func(onFinished func(isRead bool))
}

// storedRounds describes what this publisher's disk had at the start, and so need not be read
// from the chain. A disk that was wiped or restored lacks some rounds of its own terms.
type storedRounds struct {
	publisher round.Hash
	// firstRounds and starts say where the submissions with a stored acknowledgement start.
	firstRounds map[round.ID]bool
	starts      map[position]bool
	// signedHashes holds, by round, the result of getRetryKey for all submissions that end in it.
	signedHashes map[round.ID]map[retryKey]bool
}

func newStoredRounds(publisher identity.NodeID, opened QueueOpened) storedRounds {
	stored := storedRounds{
		publisher: round.Hash(publisher), firstRounds: map[round.ID]bool{}, starts: map[position]bool{},
		signedHashes: collectSignedHashes(opened.Acknowledgements),
	}
	for _, acknowledgement := range opened.Acknowledgements {
		if acknowledgement.EndsSubmission() && !acknowledgement.IsRetry {
			stored.firstRounds[acknowledgement.Reference.Round], stored.starts[getPosition(acknowledgement.Reference)] = true, true
		}
	}
	return stored
}

func collectSignedHashes(acknowledgements []Acknowledgement) map[round.ID]map[retryKey]bool {
	hashes := map[round.ID]map[retryKey]bool{}
	for _, acknowledgement := range acknowledgements {
		for _, id := range acknowledgement.PendingRounds {
			if hashes[id] == nil {
				hashes[id] = map[retryKey]bool{}
			}
			hashes[id][acknowledgement.getRetryKey()] = true
		}
	}
	return hashes
}

// hasKeys reports whether the disk has the acknowledgement of each submission that ends in header's
// round. Those of one round are stored together, and after those of earlier rounds.
func (s storedRounds) hasKeys(header *round.Header) bool {
	endsStoredSubmission := slices.ContainsFunc(header.Fragments, func(fragment round.Fragment) bool {
		return fragment.RemainingBytes == 0 && s.starts[position{fragment.FirstRound, fragment.FirstOffset}]
	})
	return header.Term.Publisher == s.publisher && (s.firstRounds[header.ID] || endsStoredSubmission)
}

// checkLostRounds returns ErrNotReady while a lost round is awaited.
func (f *follower) checkLostRounds() error {
	return f.checkLosses(func(lostRound) bool { return true })
}

// mayHoldAnyBytes reports whether the submissions that end in the round are unknown.
func (l lostRound) mayHoldAnyBytes() bool { return l.signedHashes == nil }

// checkLostOriginal returns ErrNotReady while only a lost round may show that added is a retry.
func (f *follower) checkLostOriginal(added Submission) error {
	return f.checkLosses(func(lost lostRound) bool { return lost.mayHoldAnyBytes() || lost.signedHashes[added.getRetryKey()] })
}

// checkLosses returns ErrNotReady while a selected lost round is awaited.
func (f *follower) checkLosses(isSelected func(lostRound) bool) error {
	var last lostRound
	f.lostRounds = slices.DeleteFunc(f.lostRounds, func(lost lostRound) bool {
		return lost.expiresAt <= f.context.Now || lost.number < f.source.GetFloorRound()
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
		ErrNotReady, last.number, (last.expiresAt - f.context.Now).Round(time.Second))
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
