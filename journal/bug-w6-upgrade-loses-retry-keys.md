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

## Revocations before the former leader is upgraded

0c6ec55 wrote a revocation only to its disk and to standbys of its own version, so the new leader cannot tell whether one is missing. Every other publisher now answers customers' tokens with 503 until the publisher of that release's last round reports that the chain has its revocations, or leaves the registry. The wait is stored with the table and in every record, so a publisher with an empty disk inherits it, and `status` shows it as `former_leader_awaited`. Operators' tokens keep working. The documented order, former leader first, has no wait.

## What remains

If the former leader's disk is gone, or the operator removes it from the registry without starting it, so are its last revocations, and the operator must repeat them. They cannot be recovered: no other node has them, and 0c6ec55 confirmed them without a second copy. Revoking every inherited token at the removal would refuse them, but also every valid customer. That is not built.

A model reviewer found by reading that no publisher waits if the last round of 0c6ec55 has expired before the first record is written. That was not reproduced.

## Test

`TestStandbySendsTheKeysAndTokensThatOnlyItsDiskHas`, `TestRetryIsNotPublishedAgainBeforeTheFormerLeaderIsUpgraded`, `TestWipedPublisherWaitsForTheFormerLeader`, `TestPublisherWithoutATableWaitsForTheFormerLeader` and `TestCustomersTokensWaitForTheFormerLeader` fail without the fixes. The last replaces an expected failure that required 401, which the new leader cannot know.

`TestRevocationSurvivesTheRemovalOfTheFormerLeader` is expected to fail.
