# W47: A stale proof turned a new submission into a retry

A model tester showed this on real processes. After failed checkpoint writes and a restart, new bytes that equalled an acknowledged submission got its reference.

## Cause

The first scan, up to the stale proof, deleted the ledger's later entries. The chain then restored them without their deliveries.

## Fix

Entries that the chain lacks are deleted only at a checkpoint of the publisher's own term ([L9](bug-l9-retry-after-base-round.md)).

## Test

`TestStaleProofDoesNotEraseADelivery` fails without the fix.
