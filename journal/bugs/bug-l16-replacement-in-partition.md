# L16: a committee replacement or a low base superseded acknowledged rounds

**Found by** a model that listed the documented limits. `--replace-committee` on the small side of a partition superseded what the other side had acknowledged, behind one prompt that `--yes` skips. A low `--base-round` did so without any prompt.

**Cause.** The command took silent voters for lost ones.

**Fix.** The command polls the acting committee, which need not be the registry's. It proceeds if half of those voters answer with intact disks, before and during the suspension, because they intersect every quorum. Otherwise it refuses, even with `--yes`, until the operator names each silent voter as lost. It refuses a name that answers. `--base-round` names the committed rounds that it gives up, and asks.

**Limit.** A dead voter cannot be told from one beyond a partition. An operator who names living voters as lost still supersedes the rounds that only they know. Refusing that too would leave a network that has really lost its majority stopped for good.

**Review.** A second model agrees. The small side receives the same messages whether the others are dead or cut off, so any rule either refuses both or accepts both. The review found one way to lose rounds after a correct replacement, which is [L23](bug-l23-election-without-incumbent.md).

**Attempts.** A third model built the refusal: it deleted `|| slices.Contains(lost, id)` in `checkSilentVoters`. `TestReplacementOfALostCommittee` then fails, because a network with four dead voters of seven can never publish again.
It rejected a repair after the partition on paper. Once both sides have listed an entry after the base, readers have seen two orders, and keeping either side retracts the other's. The rounds of both stay fetchable by reference unless the publisher key was rotated too.

**Cost.** The procedure for a lost majority needs the lost members' node IDs. The refusal prints those of all silent members.

A further model checked these arguments, and found that they hold.

**Tests.** `TestReplacementOfALostCommittee` now expects a refusal despite `--yes`, and then names the lost members. `TestNetworkWithoutARoundRotatesItsKey` names its silent seats. `TestBaseBelowCommittedRoundsNeedsConfirmationAndResumesPublishing` fails without the fix. `TestReplacementBeyondAPartitionKeepsTheRoundsOfTheOtherSide` is expected to fail.

**Since [reserved versions](../decisions/reserved-versions.md),** the names are still required, and the prompt also names the token changes, updates and registry changes that the other side may have confirmed.

## The report after the partition

**Found by** a model that reproduced the case on real processes, and saw that no node reported the superseded rounds.

**Fix.** `SupersessionMonitor` compares a node's own proof with each later base and launch, and reports the critical problem `rounds_superseded` with the round numbers. A base that the operator has chosen is not reported. A launch is reported only once the chain has continued without those rounds, because an election with the absent voters keeps them. A node whose token log has revocations beyond the base sends them to the publishers unasked, because the replacement has removed it. The replacement also refuses while a publisher is silent and not named; see [L705](bug-l705-rotation-after-a-restore.md).

**Open.** An operator who names every living voter and publisher of the other side as lost still takes their entries out of the lists. The report is not stored, so it ends at the first restart after the node has a proof of the new chain.

**Cost.** One more read of the stored proof at the start, in a network with a base.

**Tests.** `TestRevocationThatABaseHasGivenUpIsMergedFromARemovedNode`, `TestNodeReportsCommittedRoundsThatABaseSupersedes` and `TestReturningNodeReportsCommittedRoundsOnlyIfTheLaunchHasSupersededThem`.

## The data of removed nodes

**How it showed.** If the living leader was named as lost too, `fetch` of its acknowledged entry failed in about half of the runs.

**Cause.** Only removed nodes stored the round, and neither readers nor backfill ask a node without a record. It stayed readable only if a member had learned its header before those nodes learned of their removal.

**Fix.** A node without a record offers each settled round after the last replacement's base to the publishers and full-custody nodes. They download the columns that they lack, verify them against the header, and serve them by hash until the number expires.

A first version offered only what the node's proof covered. Of 24 members, only those with 58 columns had that proof, which is too few to rebuild.

**Cost.** Two messages. After a replacement, up to 8 nodes download each superseded round. The copy needs a running publisher or full-custody node, and the removed nodes must be up once. Their certificates are not copied.

**Test.** `TestRoundsOfRemovedNodesStayFetchableAfterAReplacement` fails without the offers. On real processes with the leader named, `fetch` succeeded in 3 of 3 runs; one run without the fix succeeded too, so those runs prove little.

A model's review agreed with the argument, and left three things to try: publishing the superseded entries again on the new chain, copying their certificates, and storing the report.
