# P22: `publish` did not fail over on a full disk

A model tester found this bug.

## How it showed

With two URLs, the command exited with 1 three seconds before the standby took over.

## Cause

A full disk makes the publisher give way, but it answered `queue_full`, which clients do not retry.

## Fix

It answers `disk_failure`, also if the free space is too small for one round. Retrying every `queue_full` was rejected, because a busy publisher would then receive each upload many times.

## Cost

None.

## Test

`TestFullDiskIsAFailureThatClientsRetryAtTheStandby` fails without the fix.
