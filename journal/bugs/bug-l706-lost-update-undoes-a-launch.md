# L706: a lost update that returned undid a launch

**Found by** a model that reproduced the documented limits on real processes. An update was signed by a clock that was 55 s ahead, and was lost in a restore. After the launch the standby returned with it, all nodes switched to it, and an entry that was acknowledged after the launch left `list`.

**Cause.** Versions are times, nodes follow the highest version, and [L50](bug-l50-wrong-clock-undoes-launch.md) tolerated a minute of clock error.

**Fix.** There are two parts.

- `chooseVersion` dates an ordinary update by the earlier of the machine's clock and the nodes' median. A recovery takes the later one, and waits until both have passed it. So the order is right while either is.
- If all clocks were wrong, `IsSupersededBy` still discards no launch or replacement for a branch without a later one. The returning node reports `configuration_conflict`. It does not switch either, even after a later update, because its terms would outrank the launch's in the next election.

**Two more triggers.** A model tester of that fix lost acknowledged entries in two further ways, each with an ordinary lost update.

- The next update after the launch made the lost version verify, because it then lay between two known ones. The conflicting node's terms won the election that the update started. A number cannot tell such a version from that of an unconfirmed update after the launch, whose rounds must stay valid. So a launch or replacement now has a random tag, which every later term repeats in its nonce. A header, checkpoint or claim from that version on is unverifiable with another tag. With two bootstrap nodes, one wrong machine had sufficed, because the median of two was the later clock.
- One update that was dated in the future and kept made all later versions consecutive, so a launch got the version of the lost update, and its registry ranked below the lost ones. A recovery that cannot take the time now skips 2^20 versions.

**Rejected.** A fixed margin on a recovery's version gives the following updates consecutive versions, which two restores can repeat. A launch counter ranks two lost launches above a later one from the same backup.

**Cost.** After a recovery, a term has fewer random bits than 40, which matters only for two processes with one identity. A recovery waits for the clock difference, which is at most a minute for each of its updates. A node needs the manual repair if it has a launch or a replacement that snapshots have lost, or a lost update from wrong clocks. A client that learns that node's branch first fails with a conflict.

**Tests.** `TestRecoveryOutranksEarlierUpdatesDespiteToleratedClockErrors` and `TestLostUpdateOfAWrongClockUndoesNoRecovery`; for the further triggers, `TestTermOfALostUpdateNeverOutranksThoseOfARecovery`, `TestOneOfTwoNodesAndTheSignerDateNoUpdateInTheFuture` and `TestRecoveryOutranksChangesThatFollowAnUpdateInTheFuture`.

## A lost launch

If all clocks were ahead at a launch that a second restore lost, its returning nodes switched the network to it. Nothing that either branch has signed shows which came later.

**Fix.** The voters show it. A node that has a round of its launch or replacement leaves that branch only after more than half of its voters have, and dials them to find out. A launch needs over three fifths of the voters, so the nodes that it gives up are too few. With correct clocks the returning nodes still switch by themselves. A client switches only if most of its sample or of its connected peers have the other branch, and the operator's commands report a conflict.

**Rejected.** Refusing every such switch sends each returning node, gateway and archiver to the manual repair after two ordinary restores. Refusing a launch that is dated in the future, or before the own last commit, fails if the network is down at that time. A majority of a node's present peers fails if the returning nodes start first.

**Cost.** A returning node switches a few seconds later, and needs the repair if most voters of its registry are gone. So does a second copy of the operator's directory with the lost launch. After wrong clocks, a client that learns the lost launch first fails with a conflict.

**Tests.** `TestNodesLeaveALaunchOnlyAfterMostVoters` and `TestClientLeavesNoLaunchThatMostNodesHave` replace the expected failure, which asked the files alone to decide. `TestRivalLaunchesWithoutARoundConvergeOnTheHigherOne` covers two concurrent launches.

**Wiped voters.** A model tester of that fix wiped two voters while the conflict lasted. Each adopted the higher, lost launch, so commits stopped, and together with the returning voters they were the majority to which all others switched.
A voter now counts only while its vote is intact, which a wiped one regains only from a publisher of its branch. And a node whose branch has fewer voters than a rival gives its updates only to clients and to the rival's intact voters. Delaying the first adoption until most voters confirm it was rejected, because it would slow every join. A wiped node that asks a returning one in the seconds before that knows of the conflict still needs the repair. `TestWipedVotersTakeTheNetworkToNoLostLaunch` covers both.

## A second launch

Only the last recovery's tag was checked. After a second launch, the terms of a lost update verified again, and outranked the rounds between the two launches.

**Fix.** Every recovery's tag stays in force. Checking only that would invalidate the rounds of a launch that a second restore has lost with correct clocks, which must stay fetchable. So a term also has four bits of the previous recovery's tag, and is valid if it descends from the recovery before its version. A node whose own terms would become invalid does not switch, and reports the conflict.

**Cost.** A term has 20 random bits. A node needs the repair if a restore has lost two consecutive recoveries, and the rounds of the second are not served.

**Open.** The rounds of that second lost recovery still pass if four bits collide, with a probability of about 1 in 14. They then outrank acknowledged rounds only if all clocks were ahead at both lost recoveries, two launches follow, and the node returns between the second one and its first commit. More bits would have to come from the random ones, which keep two processes with one identity from sharing a term.

**Tests.** `TestSecondLaunchRevivesNoBranchThatTheFirstHasGivenUp` and `TestRoundsOfALaunchThatASecondRestoreHasLostStayValid`. `TestSecondLaunchRevivesNoLostLaunchWithACollidingParentTag` is expected to fail.

## A lost registry

Nodes take no registry from a peer on another branch. But the repair of that peer kept its registry, whose version counted on from the lost update, and which then replaced the network's.

**Fix.** A repair discards a stored registry that is above the last recovery and counts on from none of the updates. Every start ignores such a `registry.bin`. The node downloads the network's.

**Test.** `TestRepairedNodeBringsBackNoLostRegistry`.

**A lower threshold, undone.** Requiring most voters stops commits if the returning voters are needed for the quorum: a model tester showed that with five of six up. 4814dcc2 therefore required only two fifths. Another model tester then removed one voter after the later launch, so that the two with the lost launch were two fifths. The network switched to the lost chain, and an acknowledged entry left `list`. That is worse than the stall, so the threshold is most voters again. `TestVotersThatStartOneByOneKeepTheirLaunchAfterARemoval` guards it, and `TestReturningVotersFollowALaunchThatNeedsThemForItsQuorum` is expected to fail.
By reading, the loss remains if removals make the voters with the lost launch a majority. A threshold from the committee at the time of the launch is left to try.
