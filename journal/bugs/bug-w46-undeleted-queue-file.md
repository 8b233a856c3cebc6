# W46: An undeleted queue file was published again

A model tester showed this on real processes. The file of a retry that joined a queued submission could not be deleted. The next start published it.

## Cause

`Remove` forgot the file whether or not it was deleted.

## Fix

The ledger keeps the names of such files, writes them into each of its lines, and repeats their deletion with every later one.

The rule of [W13](bug-w13-retry-after-disk-failure.md) alone is not enough, because the original's key can expire before the retry's file is too old.

## Test

`TestUndeletedQueueFileIsNotPublishedAgain` fails without the fix.
