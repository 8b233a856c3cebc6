# H30: A hanging disk left submissions unanswered

A model tester showed this on real processes. While the publisher's syncs blocked, a submission got no reply for 90 s, even after the failover.

## Cause

No disk operation of an upload had a timeout.

## Fix

Each has the submitters' timeout, and the final sync one more second per 5 MiB. After that the upload fails with `disk_failure`, which stalls the publisher. The file is discarded when the operation returns.

## Cost and limits

Each block of 32 KiB costs a copy and a goroutine.

## Test

`TestHangingDiskFailsTheUploadAndStallsThePublisher` fails without the fix.
