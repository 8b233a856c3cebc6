# H83: the idempotency keys of 0.3.0 stay on the publishers' disks

## Trigger

Release 0.3.0 acknowledged a submission less than an hour before the upgrade. Its retry reaches a publisher without the key: one that was wiped, or a standby that was down at the acknowledgement. It gets 503 until the entry expires, up to 75 minutes after the upgrade. Two model testers showed it on real processes. 0.5.0 answers with the first reference.

Nothing is published twice within the hour, and the reply names the remedy.

## Cause

0.5.0 wrote such keys into later rounds and sent them between publishers. Both mechanisms were deleted with the matching by content.

## Why it is open

The token import makes the former leader lead first, so the case needs a second fault within the hour. Two fixes were considered, and neither was built.

- An exchange between publishers misses a restarted standby whose leader has died, and the loss of all their disks.
- Writing `InheritedKey` again closes it, since the reader still exists. It needs rounds with rows on an idle network, and room in each round's record. The deleted writer had about 170 lines.

## Test

`TestQueueAndRetryRecordsOfFormatVersion2` has the expected failure.

Closed by [key runs](../decisions/key-runs.md): a leader repeats every key that only its disk has in its next rounds, on an idle network too. `TestKeysOfRelease030ReachEveryPublisherOnAnIdleNetwork` and `TestQueueAndRetryRecordsOfFormatVersion2` cover it. A retry still gets 503 while no disk with the key has led a committed round.
