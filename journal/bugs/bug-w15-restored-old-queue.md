# W15: A queue that was restored after 75 minutes was published again

A model tester showed this on real processes. On a quiet network, the files of an old backup were listed a second time.

## Cause

The scan went back to the newest index to find the token table, but ignored that round's submissions as too old. Queue files were then compared with the oldest scanned round.

## Fix

They are compared with the newest round whose submissions were not applied.

## Test

`TestOldQueueIsNotPublishedAgainOnAQuietNetwork` fails without the fix.
