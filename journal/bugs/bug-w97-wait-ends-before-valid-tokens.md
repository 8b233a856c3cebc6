# W97: valid tokens got 401 when the former leader returned

## Found

A model tester showed it on real processes, with 600 tokens of 0c6ec55 and a wiped new leader. Valid tokens got 401 for some seconds.

## Cause

The wait of [W6](bug-w6-upgrade-loses-retry-keys.md) ended once the chain had the former leader's revocations, while its valid tokens were still arriving at 128 a second.

## Fix

A publisher ends the wait only once the chain has all its entries.

## Test

`TestStandbyEndsNoWaitWhileItSendsValidTokens` fails without the fix.
