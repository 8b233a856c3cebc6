package publishing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// addSubmission queues a submission, joins it to the queued one with its key, or answers it from the
// retry table. Unless the table isCurrent, its entries may not count, so the submission waits for answerRetries.
// refusal, if not nil, is the answer to a submission that repeats none.
func (q *queue) addSubmission(event Submitted, isCurrent bool, refusal error) {
	added := &submission{Submission: event.Submission, tokenIDs: []tokens.ID{event.TokenID}, queuedAt: q.context.Now}
	if event.OnFinished != nil {
		added.waiters = []*waiter{q.newWaiter(event)}
	}
	if isCurrent || len(q.namespaces) == 0 {
		q.retries.deleteExpired()
	}
	queued := q.findQueued(added.Submission)
	original, err := q.retries.findOriginal(added.Submission)
	switch {
	case queued != nil && queued.Digest != added.Digest:
		// Only a commit binds a key. A successor may have committed it with the bytes of added.
		added.finishWaiters(Acknowledgement{}, fmt.Errorf("%w: other data with this idempotency key is queued", ErrNotCertified))
	case queued != nil:
		queued.joinRetry(added)
	case isCurrent && err != nil:
		added.finishWaiters(Acknowledgement{}, err)
	case isCurrent && original != nil && added.hasKey():
		added.finishWaiters(q.repeatAcknowledgement(original), nil)
	case refusal != nil || event.IsRetryOnly:
		added.finishWaiters(Acknowledgement{}, cmp.Or(refusal, ErrNotRetry))
	default:
		q.appendSubmission(added)
		return
	}
	if !event.IsRetryOnly {
		q.removeBytes(event.Sequence)
	}
}

// findQueued returns the queued submission with the key of retry, or nil.
func (q *queue) findQueued(retry Submission) *submission {
	if owner := q.findNamespace(retry.Namespace); owner != nil && retry.hasKey() {
		if index := slices.IndexFunc(owner.submissions, func(queued *submission) bool { return queued.Key == retry.Key }); index >= 0 {
			return owner.submissions[index]
		}
	}
	return nil
}

func (s *submission) joinRetry(retry *submission) {
	s.waiters = joinWaiters(s.waiters, retry.waiters)
	if !slices.Contains(s.tokenIDs, retry.TokenID) {
		s.tokenIDs = append(s.tokenIDs, retry.TokenID)
	}
}

// answerRetries answers the queued submissions that repeat an entry of the retry table.
// Unless that isCurrent, it leaves those whose submitters wait.
func (q *queue) answerRetries(isCurrent bool) {
	var answers []answer
	for _, queued := range q.listSubmissions() {
		switch original, err := q.retries.findOriginal(queued.Submission); {
		case original == nil || queued.packedBytes > 0 || !isCurrent && queued.isAwaited():
		case err != nil:
			q.dropSubmission(queued, err)
		default:
			result := q.repeatAcknowledgement(original)
			if original.IsForeign { // The Spool has no acknowledgement of original, so that of queued adds it to the usage.
				result.Submission, result.IsForeign, original.IsForeign = queued.Submission, false, false
			}
			q.removeSubmission(queued)
			answers = append(answers, answer{queued, result})
		}
	}
	q.acknowledgeSubmissions(answers)
}

// repeatAcknowledgement returns the answer to a retry of original.
func (q *queue) repeatAcknowledgement(original *retryEntry) Acknowledgement {
	result := original.Acknowledgement
	result.IsRetry = true
	if !original.hasFirstReply {
		result.IsDurabilityReduced = !q.hasFullDurability(result.Reference.Round.Number, original.lastRound)
	}
	return result
}
