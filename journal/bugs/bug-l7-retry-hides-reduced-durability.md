# L7: A retry at a wiped publisher hid reduced durability

A model tester showed this on real processes. A reply that warned of reduced durability was lost. After a restart with an empty disk, the same key got the same reference without the warning, and the data was then lost with the publisher and the full-custody node.

## Cause

The scan of the chain guessed the flag from the directory if the seal was not stored yet. It also read only the seal of a submission's last round.

## Fix

An entry from the chain has no flag until a retry asks for it. `sealReader` then reads the seals of all its rounds, from the store or from members. An unobtainable seal counts as reduced durability, and the next retry asks again.

Reporting reduced durability whenever the store lacks the seal is simpler, but clients treat that as an error, so every wipe would fail their retries. Fetching all seals during the scan would delay every takeover. Neither was built.

## Cost and limits

Such a retry waits for a round trip per missing seal, and 5 s if no member has one.

## Review

A second model checked the conceded limit: a warning that came only from the certificate or the checkpoint is not in the seal, so a publisher without its ledger never repeated it.
Such a warning is now an `InheritedKey`. It goes to the other publishers within a second, and into the next round, which gets a row for it if it has none. A network whose seals warn anyway pays nothing.

That left the interval before either has happened, which two changes close.

- A certificate's warning is known before the round is proposed. It now travels in the proposal's [snapshot](bug-w32-unreadable-round.md#tokens), so it is stored with the votes that commit the round, even if the publisher dies before its reply.
- A proof's warning arises after the votes, but a successor distributes a proof again. Until one of its proofs has full durability, it waits for the custodians' majority also in empty rounds, and its answers from the chain warn. In nine simulated restarts with 24 to 400 members, up to an eighth of them killed, or uplinks down to 2 Mbit/s, the first proof always had it.

After a key rotation within that interval, the warnings of a snapshot still count if the key of its round has signed it. That key's thief can thereby cause a needless warning on a retry, but no more.

## What remains

A certificate's warning is still lost in that interval if the voters run 81e0f60 or have full disks. No exact fix is possible then, because no node but the wiped publisher has stored it. The bytes are safe, because their seals are full.

A successor without a snapshot that warns on every retry of the last round with rows was built. It passes the test of this case, but gives a false warning after an ordinary failover: on real processes with members of 81e0f60, a submission was acknowledged with full durability, and its retry with reduced durability. Four other tests failed, among them `TestRetryIsPublishedOnceAfterAKillAtAnyTime`. Alt-DA treats the warning as an error by default, so the change was dropped.

A successor without a snapshot that distributes the certificate of the last round with rows again, and warns by that result, was built too. It needs a further component and about 110 lines. It gave no false warning, also after a failover on real processes with members of 81e0f60, but it changed no answer either. In 16 simulations with 24 restarted members, up to 16 of them down, no retry warned with or without it, because the members could write again. They had mostly fetched the certificate themselves: 8 had it at the retry in 13 runs without the change, and 5 or 6 in the others, against 8 to 12 with it. A retry took 0.6 to 1.6 s instead of 0.1 s. Members that still cannot write also lack the successor's proof, which warns already. The change was dropped.

## Test

`TestRetryAtAWipedPublisherHasTheDurabilityOfItsSeal` and `TestRetryWithoutAnObtainableSealReportsReducedDurability` fail without the fix. `TestRetryAtAWipedPublisherRepeatsAWarningThatNoSealHas` covers the inherited key, and `TestCertificateWarningSurvivesAWipeBeforeTheReply` and `TestWarningSurvivesAWipeBeforeTheNextRound` the next two changes. `TestSnapshotOfARevokedKeyRestoresWarningsButNoTokens` covers the rotation.

`TestWarningSurvivesAWipeBeforeTheNextRound` used to expect a warning although the members had returned and stored the successor's proof. It now keeps them from storing that too, and also requires that the warning ends.

`TestCertificateWarningSurvivesAWipeWithoutSnapshots` is expected to fail.

## Closed

[Only a key identifies a retry](../decisions/retry-keys.md) now, and the checkpoint lists the rounds with full durability. That replaces the mechanisms above.
