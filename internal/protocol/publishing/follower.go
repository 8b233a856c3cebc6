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
	scan *chainScan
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
		retries: f.queue.retries, onFinished: f.applyScan, failingSince: map[round.Number]time.Duration{},
	}
	if f.applied != nil {
		f.scan.base = f.applied.Round
	}
	f.scan.advanceScan()
}

func (f *follower) applyScan() {
	scan, clock := f.scan, &f.queue.retries.clock
	startedAt := clock.now
	for _, counted := range slices.Backward(scan.rounds) {
		clock.addRound(counted.roundTime, f.context.Config.Interval)
	}
	if scan.base == (round.ID{}) {
		f.queue.retries.forgetRounds()
		f.lostRounds, clock.now = nil, startedAt // These rounds need not be new.
	}
	for _, lost := range scan.timedOutRounds {
		lost.expiresAt += clock.now
		f.lostRounds = append(f.lostRounds, lost)
	}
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
	f.queue.answerRetries(true)
	f.queue.dropSubmissions(func(queued *submission) error {
		if !queued.isIdle() {
			return nil
		}
		return f.checkLostOriginal(queued)
	})
}

func (f *follower) applySubmissions(scan *chainScan) {
	retries, unappliedRound := f.queue.retries, scan.getUnscannedRound()
	for _, counted := range slices.Backward(scan.rounds) {
		if counted.age < keyLifetime {
			f.addKeys(scan.target, counted)
		} else {
			unappliedRound = counted.id.Number
		}
	}
	f.confirmUnreadableMetadata(scan)
	f.queue.answerRetries(false)
	if unappliedRound >= scan.target.FirstSealedRound {
		f.queue.dropUnverifiable(unappliedRound)
	}
	if len(f.queue.namespaces) == 0 {
		retries.deleteExpired()
	}
}

// confirmUnreadableMetadata makes the known rounds count that an unreadable one may hide, unless the chain contradicts them.
func (f *follower) confirmUnreadableMetadata(scan *chainScan) {
	if scan.lostRound == 0 {
		return
	}
	hashes := map[round.Number]round.Hash{}
	for _, counted := range scan.rounds {
		hashes[counted.id.Number] = counted.id.Hash
	}
	mayCount := func(id round.ID) bool {
		hash, isScanned := hashes[id.Number]
		return id.Number <= scan.lostRound && scan.target.CountsRound(id.Number) && (!isScanned || hash == id.Hash)
	}
	retries := f.queue.retries
	for _, known := range retries.keys.rounds {
		if !known.isCounted && mayCount(known.id) {
			retries.addCounted(known, scan.target, known.expiresAt-retries.clock.now)
		}
	}
	if converted := retries.legacy.convertAcknowledgements(mayCount); len(converted.runs) > 0 {
		retries.addCounted(converted, scan.target, keyLifetime)
	}
}

func (f *follower) addKeys(committed *checkpoint.Checkpoint, counted *countedRound) {
	retries, keys := f.queue.retries, counted.keys
	if keys == nil {
		keys = retries.legacy.convertRound(committed, counted.id, counted.entries, counted.metadata)
	}
	if len(keys.runs) > 0 && retries.addCounted(keys, committed, keyLifetime-counted.age).hasEntries() {
		f.queue.lastAcknowledgedRound, f.queue.lastAcknowledgedAt = counted.id.Number, counted.releasedAt
	}
}
