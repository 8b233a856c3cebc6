package publishing

import (
	"maps"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// applyCheckpoint acknowledges what counts, and packs again what never will.
func (p *producer) applyCheckpoint(event core.CheckpointCommitted) {
	committed, q := event.Checkpoint, p.queue
	if p.follower.isCurrent(p.term) { // Otherwise a scan adds these rounds.
		for _, signed := range p.rounds {
			if number := signed.id.Number; number > q.committedRound && committed.CountsRound(number) {
				q.retries.clock.addRound(signed.roundTime, p.context.Config.Interval)
			}
		}
	}
	p.pacer.removeDecided(committed.Round.Number)
	storedRounds := p.addCommittedKeys(event)
	hasProgress, hasRestarted := len(q.namespaces) == 0, false
	for _, owner := range q.namespaces {
		hasAdvanced, hasFailed := owner.applyCheckpoint(event)
		hasProgress, hasRestarted = hasProgress || hasAdvanced, hasRestarted || hasFailed
	}
	if q.dropExpiring(committed.GetFloor()) || hasRestarted {
		p.discardDrafts(0)
	}
	// Tokens and retention marks are committed even while no round can be.
	if committed.Round.Number > q.committedRound && (hasProgress || len(q.namespaces) == 0 || !q.isRepeating) {
		q.lastCommittedAt, q.isRepeating = p.context.Now, hasRestarted && !hasProgress
	}
	q.committedRound = committed.Round.Number
	maps.DeleteFunc(q.undecidedDrops, func(_ shortHash, last round.Number) bool { return last <= q.committedRound })
	answers := q.renewing
	for _, counted := range q.removeSubmissions((*submission).isCounted) {
		answers = append(answers, answer{queued: counted, isPublishedHere: true})
	}
	q.renewing = nil
	q.acknowledgeSubmissions(answers, storedRounds)
	for queued := range q.listSubmissions() { // The retry of a batch may have counted runs at any index of the queue.
		q.retries.renewRuns(queued)
	}
	if p.follower.isCurrent(p.term) && len(q.retries.renewals.pending) == 0 {
		q.retries.deleteExpired()
	}
	p.advance()
}

// addCommittedKeys moves the keys of the rounds that event counts to the retry table, and returns their records.
func (p *producer) addCommittedKeys(event core.CheckpointCommitted) (records []StoredRound) {
	committed := event.Checkpoint
	p.undecidedKeys = slices.DeleteFunc(p.undecidedKeys, func(keys *keyRound) bool {
		if number := keys.id.Number; committed.CountsRound(number) {
			keys = p.queue.retries.addCounted(keys, committed, keyLifetime)
			keys.hasFirstReply, keys.isDurabilityReduced = true, isDurabilityReduced(event, origin{keys.id, number})
			records = append(records, StoredRound{ID: keys.id, IsCommitted: true, IsDurabilityReduced: keys.isDurabilityReduced})
			if keys.hasEntries() {
				p.queue.lastAcknowledgedRound, p.queue.lastAcknowledgedAt = number, p.context.Wall
			}
		}
		return keys.id.Number <= committed.Round.Number
	})
	return records
}

func isDurabilityReduced(event core.CheckpointCommitted, rounds origin) bool {
	return event.IsDurabilityReduced || !event.Checkpoint.Durability.IsFull(rounds.firstRound.Number, rounds.lastRound)
}

// applyCheckpoint counts the entries that the checkpoint counts. From the first that has a round which was
// given up, all start again. The later ones are in rounds that require that round, and so never count.
func (n *namespace) applyCheckpoint(event core.CheckpointCommitted) (hasProgress, hasRestarted bool) {
	committed := event.Checkpoint
	for _, queued := range n.listUndecided() {
		for !hasRestarted && queued.countedRunCount < len(queued.runs) {
			run := queued.runs[queued.countedRunCount]
			if !committed.CountsRange(run.firstRound.Number, run.lastRound) {
				break
			}
			queued.countNextRun(isDurabilityReduced(event, run.origin))
			hasProgress = true
		}
		switch {
		case hasRestarted || queued.isUndecided() && hasGapFrom(committed, queued.getFirstUndecidedRound()):
			queued.restartUndecided()
			hasRestarted = true
		case queued.isUndecided() && queued.getFirstUndecidedRound() <= committed.Round.Number:
			hasProgress = true
		}
	}
	return hasProgress, hasRestarted
}

// hasGapFrom reports whether committed gives up round first or a later one.
func hasGapFrom(committed *checkpoint.Checkpoint, first round.Number) bool {
	return first <= committed.Round.Number && !committed.CountsRange(first, committed.Round.Number)
}

// answer is a submission that counts, and that has left its namespace.
type answer struct {
	queued *submission
	// isRetry is set if an earlier submission or term has published it. isPublishedHere is set if it adds to this Spool's usage.
	isRetry, isPublishedHere bool
}

// acknowledgeSubmissions records rounds and answers, and then replies. The chain holds their data and their keys,
// so a failed write stops nothing. A batch whose first runs would expire too early waits in q.renewing instead.
func (q *queue) acknowledgeSubmissions(answers []answer, rounds []StoredRound) {
	var published []uint64
	answers = slices.DeleteFunc(answers, func(next answer) bool {
		if q.awaitRenewals(next) {
			return true
		}
		if next.isPublishedHere {
			published = append(published, next.queued.Sequence)
		}
		return false
	})
	if len(answers)+len(rounds) == 0 {
		return
	}
	startWrite(q.context, func(core.Resources) error { return q.spool.Record(rounds, published) }, func() {
		finished := make([]*submission, len(answers))
		for index, next := range answers {
			result := next.queued.getAcknowledgement(next.isRetry)
			q.context.Notify(Acknowledged{Acknowledgement: result})
			next.queued.finishWaiters(result, nil)
			finished[index] = next.queued
		}
		q.removeBytes(finished...)
	})
}

// awaitRenewals adds next to q.renewing if it needs renewals, and reports whether it did.
func (q *queue) awaitRenewals(next answer) bool {
	if len(next.queued.runs) == 1 && !next.queued.mayAwaitDurability() {
		return false
	}
	id := next.queued.getRunID(0)
	if !q.retries.renewRuns(next.queued) {
		delete(q.byKey, id)
		return false
	}
	q.renewing, q.byKey[id] = append(q.renewing, next), next.queued
	return true
}
