package publishing

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// LossTimeout is how long new rounds must be committed while an old one stays unreadable
// before that is given up. Their seals show that most custodians are reachable, so it is lost.
const LossTimeout = 2 * time.Minute

// follower keeps the retry table and the token table in step with the committed chain.
// It reads every round that this process has not itself decided, on a standby too.
type follower struct {
	context   *core.Context
	source    Source
	queue     *queue
	tokens    *tokens.Keeper
	inherited inheritedKeys
	// onCurrent is called whenever a scan has reached target.
	onCurrent func()

	// target is the newest committed checkpoint, and applied the one that the tables reflect.
	target, applied *checkpoint.Checkpoint
	// targetSeenAt is when target last changed.
	targetSeenAt time.Duration
	// scan is nil unless it is running.
	scan *chainScan
	// storedRounds holds the rounds whose acknowledgements and token changes this publisher's
	// disk had at the start. A disk that was wiped or restored lacks some of its own terms.
	storedRounds map[round.ID]bool
}

// isCurrent reports whether the tables reflect a checkpoint of term, and all that are known.
func (f *follower) isCurrent(term round.Term) bool {
	return f.scan == nil && f.applied != nil && f.applied.Term == term
}

// markApplied records a checkpoint whose new rounds the producer has applied.
func (f *follower) markApplied(committed *checkpoint.Checkpoint) {
	f.target, f.applied, f.targetSeenAt = committed, committed, f.context.Now
}

// discardRounds forgets the tokens and keys that were packed for the rounds from first on.
func (f *follower) discardRounds(first round.Number) {
	f.tokens.DiscardRounds(first)
	f.inherited.discardRounds(first, math.MaxUint64)
}

// readUpTo raises target to committed, which may be nil.
func (f *follower) readUpTo(committed *checkpoint.Checkpoint) {
	if committed.IsNewerThan(f.target) {
		if f.scan != nil && committed.Round.Number > f.target.Round.Number {
			// The rounds of an outage are committed together, and say nothing about the time before.
			f.scan.commitTime += min(f.context.Now-f.targetSeenAt, f.context.Config.Interval)
		}
		f.target, f.targetSeenAt = committed, f.context.Now
		f.startScan()
	}
}

// startScan reads up to target, unless that is done or under way.
func (f *follower) startScan() {
	if f.scan != nil || !f.target.IsNewerThan(f.applied) {
		return
	}
	f.scan = &chainScan{
		context: f.context, source: f.source, target: f.target, next: f.target.Round,
		isStored: f.isStored, onFinished: f.applyScan, failingSince: map[round.Number]time.Duration{},
	}
	if f.applied != nil {
		f.scan.base = f.applied.Round
	}
	f.scan.advanceScan()
}

func (f *follower) isStored(header *round.Header) bool {
	return f.storedRounds[header.ID] && header.Term.Publisher == round.Hash(f.context.Config.NodeID)
}

func (f *follower) applyScan() {
	scan := f.scan
	if scan.base == (round.ID{}) {
		f.tokens.ForgetRounds()
		f.deleteUncountedRecords(scan)
	}
	f.applyTokens(scan)
	for _, counted := range slices.Backward(scan.rounds) {
		if counted.age < entryLifetime {
			f.addSubmissions(scan.target, counted)
		}
	}
	f.inherited.applyScan(scan, f.queue.retries)
	f.queue.answerRetries()
	if count := len(scan.rounds); count > 0 && !scan.hasReachedUnsealed {
		if unread := scan.target.SkipGap(scan.child.GetParentID()); unread != scan.base {
			f.queue.dropUnverifiable(unread.Number)
		}
	}
	f.scan, f.applied = nil, scan.target
	f.startScan()
	if f.scan == nil {
		f.onCurrent()
	}
}

func (f *follower) applyTokens(scan *chainScan) {
	revokedOperatorCount, revokedCount := f.tokens.CountRevokedOperators(), math.MaxInt
	for _, counted := range slices.Backward(scan.rounds) {
		f.tokens.AddRound(counted.id.Number, tokens.DecodeEntries(counted.record.GetTokens()))
		if counted.isRead && counted.id.Number > scan.lostRound {
			revokedCount = int(counted.record.GetRevokedCount())
		}
	}
	f.tokens.RevokeUnconfirmed(scan.lostRound, revokedCount)
	if f.tokens.CountRevokedOperators() > revokedOperatorCount {
		f.tokens.CancelRequests("another publisher has revoked an operator's token since the request")
	}
	if hasIndex := scan.lostRound > 0 || revokedCount < math.MaxInt; hasIndex && !f.tokens.IsEmpty() {
		f.tokens.StoreTable(scan.target.Round.Number)
	}
}

// deleteUncountedRecords deletes the acknowledgements that the chain contradicts,
// as after a configuration update that has cut it back.
func (f *follower) deleteUncountedRecords(scan *chainScan) {
	hashes := map[round.Number]round.Hash{}
	for _, counted := range scan.rounds {
		hashes[counted.id.Number] = counted.id.Hash
	}
	f.queue.retries.deleteEntries(func(first round.ID) bool {
		hash, isScanned := hashes[first.Number]
		return !scan.target.CountsRound(first.Number) || isScanned && hash != first.Hash
	})
}

func (f *follower) addSubmissions(committed *checkpoint.Checkpoint, counted *countedRound) {
	keys := make([]round.Hash, len(counted.entries))
	for _, key := range counted.record.GetKeys() {
		keys[key.EntryIndex] = round.Hash(key.Hash)
	}
	for index, entry := range counted.entries {
		reference := entry.Reference
		if !committed.CountsRange(reference.Round.Number, counted.id.Number) {
			continue
		}
		f.queue.retries.mergeCounted(Acknowledgement{
			Submission: Submission{
				Namespace: entry.Namespace, Length: reference.Length, Digest: reference.Digest, Key: keys[index],
			},
			Reference: reference, IsDurabilityReduced: counted.isDurabilityReduced, IsForeign: true,
		}, entryLifetime-counted.age)
		f.queue.lastAcknowledgedRound, f.queue.lastAcknowledgedAt = counted.id.Number, counted.releasedAt
	}
}
