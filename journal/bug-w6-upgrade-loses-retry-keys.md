# W6: The upgrade from 0c6ec55 lost retry keys and revocations

A model tester showed this on real processes. The standby was upgraded first. What the old leader then acknowledged or revoked was only on its disk, so the new leader listed a retry twice and admitted a revoked token.

## Cause

Only the active publisher wrote its disk's keys and tokens into the chain.

## Fix

Every second, a publisher sends the others what it has and the chain lacks, in `UnwrittenRecords`. The active one writes it into the next rounds. The sender stops once it reads it from the chain, so the message needs no reply.

Accepting the retired replication messages of 0c6ec55 would close the remaining interval, but keeps a whole old protocol. It was not built.

## Cost and limits

There is one new message type, 101. Until the former leader runs the new version, no running program has those records. To avoid that interval, stop both publishers and start the former leader first.

## Review

A second model agrees with the limit, which needs an upgrade from 0c6ec55 against the order in the changelog. A new leader could wait for the former one to be upgraded, but cannot tell it from one that is destroyed, and a revocation has no expiry that could end that wait. The retired replication protocol would help only while the former leader is up.

## Test

`TestStandbySendsTheKeysAndTokensThatOnlyItsDiskHas` fails without the fix. `TestRetryIsRecognizedBeforeTheFormerLeaderIsUpgraded` is expected to fail.
