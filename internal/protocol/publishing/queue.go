package publishing

import (
	"fmt"
	"iter"
	"slices"
	"sort"
	"time"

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

// maxRestartCount terms may end within one entry. An entry that outlasts every term would otherwise block its namespace.
const maxRestartCount = 8

// GetTimeout returns how long a request waits while the publisher makes no progress.
func GetTimeout(interval time.Duration) time.Duration {
	return max(minTimeout, timeoutIntervalCount*interval)
}

// GetMaxRoundCount returns how many rounds a submission may span. It leaves a quarter of
// the retention window in which all of it can be read.
func GetMaxRoundCount(parameters round.Parameters) uint64 {
	return parameters.RetentionRounds - parameters.RetentionRounds/4
}

// namespace holds one customer's submissions, at least one. They are packed, signed and counted in order.
type namespace struct {
	name        string
	submissions []*submission
	// lastRound is queue.closedRoundCount as of the newest round with its data, or else as of
	// its first submission. lastRoundBytes is its part of that round.
	lastRound      round.Number
	lastRoundBytes int
}

// listUnpacked returns the submissions that are not wholly packed.
func (n *namespace) listUnpacked() []*submission {
	return n.submissions[sort.Search(len(n.submissions), func(index int) bool {
		return n.submissions[index].packedBytes < n.submissions[index].Length
	}):]
}

// listUndecided returns the submissions with isUndecided.
func (n *namespace) listUndecided() []*submission {
	return n.submissions[:sort.Search(len(n.submissions), func(index int) bool { return !n.submissions[index].isUndecided() })]
}

// queue holds the submissions from their upload to their acknowledgement. Nothing that
// runs for each upload may take time in proportion to their number.
type queue struct {
	context *core.Context
	spool   Spool
	retries *retryTable
	// hasFullDurability is that of the Publisher.
	hasFullDurability func(first, last round.Number) bool
	// closedRoundCount counts the closed drafts. Unlike round numbers, it never falls.
	closedRoundCount uint64
	// namespaces holds those with submissions. submissionCount and queuedBytes are their sums.
	namespaces      []*namespace
	byName          map[string]*namespace
	submissionCount int
	queuedBytes     int64
	// renewing holds the batches that count, and have left their namespace, but await renewals.
	renewing []answer
	// byKey holds the submissions of namespaces and renewing, by the ID of their first run.
	byKey map[shortHash]*submission
	// undecidedDrops has the last round of each dropped submission with entries that may still count, by the same ID.
	undecidedDrops map[shortHash]round.Number
	// checkedTokens is nil, or a table that revokes no submission which is not packed.
	checkedTokens *tokens.Table
	// unremoved holds the sequences that await Spool.Remove, which runs once at a time.
	unremoved  []uint64
	isRemoving bool
	// committedRound is the newest round that a checkpoint of the current term has
	// decided, or else the term's parent.
	committedRound round.Number
	// isRepeating is set from a commit that gives up a submission's round to the next that counts one.
	isRepeating bool
	// lastCommittedAt is the time of the last commit of a round, except those between the two.
	lastCommittedAt       time.Duration
	lastAcknowledgedRound round.Number
	lastAcknowledgedAt    time.Time
}

func newQueue(context *core.Context, source Source, opened QueueOpened) *queue {
	q := &queue{
		context: context, spool: opened.Spool, retries: newRetryTable(context, source, opened),
		byName: map[string]*namespace{}, byKey: map[shortHash]*submission{}, undecidedDrops: map[shortHash]round.Number{},
	}
	for _, recovered := range opened.Submissions {
		added := newSubmission(Submitted{Submission: recovered}, context.Now)
		added.isRecovered = true
		q.addSubmission(added, nil)
	}
	return q
}

// listSubmissions returns those of all namespaces, which must not change meanwhile.
func (q *queue) listSubmissions() iter.Seq[*submission] {
	return func(yield func(*submission) bool) {
		for _, owner := range q.namespaces {
			for _, queued := range owner.submissions {
				if !yield(queued) {
					return
				}
			}
		}
	}
}

func (q *queue) hasUndecidedBytes() bool {
	return slices.ContainsFunc(q.namespaces, func(owner *namespace) bool { return owner.submissions[0].isUndecided() })
}

func (q *queue) appendSubmission(added *submission) {
	owner := q.byName[added.Namespace]
	if owner == nil {
		owner = &namespace{name: added.Namespace, lastRound: q.closedRoundCount}
		q.namespaces, q.byName[owner.name] = append(q.namespaces, owner), owner
	}
	owner.submissions, q.byKey[added.getRunID(0)] = append(owner.submissions, added), added
	q.submissionCount, q.queuedBytes = q.submissionCount+1, q.queuedBytes+added.Length
}

// removeSubmissions takes the selected submissions out of their namespaces, and returns them in order.
func (q *queue) removeSubmissions(isSelected func(*submission) bool) (removed []*submission) {
	q.namespaces = slices.DeleteFunc(q.namespaces, func(owner *namespace) bool {
		owner.submissions = slices.DeleteFunc(owner.submissions, func(queued *submission) bool {
			if !isSelected(queued) {
				return false
			}
			removed, q.submissionCount, q.queuedBytes = append(removed, queued), q.submissionCount-1, q.queuedBytes-queued.Length
			delete(q.byKey, queued.getRunID(0))
			return true
		})
		if len(owner.submissions) == 0 {
			delete(q.byName, owner.name)
		}
		return len(owner.submissions) == 0
	})
	return removed
}

// removeBytes takes submissions out of the Spool.
func (q *queue) removeBytes(finished ...*submission) {
	for _, removed := range finished {
		if removed.hasBytes {
			q.unremoved = append(q.unremoved, removed.Sequence)
		}
	}
	if sequences := q.unremoved; len(sequences) > 0 && !q.isRemoving {
		q.unremoved, q.isRemoving = nil, true
		startWrite(q.context, func(core.Resources) error { return q.spool.Remove(sequences) }, func() {
			q.isRemoving = false
			q.removeBytes()
		})
	}
}

// dropSubmissions gives up each submission for which check returns an error, and reports whether there were any.
func (q *queue) dropSubmissions(check func(*submission) error) bool {
	var causes []error
	dropped := q.removeSubmissions(func(queued *submission) bool {
		err := check(queued)
		if err != nil {
			causes = append(causes, err)
		}
		return err != nil
	})
	q.removeBytes(dropped...)
	for index, queued := range dropped {
		if len(queued.runs) > queued.countedRunCount {
			q.undecidedDrops[queued.getRunID(0)] = queued.runs[len(queued.runs)-1].lastRound
		}
		q.context.Notify(SubmissionDropped{Submission: queued.Submission, Err: causes[index]})
		queued.finishWaiters(Acknowledgement{}, causes[index])
	}
	return len(dropped) > 0
}

// dropUnverifiable drops the submissions that a round up to lastUnread may hold, as in a
// queue that was restored from an old backup, unless a submitter still waits.
func (q *queue) dropUnverifiable(lastUnread round.Number) {
	q.dropSubmissions(func(queued *submission) error {
		if queued.AfterRound >= lastUnread || queued.isAwaited() || queued.packedBytes > 0 {
			return nil
		}
		return fmt.Errorf("it was uploaded after round %d, more than the retry window of %s ago, "+
			"and may have been published since", queued.AfterRound, RetryWindow)
	})
}

// dropRevoked drops the submissions that are not packed yet, and whose tokens are all revoked.
// The table that admitted them may have been stale.
func (q *queue) dropRevoked(table *tokens.Table) {
	if table == q.checkedTokens {
		return
	}
	q.checkedTokens = table
	isValid := func(id tokens.ID) bool { return !table.IsRevoked(id) }
	q.dropSubmissions(func(queued *submission) error {
		if queued.packedBytes > 0 || slices.ContainsFunc(queued.tokenIDs, isValid) {
			return nil
		}
		return tokens.ErrRevoked
	})
}

// dropExpiring drops the submissions whose first round is below floor, and the unfinished ones that have
// used up the time of GetMaxRoundCount rounds in all terms, or maxRestartCount. It reports whether there were any. The caller must then discard all drafts.
func (q *queue) dropExpiring(floor round.Number) bool {
	maxDuration := time.Duration(GetMaxRoundCount(q.context.Config.Parameters)) * q.context.Config.Interval
	return q.dropSubmissions(func(queued *submission) error {
		first := queued.getRunStart(0).Number
		isTooSlow := queued.signedBytes < queued.Length && queued.earlierDuration+q.context.Now-queued.firstReleasedAt > maxDuration
		if queued.restartCount >= maxRestartCount && queued.signedBytes < queued.Length && queued.countedBytes <= queued.restartedBytes {
			return fmt.Errorf("%w: %d changes of the committee or the publisher have each restarted it; submit smaller parts, or try again later", ErrTooSlow, queued.restartCount)
		}
		if queued.signedBytes == 0 || first >= floor && !isTooSlow {
			return nil
		}
		return fmt.Errorf("%w: %d of %d bytes were released since round %d; submit smaller parts, or try again later",
			ErrTooSlow, queued.signedBytes, queued.Length, first)
	})
}

// markReleased replaces the scheduled release time of round id, which a pause of the process may have delayed.
func (q *queue) markReleased(id round.ID) {
	for _, owner := range q.namespaces {
		for _, queued := range owner.listUndecided() {
			if queued.getRunStart(0) == id {
				queued.firstReleasedAt = q.context.Now
			}
		}
	}
}

// endTerm forgets all progress. The next term's chain says what counts.
func (q *queue) endTerm() {
	for queued := range q.listSubmissions() {
		queued.recordEndOfTerm(q.context.Now)
		queued.progress, queued.hasOutlivedTerm = progress{}, true
	}
	for _, waiting := range q.renewing {
		delete(q.byKey, waiting.queued.getRunID(0))
		q.removeBytes(waiting.queued)
		waiting.queued.finishWaiters(Acknowledgement{}, fmt.Errorf("%w: the term has ended", ErrNotCertified))
	}
	q.renewing, q.checkedTokens = nil, nil
	clear(q.undecidedDrops)
}
