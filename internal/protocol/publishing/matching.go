package publishing

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// addSubmission queues a submission, joins it to the queued one that it repeats, or answers it from the
// retry table. Unless the table isCurrent, its entries may not count, so a submitter waits for answerRetries.
// refusal, if not nil, is the answer to a submission that repeats none.
func (q *queue) addSubmission(event Submitted, isCurrent bool, refusal error) {
	added := &submission{
		Submission: event.Submission, keys: appendKey(nil, event.Key), tokenIDs: []tokens.ID{event.TokenID}, queuedAt: q.context.Now,
	}
	if event.OnFinished != nil {
		added.waiters = []*waiter{q.newWaiter(event)}
	}
	if isCurrent || len(q.namespaces) == 0 {
		q.retries.deleteExpired()
	}
	switch queued, answered, err := q.findOriginal(added, isCurrent); {
	case err != nil:
		added.finishWaiters(Acknowledgement{}, err)
	case queued != nil:
		queued.joinRetry(added)
	case answered != nil:
		q.answerUpload(added, answered)
	case refusal != nil || event.IsRetryOnly:
		added.finishWaiters(Acknowledgement{}, cmp.Or(refusal, ErrNotRetry))
	case event.WasHeld && q.retries.mayHaveRetryOf(event.Submission):
		added.finishWaiters(Acknowledgement{}, fmt.Errorf(
			"%w: the same bytes were acknowledged while this request waited; repeat it to publish them again", ErrNotCertified))
	default:
		q.appendSubmission(added)
		return
	}
	if !event.IsRetryOnly {
		q.removeBytes(event.Sequence)
	}
}

// findOriginal returns the queued or the answered submission that retry repeats, if any.
// A submitter that seems to wait may have got an error on a dead connection, so equal bytes repeat
// its submission too, unless it has a key of its own. One that nobody awaits is preferred.
func (q *queue) findOriginal(retry *submission, isCurrent bool) (*submission, *retryEntry, error) {
	var unawaited, awaited *submission
	isAwaited := retry.isAwaited()
	for _, queued := range cmp.Or(q.findNamespace(retry.Namespace), &namespace{}).submissions {
		if slices.Contains(queued.keys, retry.Key) {
			if queued.checkContent(retry.Submission) != nil {
				// Only a commit binds a key. A successor may have committed it with the bytes of retry.
				return queued, nil, fmt.Errorf("%w: other data with this idempotency key is queued", ErrNotCertified)
			}
			return queued, nil, nil
		}
		switch {
		case queued.Digest != retry.Digest || !retry.isMatchedByContent():
		case !isAwaited || !queued.isAwaited():
			unawaited = cmp.Or(unawaited, queued)
		case !queued.isAwaitedWithOwnKey():
			awaited = cmp.Or(awaited, queued)
		}
	}
	if answered, err := q.retries.findOriginal(retry); answered != nil && (isCurrent || !isAwaited) {
		return nil, answered, err
	}
	return cmp.Or(unawaited, awaited), nil, nil
}

func (s *submission) joinRetry(retry *submission) {
	if retry.isAwaited() && !slices.Contains(s.keys, retry.Key) {
		if retry.precedesWaiterOf(s) {
			retry.releaseResubmitters()
			return
		}
		s.releaseResubmitters()
	}
	retry.dropUnawaitedKeys()
	s.keys, s.waiters = appendKey(s.keys, retry.Key), joinWaiters(s.waiters, retry.waiters)
	if !slices.Contains(s.tokenIDs, retry.TokenID) {
		s.tokenIDs = append(s.tokenIDs, retry.TokenID)
	}
}

// dropUnawaitedKeys keeps a retry without a submitter from binding its keys to the original. It may
// have been a separate submission of the same bytes, which its submitter can then still repeat.
func (s *submission) dropUnawaitedKeys() {
	if !s.isAwaited() {
		s.Key, s.keys = round.Hash{}, nil
	}
}

// bindRetry reserves original for the submitters of retry, and reports whether it got a new key.
func (q *queue) bindRetry(retry *submission, original *retryEntry) (hasNewKey bool) {
	retry.dropUnawaitedKeys()
	original.addRecipients(retry)
	return q.retries.addKeys(original, retry.keys...)
}

// answerUpload answers a retry that was never queued.
func (q *queue) answerUpload(retry *submission, original *retryEntry) {
	if !retry.isAwaited() {
		retry.finishWaiters(Acknowledgement{}, ErrNotCertified)
		return
	}
	if q.bindRetry(retry, original) {
		q.retries.addRecord(original.Acknowledgement, retry.Key)
	}
	q.seals.checkDurability(original, func() {
		q.retries.flushRecords(func() { retry.finishWaiters(original.Acknowledgement, nil) })
	})
}

// answerRetries answers the queued submissions that repeat an entry of the retry table.
// Unless that isCurrent, it leaves those whose submitters wait.
func (q *queue) answerRetries(isCurrent bool) {
	var answers []answer
	for _, queued := range q.listSubmissions() {
		switch original, err := q.retries.findOriginal(queued); {
		case original == nil || queued.packedBytes > 0 || !isCurrent && queued.isAwaited():
		case err != nil:
			q.dropSubmission(queued, err)
		default:
			q.removeSubmission(queued)
			q.bindRetry(queued, original)
			if queued.isAwaited() && original.UncheckedRound != (round.ID{}) {
				q.seals.checkDurability(original, func() { q.acknowledgeSubmissions([]answer{queued.repeatAnswer(original)}) })
			} else {
				answers = append(answers, queued.repeatAnswer(original))
			}
		}
	}
	q.acknowledgeSubmissions(answers)
}

// repeatAnswer gives s a record of its own, and so adds it to the usage, only if the Spool has none of original.
func (s *submission) repeatAnswer(original *retryEntry) answer {
	if !original.IsForeign {
		return answer{s, original.Acknowledgement}
	}
	return answer{s, Acknowledgement{
		Submission: s.Submission, Reference: original.Reference, IsRetry: true,
		IsDurabilityReduced: original.IsDurabilityReduced, HasUnsealedWarning: original.HasUnsealedWarning, UncheckedRound: original.UncheckedRound,
	}}
}
