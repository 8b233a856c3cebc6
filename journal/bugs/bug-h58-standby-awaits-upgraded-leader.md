# H58: a standby awaited a former leader that had committed its table

## Found

A model tester showed it on real processes. After an upgrade from 0c6ec55, the former leader committed its token table, and died before the standby started. The standby answered valid tokens with 503 until `registry remove`. It was a regression of the fix for [W6](bug-w6-upgrade-loses-retry-keys.md), and was never released.

## Cause

Only a message from the former leader ended the wait. The chain did not show it.

## Fix

The wait is now part of the chain. Each record names the awaited publisher, and a reader adopts the value of the newest one. Before the first record, it awaits the publisher of the last round of 0c6ec55. The former leader names itself until a round has the rest of its table, and a leader whose wait ends writes a record at once.

Ending the wait at any round of the former leader is simpler, but that round may be empty or hold only a part of the table.

## Cost

A record has 34 more bytes during the wait. A publisher without a table now waits too, so `former_leader_awaited` can appear in a network that has no customers.

## Test

`TestFormerLeaderIsNotAwaitedOnceItHasCommittedItsTable` fails without the fix. On real processes, the valid token got 503 before the change and 200 after it. The revoked one got 401 in both runs.
