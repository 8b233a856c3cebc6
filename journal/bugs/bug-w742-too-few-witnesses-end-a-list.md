# W742: too few witnesses confirmed the end of a list

**Found by** a model tester on real processes, in three ways. Each time no publisher was up, and `list` exited with 0 without an acknowledged entry. All are gaps in the fix of [W707](bug-w707-stale-nodes-end-a-list.md).

| Trigger | Cause | Fix |
|---|---|---|
| Exactly half of the voters answer, and one has returned from a snapshot. | Elections discount one restarted voter, and the reader did not. | It does too, and takes the one with the oldest vote. |
| Half of a round's holders were down at its acknowledgement, and only they are up now. | The reader assumed that an acknowledgement waits for most of the round's first eight holders. It waits for most custodians of any one column among 32 sources, or for a single copy with reduced durability. | The reader applies the publisher's own tally to the sources that have not answered. |
| Half of the holders have new disks. | Every reply counted. | A holder counts only if its vote is intact, and it has voted since its start. |

The last two rules apply only if voters have voted beyond the newest proof that any node supplies, for a round with data. The first version also awaited the holders of empty rounds. `TestAcknowledgedDataSurvivesTheDestructionOfThePublisherAtTheReply` then failed on busy cores, where the next round was voted on just before the kill. `TestVotesForEmptyRoundsOfTheKnownTermNeedNoHolders` shows that case.

**Tried and undone.** An acknowledgement with reduced durability can leave its proof at one member, so at first every member had to answer unless ordinary members covered all columns. `scripts/promise-check` then failed: after the loss of the publishers and full-custody nodes, the survivors could end no list, which promise 5 requires. Such an entry has the warning, so this remainder belongs to [L721](bug-l721-timeout-reduces-durability.md), and `TestAnyMemberMayHaveTheOnlyProofUnlessMembersCoverTheColumns` is expected to fail.

**Rejected.** Failing whenever such a vote exists would be shorter, but a publisher that dies between the votes and the push would then block the end of every list although all members are up. A holder could also prove by the age of its store that it has lost nothing. That would let members without a seat count, and needs a new field.

**Cost.** If the last publisher dies between the votes for a round with data and the push of their proof, lists end with `unavailable` until a publisher is back, unless enough voters among the holders answer. In a network with a sampled committee, that is the usual result of that crash, whose window is about one round trip in each interval. The entries are still delivered. With exactly half of the voters up and no publisher, a restart of one has the same effect.

**Tests.** These fail without the fix: `TestOneVoterThatMayBeASnapshotDoesNotCountTowardTheHalf`, `TestVotesWithoutAProofBlockTheEndWhileMostCustodiansOfOneColumnAreSilent` and `TestHoldersThatMayHaveLostAProofConfirmNothing`.
