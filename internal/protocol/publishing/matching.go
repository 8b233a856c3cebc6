package publishing

import (
	"cmp"
	"fmt"
	"slices"
)

// addSubmission queues a submission, joins it to the queued one with its key, or answers it from the retry table.
// checkLosses may refuse one that has new entries. It is nil unless the table is current, and
// the table's rounds may then not count, so the submission waits for answerRetries.
func (q *queue) addSubmission(added *submission, checkLosses func(*submission) error) {
	if len(q.namespaces) == 0 {
		q.retries.deleteExpired()
	}
	var queued *submission
	var refusal error
	if added.hasKey() {
		queued = q.byKey[added.getRunID(0)]
	}
	if queued == nil && checkLosses != nil {
		if added.hasKey() {
			_, refusal = q.applyCountedRuns(added)
		}
		if refusal == nil && !added.isCounted() {
			refusal = checkLosses(added)
		}
	}
	if len(q.undecidedDrops) > 0 && q.undecidedDrops[added.getRunID(0)] > 0 {
		refusal = fmt.Errorf("%w: a failed request with this idempotency key has entries in undecided rounds", ErrNotCertified)
	}
	switch {
	case queued != nil && queued.fingerprint != added.fingerprint:
		// Only a commit binds a key. A successor may have committed it with the bytes of added.
		added.finishWaiters(Acknowledgement{}, fmt.Errorf("%w: other data with this idempotency key is queued", ErrNotCertified))
	case queued != nil:
		queued.joinRetry(added)
	case added.isCounted():
		if q.awaitRenewals(answer{queued: added, isRetry: true}) {
			return
		}
		added.finishWaiters(added.getAcknowledgement(true), nil)
	case refusal != nil || !added.hasBytes:
		added.finishWaiters(Acknowledgement{}, cmp.Or(refusal, ErrNotRetry))
	default:
		q.appendSubmission(added)
		return
	}
	q.removeBytes(added)
}

func (s *submission) joinRetry(retry *submission) {
	s.waiters = joinWaiters(s.waiters, retry.waiters)
	if !slices.Contains(s.tokenIDs, retry.TokenID) {
		s.tokenIDs = append(s.tokenIDs, retry.TokenID)
	}
}

// applyCountedRuns raises the progress of a submission with isIdle to the entries that the retry table has.
// isOwn is set if this publisher has committed the last of them.
func (q *queue) applyCountedRuns(retry *submission) (isOwn bool, _ error) {
	runs, err := q.retries.findRuns(retry)
	if len(runs) <= retry.countedRunCount {
		return false, err
	}
	retry.progress = progress{firstReleasedAt: q.context.Now}
	for _, found := range runs {
		retry.runs = append(retry.runs, found.locatedRun)
		retry.countNextRun(q.isDurabilityReduced(found))
	}
	retry.restartUndecided()
	last := runs[len(runs)-1]
	_, hasLegacyReply := q.retries.legacy.findFirstReply(last.getStart())
	return last.holder.hasFirstReply || hasLegacyReply, nil
}

// isDurabilityReduced repeats the warning of the first reply for found. Without that reply, the checkpoint has the durability.
func (q *queue) isDurabilityReduced(found foundRun) bool {
	if isReduced, isFound := q.retries.legacy.findFirstReply(found.getStart()); isFound {
		return isReduced
	}
	holder := found.holder
	if holder.hasFirstReply && (holder.isDurabilityReduced || found.firstRound == holder.id) {
		return holder.isDurabilityReduced
	}
	return !q.hasFullDurability(found.firstRound.Number, found.lastRound)
}

// answerRetries answers the queued submissions that the retry table has, and skips the first entries of a
// batch that it has in part. Unless the table isCurrent, it changes only complete ones whose submitters have left.
func (q *queue) answerRetries(isCurrent bool) {
	var answers []answer
	q.dropSubmissions(func(queued *submission) error {
		if !queued.isIdle() || !isCurrent && queued.isAwaited() {
			return nil
		}
		before := queued.progress
		isOwn, err := q.applyCountedRuns(queued)
		if queued.isCounted() {
			// Unless this Spool has recorded the commit, the usage lacks an upload whose term has ended.
			answers = append(answers, answer{queued, true, !isOwn && (queued.isRecovered || queued.hasOutlivedTerm)})
		} else if !isCurrent {
			queued.progress = before
		}
		return err
	})
	q.removeSubmissions((*submission).isCounted)
	q.acknowledgeSubmissions(answers, nil)
}
