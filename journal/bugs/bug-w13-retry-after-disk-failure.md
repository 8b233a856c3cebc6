# W13: A retry after `disk_failure` was published twice

A model tester showed this on real processes. Reading and deleting a queue file failed briefly. The retry was acknowledged, and the next start published the old file too.

## Cause

A delivered acknowledgement no longer matched by content, and nothing recorded that the file had been dropped.

## Fix

An upload without a submitter is obsolete if the same bytes were delivered at or after the round that its file names. This also covers a restored queue. Failed deletions are recorded as well (see [W46](bug-w46-undeleted-queue-file.md)).

## Cost and limits

An unacknowledged file is dropped if equal bytes were delivered within the same round before it. Its submitter got an error, and the retry publishes it.

## Test

`TestUndeletedQueueFileIsNotPublishedAgain` fails without the fix.
