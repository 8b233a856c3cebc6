# S21: A former publisher's token kept operator rights

A model tester showed this on real processes. A standby became a member and got a new token file. The deleted token still created customers' tokens.

## Cause

Only the entries of current publishers were ever replaced.

## Fix

The active publisher revokes the entries of a node that has signed a record without a publisher key, or has left the registry. A publisher that awaits a rotated key used to sign such a record too. It now countersigns with its revoked key, which grants nothing. A secret that another publisher shares stays valid through that one's entry.

Treating a missing record or a missing announcement as a departure would revoke the token of a publisher that is merely down.

## Cost and limits

A publisher that is once started without its key file gets a new token afterwards.

A publisher does not revoke its own entry, because its successor may get the same token file. A model found by reading that a removed one could, in the 100 ms before its term ends. Five runs on real processes, four of them with a round every 30 ms, did not show it. `TestRemovedPublisherLeavesItsTokenToItsSuccessor` does.

## Test

`TestFormerPublisherLosesItsOperatorToken` fails without the fix.
