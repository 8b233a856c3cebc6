# W22: one pruning claim expired retained rounds

A model tester found this bug.

## How it showed

After a skip of round numbers, a sole bootstrap node claimed to have pruned, and withheld the other records. New members and `fetch` called a round of 40 s `expired`.

## Cause

Both quorums shrank to the number of nodes that were known or had answered.

## Fix

Both need at least three claims, or half of a smaller signed registry.

## Cost

With fewer nodes in reach, an expired round is reported as `unavailable`.

## Test

`TestOneNodesPruningClaimExpiresNothing` and `TestOnlyKnownMemberCannotRaiseTheFloorOfALargerRegistry` failed before the fix.
