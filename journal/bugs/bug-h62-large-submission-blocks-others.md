# H62: a large submission blocked all others after a lost round returned

## Found

A model reviewer named it as a lead, and a model showed it on real processes. A submission of about 150 rounds was queued when a lost record returned. Another customer got 503 for all 118 requests of the next minute. It was a regression of the fix for [H60](bug-h60-load-postpones-returned-round.md), and was never released.

## Cause

The chain was read again only with an empty queue, and new submissions were refused until then.

## Fix

The scan starts at once, and the refusal is deleted. Three rules make that safe with a queue:

- The drafts are discarded first. A draft with data would otherwise take a retry that arrives during the scan, and publish it twice.
- A commit during the scan still acknowledges the submissions that were already released, and carries a snapshot.
- The guard against equal bytes drops no packed submission afterwards.

Merging only the returned round would need no scan, and was not built. If two records return together, the first one's tokens would be revoked because the second is still unread.

## Cost

The queue pauses during the scan. If another round stays lost, that can take two minutes. Submitters wait that long if a submission is partly released, and otherwise get a retryable error.

## Test

`TestReturnedRecordIsReadDuringALargeSubmission` fails without the fix. `TestScanForAReturnedRecordPublishesEachSubmissionOnce` fails without either of the first two rules, and `TestScanForAReturnedRecordKeepsAReleasedSubmission` without the third. `TestSubmissionThatIsCommittedDuringAScanHasASnapshot` fails without the snapshot.
