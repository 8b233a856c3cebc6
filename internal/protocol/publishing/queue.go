package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// A submitter waits for timeoutIntervalCount intervals, and at least
// minTimeout, without a committed round.
const (
	timeoutIntervalCount = 3
	minTimeout           = 15 * time.Second
)

// GetTimeout returns how long a request waits while the publisher makes no progress.
func GetTimeout(interval time.Duration) time.Duration {
	return max(minTimeout, timeoutIntervalCount*interval)
}

// GetMaxRoundCount returns how many rounds a submission may span. It leaves a quarter of
// the retention window in which all of it can be read.
func GetMaxRoundCount(parameters round.Parameters) uint64 {
	return parameters.RetentionRounds - parameters.RetentionRounds/4
}

// submission is a Submission that is not acknowledged.
type submission struct {
	Submission
	progress
	// tokenIDs holds TokenID, and those of the retries that have joined.
	tokenIDs []tokens.ID
	queuedAt time.Duration
	waiters  []*waiter
	// hasOutlivedTerm is set if a term of this process has ended since its upload.
	hasOutlivedTerm bool
}

// progress is how far the current term has published a submission.
type progress struct {
	// signedBytes are in signed rounds, and packedBytes in those or in drafts.
	signedBytes, packedBytes int64
	// The other fields are set once signedBytes is positive. Every round from firstRound
	// to lastRound must count, whether or not it has bytes of the submission.
	firstRound      round.ID
	firstReleasedAt time.Duration
	firstOffset     int
	lastRound       round.Number
}

func (s *submission) isPartlySigned() bool { return s.signedBytes > 0 && s.signedBytes < s.Length }

// getReference requires that signedBytes is positive.
func (s *submission) getReference() round.Reference {
	return round.Reference{Round: s.firstRound, Offset: s.firstOffset, Length: s.Length, Digest: s.Digest}
}

// namespace holds one customer's submissions. They are packed and acknowledged in order.
type namespace struct {
	name        string
	submissions []*submission
	// lastRound is queue.closedRoundCount as of the newest round with its data, or else as of
	// its first submission. lastRoundBytes is its part of that round.
	lastRound      round.Number
	lastRoundBytes int
}

// queue holds the submissions from their upload to their acknowledgement.
type queue struct {
	context *core.Context
	spool   Spool
	retries *retryTable
	// hasFullDurability is that of the Publisher.
	hasFullDurability func(first, last round.Number) bool
	// closedRoundCount counts the closed drafts. Unlike round numbers, it never falls.
	closedRoundCount uint64
	// namespaces holds those with submissions.
	namespaces []*namespace
	// committedRound is the newest round that a checkpoint of the current term has
	// decided, or else the term's parent.
	committedRound round.Number
	// isRepeating is set from a commit that gives up a submission's round to the next that counts one.
	isRepeating bool
	// lastCommittedAt is the time of the last commit, except those between the two.
	lastCommittedAt       time.Duration
	lastAcknowledgedRound round.Number
	lastAcknowledgedAt    time.Time
}

func newQueue(context *core.Context, source Source, opened QueueOpened) *queue {
	q := &queue{context: context, spool: opened.Spool, retries: newRetryTable(context, source, opened.Acknowledgements)}
	for _, recovered := range opened.Submissions {
		q.addSubmission(Submitted{Submission: recovered}, false, nil)
	}
	return q
}

func (q *queue) findNamespace(name string) *namespace {
	if index := slices.IndexFunc(q.namespaces, func(n *namespace) bool { return n.name == name }); index >= 0 {
		return q.namespaces[index]
	}
	return nil
}

func (q *queue) deleteEmptyNamespaces() {
	q.namespaces = slices.DeleteFunc(q.namespaces, func(n *namespace) bool { return len(n.submissions) == 0 })
}

func (q *queue) listSubmissions() (all []*submission) {
	for _, owner := range q.namespaces {
		all = append(all, owner.submissions...)
	}
	return all
}

func (q *queue) hasSignedBytes() bool {
	return slices.ContainsFunc(q.listSubmissions(), func(queued *submission) bool { return queued.signedBytes > 0 })
}

func (q *queue) appendSubmission(added *submission) {
	owner := q.findNamespace(added.Namespace)
	if owner == nil {
		owner = &namespace{name: added.Namespace, lastRound: q.closedRoundCount}
		q.namespaces = append(q.namespaces, owner)
	}
	owner.submissions = append(owner.submissions, added)
}

func (q *queue) removeBytes(sequences ...uint64) {
	startWrite(q.context, func(core.Resources) error { return q.spool.Remove(sequences) }, nil)
}

// dropSubmission gives up a submission, unless it has left the queue.
func (q *queue) dropSubmission(dropped *submission, err error) {
	owner := q.findNamespace(dropped.Namespace)
	if owner == nil || !slices.Contains(owner.submissions, dropped) {
		return
	}
	q.removeSubmission(dropped)
	q.removeBytes(dropped.Sequence)
	q.context.Notify(SubmissionDropped{Submission: dropped.Submission, Err: err})
	dropped.finishWaiters(Acknowledgement{}, err)
}

func (q *queue) removeSubmission(removed *submission) {
	owner := q.findNamespace(removed.Namespace)
	owner.submissions = slices.DeleteFunc(owner.submissions, func(queued *submission) bool { return queued == removed })
	q.deleteEmptyNamespaces()
}

// dropUnverifiable drops the submissions that a round up to lastUnread may hold, as in a
// queue that was restored from an old backup, unless a submitter still waits.
func (q *queue) dropUnverifiable(lastUnread round.Number) {
	for _, queued := range q.listSubmissions() {
		if queued.AfterRound < lastUnread && !queued.isAwaited() && queued.packedBytes == 0 {
			q.dropSubmission(queued, fmt.Errorf("it was uploaded after round %d, more than the retry window of %s ago, "+
				"and may have been published since", queued.AfterRound, RetryWindow))
		}
	}
}

// dropRevoked drops the submissions that are not packed yet, and whose tokens are all revoked.
// The table that admitted them may have been stale.
func (q *queue) dropRevoked(table *tokens.Table) {
	isValid := func(id tokens.ID) bool { return !table.IsRevoked(id) }
	for _, queued := range q.listSubmissions() {
		if queued.packedBytes == 0 && !slices.ContainsFunc(queued.tokenIDs, isValid) {
			q.dropSubmission(queued, tokens.ErrRevoked)
		}
	}
}

// restartUncounted starts the submissions again of which committed gives up a round,
// and reports whether there were any. The caller must then discard all drafts.
func (q *queue) restartUncounted(committed *checkpoint.Checkpoint) (hasRestarted bool) {
	for _, queued := range q.listSubmissions() {
		first, last := queued.firstRound.Number, min(queued.lastRound, committed.Round.Number)
		if queued.signedBytes > 0 && first <= last && !committed.CountsRange(first, last) {
			queued.progress, hasRestarted = progress{}, true
		}
	}
	return hasRestarted
}

// markReleased replaces the scheduled release time of round id, which a pause of the process may have delayed.
func (q *queue) markReleased(id round.ID) {
	for _, queued := range q.listSubmissions() {
		if queued.signedBytes > 0 && queued.firstRound == id {
			queued.firstReleasedAt = q.context.Now
		}
	}
}

// dropExpiring drops the submissions whose first round is below floor, and the unfinished ones that have
// used up the time of GetMaxRoundCount rounds. It reports whether there were any. The caller must then discard all drafts.
func (q *queue) dropExpiring(floor round.Number) (hasDropped bool) {
	maxDuration := time.Duration(GetMaxRoundCount(q.context.Config.Parameters)) * q.context.Config.Interval
	for _, queued := range q.listSubmissions() {
		isTooSlow := queued.isPartlySigned() && q.context.Now-queued.firstReleasedAt > maxDuration
		if queued.signedBytes > 0 && (queued.firstRound.Number < floor || isTooSlow) {
			hasDropped = true
			q.dropSubmission(queued, fmt.Errorf("%w: %d of %d bytes were released since round %d; submit smaller parts, or try again later",
				ErrTooSlow, queued.signedBytes, queued.Length, queued.firstRound.Number))
		}
	}
	return hasDropped
}

// recordProgress handles the commit of the rounds up to last. hasRestarted is the result of restartUncounted.
func (q *queue) recordProgress(last round.Number, hasRestarted bool) {
	hasProgress := len(q.namespaces) == 0 || slices.ContainsFunc(q.listSubmissions(), func(queued *submission) bool {
		return queued.signedBytes > 0 && queued.firstRound.Number <= last && queued.lastRound > q.committedRound
	})
	if hasProgress || !q.isRepeating {
		q.lastCommittedAt, q.isRepeating = q.context.Now, hasRestarted && !hasProgress
	}
}

// acknowledgeCommitted answers the submissions that end in the rounds of event. It follows recordProgress.
func (q *queue) acknowledgeCommitted(event core.CheckpointCommitted) {
	q.committedRound = event.Checkpoint.Round.Number
	var answers []answer
	for _, queued := range q.listSubmissions() {
		if queued.signedBytes < queued.Length || queued.lastRound > q.committedRound {
			continue
		}
		result := Acknowledgement{
			Submission: queued.Submission, Reference: queued.getReference(),
			IsDurabilityReduced: event.IsDurabilityReduced || !event.Checkpoint.Durability.IsFull(queued.firstRound.Number, queued.lastRound),
		}
		q.retries.mergeCounted(result, queued.lastRound, entryLifetime).setFirstReply(result.IsDurabilityReduced)
		q.removeSubmission(queued)
		answers = append(answers, answer{queued, result})
		q.lastAcknowledgedRound, q.lastAcknowledgedAt = max(q.lastAcknowledgedRound, queued.lastRound), q.context.Wall
	}
	q.acknowledgeSubmissions(answers)
}

// answer is the result of a queued submission.
type answer struct {
	queued *submission
	result Acknowledgement
}

// acknowledgeSubmissions records and returns the results of submissions that have left the
// queue. The chain holds their data and their keys, so a failed write stops nothing.
func (q *queue) acknowledgeSubmissions(answers []answer) {
	if len(answers) == 0 {
		return
	}
	acknowledgements := make([]Acknowledgement, len(answers))
	for index, finished := range answers {
		acknowledgements[index] = finished.result
	}
	startWrite(q.context, func(core.Resources) error { return q.spool.Record(acknowledgements) }, func() {
		sequences := make([]uint64, len(answers))
		for index, finished := range answers {
			sequences[index] = finished.queued.Sequence
			q.context.Notify(Acknowledged{Acknowledgement: finished.result})
			finished.queued.finishWaiters(finished.result, nil)
		}
		q.removeBytes(sequences...)
	})
}
