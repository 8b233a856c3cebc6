package publishing

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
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

// submission is a Submission that is not acknowledged.
type submission struct {
	Submission
	progress
	// keys holds Key, and the generated keys of the retries that have joined.
	keys []round.Hash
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
	firstRound          round.ID
	firstOffset         int
	lastRound           round.Number
	isDurabilityReduced bool
}

func (s *submission) isPartlySigned() bool { return s.signedBytes > 0 && s.signedBytes < s.Length }

type waiter struct {
	onFinished func(Acknowledgement, error)
	timer      *core.Timer
}

func (s *submission) finishWaiters(result Acknowledgement, err error) {
	for _, waiting := range s.waiters {
		waiting.timer.Stop()
		waiting.onFinished(result, err)
	}
	s.waiters = nil
}

// namespace holds one customer's submissions. They are packed and acknowledged in order.
type namespace struct {
	name        string
	submissions []*submission
	// lastRound is the newest closed round with its data, and lastRoundBytes its part of that.
	lastRound      round.Number
	lastRoundBytes int
}

// queue holds the submissions from their upload to their acknowledgement.
type queue struct {
	context *core.Context
	spool   Spool
	retries *retryTable
	// namespaces holds those with submissions.
	namespaces []*namespace
	// committedRound is the newest round that a checkpoint of the current term has
	// decided, at lastCommittedAt, or else the term's parent.
	committedRound        round.Number
	lastCommittedAt       time.Duration
	lastAcknowledgedRound round.Number
	lastAcknowledgedAt    time.Time
}

func newQueue(context *core.Context, source Source, opened QueueOpened) *queue {
	q := &queue{context: context, spool: opened.Spool, retries: newRetryTable(context, source, opened)}
	for _, recovered := range opened.Submissions {
		q.addSubmission(Submitted{Submission: recovered})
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

// addSubmission queues a submission, or joins it to the one that it repeats.
func (q *queue) addSubmission(event Submitted) {
	queued, answered, err := q.findOriginal(event.Submission)
	switch isNew := queued == nil && answered == nil; {
	case isNew && event.IsRetryOnly:
		err = ErrNotRetry
	case isNew:
		queued = q.appendSubmission(event.Submission)
	case !event.IsRetryOnly:
		q.removeBytes(event.Sequence)
	}
	onFinished := event.OnFinished
	switch {
	case err == nil && queued != nil:
		queued.keys = appendKey(queued.keys, event.Key)
		if !slices.Contains(queued.tokenIDs, event.TokenID) {
			queued.tokenIDs = append(queued.tokenIDs, event.TokenID)
		}
		q.addWaiter(queued, onFinished)
	case onFinished == nil:
	case err != nil:
		onFinished(Acknowledgement{}, err)
	default:
		if len(appendKey(answered.keys, event.Key)) > len(answered.keys) {
			q.retries.addRecord(answered.Acknowledgement, event.Key)
		}
		q.retries.flushRecords(func() { onFinished(answered.Acknowledgement, nil) })
	}
}

// findOriginal returns the queued or the answered submission that retry repeats, if any.
func (q *queue) findOriginal(retry Submission) (*submission, *retryEntry, error) {
	var sameContent *submission
	for _, queued := range cmp.Or(q.findNamespace(retry.Namespace), &namespace{}).submissions {
		if slices.Contains(queued.keys, retry.Key) {
			if queued.checkContent(retry) != nil {
				// Only a commit binds a key. A successor may have committed it with the bytes of retry.
				return queued, nil, fmt.Errorf("%w: other data with this idempotency key is queued", ErrNotCertified)
			}
			return queued, nil, nil
		}
		if queued.Digest == retry.Digest && retry.isMatchedByContent() {
			sameContent = queued
		}
	}
	if answered, err := q.retries.findOriginal(retry); answered != nil {
		return nil, answered, err
	}
	return sameContent, nil, nil
}

func (q *queue) appendSubmission(added Submission) *submission {
	owner, queued := q.findNamespace(added.Namespace), &submission{Submission: added, queuedAt: q.context.Now}
	if owner == nil {
		owner = &namespace{name: added.Namespace}
		q.namespaces = append(q.namespaces, owner)
	}
	owner.submissions = append(owner.submissions, queued)
	return queued
}

func (q *queue) removeBytes(sequences ...uint64) {
	startWrite(q.context, func(core.Resources) error { return q.spool.Remove(sequences) }, nil)
}

// addWaiter fails onFinished, which may be nil, once no round was committed for a whole timeout.
func (q *queue) addWaiter(queued *submission, onFinished func(Acknowledgement, error)) {
	if onFinished == nil {
		return
	}
	waiting, timeout := &waiter{onFinished: onFinished}, GetTimeout(q.context.Config.Interval)
	var checkProgress func()
	checkProgress = func() {
		if remaining := q.lastCommittedAt + timeout - q.context.Now; remaining > 0 {
			waiting.timer = q.context.After(remaining, checkProgress)
			return
		}
		queued.waiters = slices.DeleteFunc(queued.waiters, func(other *waiter) bool { return other == waiting })
		onFinished(Acknowledgement{}, fmt.Errorf(
			"%w: no round was committed for %s; the data stays queued, and a retry does not publish it twice",
			ErrNotCertified, timeout))
	}
	waiting.timer, queued.waiters = q.context.After(timeout, checkProgress), append(queued.waiters, waiting)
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
		if queued.AfterRound < lastUnread && len(queued.waiters) == 0 && queued.packedBytes == 0 {
			q.dropSubmission(queued, fmt.Errorf("it was uploaded after round %d, more than the retry window of %s ago, "+
				"and may have been published since", queued.AfterRound, RetryWindow))
		}
	}
}

// dropRevoked drops the submissions that are not packed yet, and whose tokens are all revoked.
// The table that admitted them may have been stale.
func (q *queue) dropRevoked(keeper *tokens.Keeper) {
	isValid := func(id tokens.ID) bool { return !keeper.IsRevoked(id) }
	for _, queued := range q.listSubmissions() {
		if queued.packedBytes == 0 && !slices.ContainsFunc(queued.tokenIDs, isValid) {
			q.dropSubmission(queued, tokens.ErrRevoked)
		}
	}
}

// answerRetries answers the queued submissions that the retry table has learned of since their upload.
func (q *queue) answerRetries() {
	var answers []answer
	for _, queued := range q.listSubmissions() {
		switch original, err := q.retries.findOriginal(queued.Submission); {
		case original == nil || queued.packedBytes > 0:
		case err != nil:
			q.dropSubmission(queued, err)
		default:
			repeated := queued.newAnswer(original.Reference, original.IsDurabilityReduced)
			repeated.result.IsRetry = true
			answers = append(answers, repeated)
		}
	}
	q.acknowledgeSubmissions(answers)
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

// markDurabilityReduced marks the submissions that depend on a round.
func (q *queue) markDurabilityReduced(number round.Number) {
	for _, queued := range q.listSubmissions() {
		if queued.firstRound.Number <= number && number <= queued.lastRound {
			queued.isDurabilityReduced = true
		}
	}
}

// acknowledgeCommitted answers the submissions that end in the rounds of event. It follows restartUncounted.
func (q *queue) acknowledgeCommitted(event core.CheckpointCommitted) {
	q.committedRound, q.lastCommittedAt = event.Checkpoint.Round.Number, q.context.Now
	var answers []answer
	for _, queued := range q.listSubmissions() {
		if queued.signedBytes < queued.Length || queued.lastRound > q.committedRound {
			continue
		}
		reference := round.Reference{
			Round: queued.firstRound, Offset: queued.firstOffset, Length: queued.Length, Digest: queued.Digest,
		}
		answers = append(answers, queued.newAnswer(reference, queued.isDurabilityReduced || event.IsDurabilityReduced))
		q.lastAcknowledgedRound, q.lastAcknowledgedAt = max(q.lastAcknowledgedRound, queued.lastRound), q.context.Wall
	}
	q.acknowledgeSubmissions(answers)
}

// answer is the result of a queued submission.
type answer struct {
	queued *submission
	result Acknowledgement
}

func (s *submission) newAnswer(reference round.Reference, isReduced bool) answer {
	return answer{s, Acknowledgement{Submission: s.Submission, Reference: reference, IsDurabilityReduced: isReduced}}
}

// acknowledgeSubmissions takes submissions out of the queue, and records and returns their
// results. The chain holds their data and their keys, so a failed write stops nothing.
func (q *queue) acknowledgeSubmissions(answers []answer) {
	if len(answers) == 0 {
		return
	}
	for _, finished := range answers {
		q.removeSubmission(finished.queued)
		q.retries.addRecord(finished.result, finished.queued.keys...)
	}
	q.retries.flushRecords(func() {
		sequences := make([]uint64, len(answers))
		for index, finished := range answers {
			sequences[index] = finished.queued.Sequence
			q.context.Notify(Acknowledged{Acknowledgement: finished.result})
			finished.queued.finishWaiters(finished.result, nil)
		}
		q.removeBytes(sequences...)
	})
}
