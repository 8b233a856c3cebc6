# W6: The upgrade from 0c6ec55 lost retry keys and revocations

A model tester showed this on real processes. The standby was upgraded first. What the old leader then acknowledged or revoked was only on its disk, so the new leader listed a retry twice and admitted a revoked token.

## Cause

Only the active publisher wrote its disk's keys and tokens into the chain.

## Fix

Every second, a publisher sends the others what it has and the chain lacks, in `UnwrittenRecords`. The active one writes it into the next rounds. The sender stops once it reads it from the chain, so the message needs no reply.

Accepting the retired replication messages of 0c6ec55 would close the remaining interval, but keeps a whole old protocol. It was not built.

## Cost and limits

There is one new message type, 101. Until the former leader runs the new version, no running program has those records. To avoid that interval, stop both publishers and start the former leader first.

## Retries before the former leader is upgraded

The old rounds' indexes have each submission's digest. A submission with a caller's key now gets a retryable 503 if an old round has the same bytes, and no key or delivery of that entry is known. That ends when the former leader sends its records, or with the entry's 75 minutes. On real processes, such a retry got a second reference before this change. It now gets 503, and then the first reference.

## What remains

Until the former leader is upgraded, the new one admits a token that was revoked after its own upgrade. That needs an order that the changelog advises against.

0c6ec55 wrote a revocation only to its disk and to standbys of its own version. Take two runs in which it is stopped after the standby's upgrade, and has revoked a token in one. The standby has the same inputs in both. So it admits the revoked token, or refuses every valid one until the former leader returns, which is never if that machine is destroyed. A revocation has no expiry that could end the wait, and no change to this release can make 0c6ec55 wait before it confirms.

**Left to try.** A second model found that the wait can end. The new leader could answer earlier tokens with 503 until the former one has sent its records or has left the registry, as in [W34](bug-w34-first-checkpoint-omits-round.md). That is not built.

## Test

`TestStandbySendsTheKeysAndTokensThatOnlyItsDiskHas` and `TestRetryIsNotPublishedAgainBeforeTheFormerLeaderIsUpgraded` fail without the fixes. `TestRevocationIsKnownBeforeTheFormerLeaderIsUpgraded` is expected to fail.
