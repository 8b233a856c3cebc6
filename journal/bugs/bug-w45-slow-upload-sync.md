# W45: One slow sync made a retry a second submission

A model tester showed this on real processes. An upload's fsync took 20 s. The client's retry was acknowledged first, and the abandoned upload was then published too.

## Cause

Uploads reached the queue in the order in which their syncs ended, and the queue did not know that a submitter had left.

## Fix

A namespace's uploads keep their order ([W17](bug-w17-upload-order.md)), so the retry joins the original. If the sync times out, the original is discarded ([H30](bug-h30-hanging-publisher-disk.md)). A file that survives falls under the rule of [W13](bug-w13-retry-after-disk-failure.md).

## Cost and limits

The retry waits for the slow sync or its timeout.

## Test

`TestRetryDuringASlowSyncIsPublishedOnce` fails without the fix.
