# W6: The upgrade from 0c6ec55 lost retry keys and revocations

A model tester showed this on real processes. The standby was upgraded first. What the old leader then acknowledged or revoked was only on its disk, so the new leader listed a retry twice and admitted a revoked token.

## Cause

Only the active publisher wrote its disk's keys and tokens into the chain.

## Fix

Every second, a publisher sends the others what it has and the chain lacks, in `UnwrittenRecords`. The active one writes it into the next rounds. The sender stops once it reads it from the chain, so the message needs no reply.

Accepting the retired replication messages of 0c6ec55 would close the remaining interval for keys, but keeps a whole old protocol. It was not built.

## Cost and limits

There is one new message type, 101. Until the former leader runs the new version, no running program has those records. To avoid that interval, stop both publishers and start the former leader first.

## Retries before the former leader is upgraded

The old rounds' indexes have each submission's digest. A submission with a caller's key now gets a retryable 503 if an old round has the same bytes, and no key or delivery of that entry is known. That ends when the former leader sends its records, or with the entry's 75 minutes. On real processes, such a retry got a second reference before this change. It now gets 503, and then the first reference.

## Revocations before the former leader is upgraded

0c6ec55 wrote a revocation only to its disk and to standbys of its own version, so the new leader cannot tell whether one is missing. Every other publisher now answers customers' tokens with 503 until the publisher of that release's last round reports that the chain has its revocations, or leaves the registry. The wait is stored with the table and in every record, so a publisher with an empty disk inherits it, and `status` shows it as `former_leader_awaited`. Operators' tokens keep working. The documented order, former leader first, has no wait.

A publisher of 0c6ec55 sends its whole table to each connected publisher every second, until that replies. This version now merges and stores the revocations in that `TokenList`. It ignores the valid tokens, sends no reply, and still awaits the former leader. On real processes, the former leader revoked a token after the standby's upgrade, both were killed, and the former leader was removed. The token got 200 before this change and 401 after it, and a valid one got 200. It also got 401 if the standby had taken over before the revocation.

## What remains

A revocation that the former leader confirmed while no other publisher was connected is lost with its disk, or if the operator removes it from the registry without starting it. The operator must then repeat it. It cannot be recovered: no other node has it, and 0c6ec55 confirmed it without a second copy. Revoking every inherited token at the removal was built. It refuses the revoked token, but also every valid one, which fails `TestCustomersTokensWaitForTheFormerLeader`. It does nothing for a lost disk, and was dropped.

A publisher awaits nobody if it can read neither a record nor the header of the last round of 0c6ec55. An outage cannot cause that, because a round expires only after a whole window of later ones. On real processes with a window of 40 s, the wait survived 100 s without publishers, and a restart after another 100 s of rounds. A unit test showed the two ways that remain: every node loses that header, or a whole window of rounds stays uncommitted before a further publisher is upgraded. Revoking the stored tokens in those cases was built. It also revoked the valid tokens of the former leader itself, which cannot recognize its role either, and was dropped.

## Test

`TestStandbySendsTheKeysAndTokensThatOnlyItsDiskHas`, `TestRetryIsNotPublishedAgainBeforeTheFormerLeaderIsUpgraded`, `TestWipedPublisherWaitsForTheFormerLeader`, `TestPublisherWithoutATableWaitsForTheFormerLeader` and `TestCustomersTokensWaitForTheFormerLeader` fail without the fixes. The last replaces an expected failure that required 401, which the new leader cannot know.

`TestRevocationThatTheFormerLeaderHasSentSurvivesItsRemoval` fails without the merge. `TestRevocationSurvivesTheRemovalOfTheFormerLeader` is expected to fail.

## Closed for tokens

The two histories still look alike, so [the import](../decisions/token-log.md#the-import) publishes nothing until the former leader is back or the operator has confirmed the table.
