package publishing

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// follower keeps the retry table in step with the committed chain.
// It reads every round that this process has not itself decided, on a standby too.
type follower struct {
	context *core.Context
	source  Source
	queue   *queue
	tokens  TokenSource
	// onCurrent is called whenever a scan has reached target.
	onCurrent func()

	// target is the newest committed checkpoint, and applied the one that the retry table reflects.
	target, applied *checkpoint.Checkpoint
	// targetSeenAt is when target last changed.
	targetSeenAt time.Duration
	// scan is nil unless it is running.
	scan   *chainScan
	stored storedRounds
	// isReconciled is set once reconcileTables has followed the last scan.
	isReconciled bool
	lostRounds   []lostRound
	isProbing    bool
}

// isCurrent reports whether the retry table reflects a checkpoint of term, and all that are known.
func (f *follower) isCurrent(term round.Term) bool {
	return f.scan == nil && f.applied != nil && f.applied.Term == term
}

// markApplied records a checkpoint whose new rounds the producer has applied.
func (f *follower) markApplied(committed *checkpoint.Checkpoint) {
	f.target, f.applied, f.targetSeenAt = committed, committed, f.context.Now
}

// readUpTo raises target to committed, which may be nil. isOwn is set if this publisher has just committed it.
func (f *follower) readUpTo(committed *checkpoint.Checkpoint, isOwn bool) {
	if committed.IsNewerThan(f.target) {
		if isOwn && f.scan != nil && committed.Round.Number > f.target.Round.Number {
			// The rounds of an outage are committed together, and say nothing about the time before.
			f.scan.commitTime += min(f.context.Now-f.targetSeenAt, f.context.Config.Interval)
		}
		if f.scan != nil && committed.Term.Configuration != f.scan.target.Term.Configuration {
			f.scan.isCanceled, f.scan = true, nil // The update may have given up the rounds that it awaits.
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
		stored: f.stored, onFinished: f.applyScan, failingSince: map[round.Number]time.Duration{},
	}
	if f.applied != nil {
		f.scan.base = f.applied.Round
	}
	f.scan.advanceScan()
}

func (f *follower) applyScan() {
	scan := f.scan
	if scan.base == (round.ID{}) {
		f.queue.retries.forgetRounds()
		f.lostRounds = nil
	}
	f.lostRounds = append(f.lostRounds, scan.timedOutRounds...)
	f.applySubmissions(scan)
	f.scan, f.applied, f.isReconciled = nil, scan.target, false
	f.startScan()
	if f.scan == nil {
		f.onCurrent()
	}
}

// reconcileTables takes the steps that rest on what the chain lacks. The follower must be current
// in the publisher's own term, because any other checkpoint may be stale or cut off.
func (f *follower) reconcileTables() {
	if f.isReconciled {
		return
	}
	f.isReconciled = true
	f.queue.dropRevoked(f.tokens.GetTable())
	f.queue.retries.deleteUncounted()
	f.queue.answerRetries(true)
	for _, queued := range f.queue.listSubmissions() {
		if err := f.checkLostOriginal(queued.Submission); err != nil && queued.packedBytes == 0 {
			f.queue.dropSubmission(queued, err)
		}
	}
}

func (f *follower) applySubmissions(scan *chainScan) {
	retries, unappliedRound := f.queue.retries, scan.getUnscannedRound()
	retries.firstSealedRound = scan.target.FirstSealedRound
	for _, counted := range slices.Backward(scan.rounds) {
		if counted.age < entryLifetime {
			f.addSubmissions(scan.target, counted)
		} else {
			unappliedRound = counted.id.Number
		}
	}
	f.confirmUnreadableMetadata(scan)
	retries.mergeInheritedKeys(scan.rounds)
	f.queue.answerRetries(false)
	if unappliedRound >= scan.target.FirstSealedRound {
		f.queue.dropUnverifiable(unappliedRound)
	}
	if len(f.queue.namespaces) == 0 {
		retries.deleteExpired()
	}
}

// confirmUnreadableMetadata keeps the acknowledgements whose index entry may be in an
// unreadable round, unless the chain contradicts their first round.
func (f *follower) confirmUnreadableMetadata(scan *chainScan) {
	if scan.lostRound == 0 {
		return
	}
	hashes := map[round.Number]round.Hash{}
	for _, counted := range scan.rounds {
		hashes[counted.id.Number] = counted.id.Hash
	}
	for _, entry := range f.queue.retries.history {
		first := entry.Reference.Round
		hash, isScanned := hashes[first.Number]
		if first.Number <= scan.lostRound && scan.target.CountsRound(first.Number) && (!isScanned || hash == first.Hash) {
			entry.isCounted = true
		}
	}
}

func (f *follower) addSubmissions(committed *checkpoint.Checkpoint, counted *countedRound) {
	keys := make([]round.Hash, len(counted.entries))
	for _, key := range counted.metadata.GetKeys() {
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
			Reference: reference, IsForeign: true,
		}, counted.id.Number, entryLifetime-counted.age)
		f.queue.lastAcknowledgedRound, f.queue.lastAcknowledgedAt = counted.id.Number, counted.releasedAt
	}
}
