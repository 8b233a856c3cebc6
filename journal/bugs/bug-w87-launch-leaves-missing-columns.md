# W87: rounds that a launch gave up counted as missing on every node

**Found by** a model tester, on real processes, after the fix of [L30](bug-l30-node-returns-after-launch.md).

**How it showed.** A member returned after a confirmed launch, and the other nodes learned the sealed rounds that only it had. Too few of their columns existed, so `missing_column_count` stayed above 0 everywhere, which blocks the upgrade procedure.

**Cause.** A sealed round counts even if it is superseded, because an ordinary failover must keep it recoverable. Nothing marked the rounds that the operator had given up.

**Fix.** A launch raises the term counter by at least 2^20. If that step separates a superseded header from the chain's header with its number, its columns are not counted while no member has them, and it raises no `data_lost`. Backfill still takes the columns that exist.

**Cost.** A scan reads two headers for each sealed round that is superseded.

**Test.** `TestSupersededRoundIsMissingUnlessALaunchGaveItUp` fails without the fix.

## The fix was incomplete

A model tester showed, on real processes, that given-up rounds still counted after a launch that continued a deposed branch, and after a restore to before an update.
I reproduced the second case with 26 processes: 12 nodes had missing columns in every poll for 80 s. The first showed only in the simulator.

| Cause | Test that fails without the fix |
|---|---|
| The rule compared a header with the chain's header of the same number, which has a lower term if the launch continued a deposed branch. | `TestLaunchThatContinuesADeposedBranchGivesUpTheOtherBranch` |
| An update without a base resets the counter, which hid the launch. | `TestLaunchAfterAnUpdateGivesUpRoundsOfTheEarlierConfiguration` |
| Backfill kept a round's classification until its next retry, which reaches about one round in an interval. | `TestLaunchGivesUpRoundsThatWereAlreadyWaiting` |
| Missing headers between the chain's end and a given-up header counted. | `TestUnobtainableHeadersAboveTheChainAreNotMissing` |
| A revoked round counted unless the store had marked it as superseded, which takes a header of the new key. | `TestRevokedRoundsBelowTheBaseAreNotMissing` |
| Given-up and superseded rounds became suspects of the loss monitor, which keeps 2,048. They could displace a real loss. | The five tests above require that there is no suspect. |
| 64 stored columns of one variant made every variant of that number look rebuildable, so a full-custody node missed the loss of the chain's. | `TestCompleteGivenUpVariantHidesNoLossInTheChain` |
| Announcements name no variant, so each member that had the chain's variant made its peers request the given-up one again. With 29 such rounds, a real member ran 350 read jobs a second. Those rounds also took the surveys and the search's turns from older ones. | `TestGivenUpRoundsAreRetriedRarelyAndDelayNoOlderRound` |

**Fix.** `store.GetVariantState` is now the only definition, for backfill and the loss monitor. It compares a superseded header with the newest one. It is given up if the counters show a launch, or if the update of a launch or one with a base has followed it.
Two earlier versions of this rule failed on model testers' real networks. One missed a launch that gave up rounds of 0c6ec55. The other let any update give up an accepted round that a failover of 81e0f60 had superseded. `TestOnlyTheUpdateOfALaunchOrWithABaseGivesUpAnAcceptedRound` covers both.
Backfill scans its waiting rounds again when the term of its commits or the configuration changes. It never counts a given-up variant, and retries those only in a separate pass of the search.

**Cost.** If a given-up round's columns return after the first attempt, a node fetches about one such round in an interval. A failover can supersede an accepted round under earlier releases, or if more voters than tolerated forgot their votes. After the next launch, or update with a base that does not list it as an anchor, nodes still backfill such a round, but no longer report its loss.

**A launch over HTTP** signed no update, so only the counters showed it. Later configurations continue its counter, and `HasLaunchSince` compares across them. The fix of L27 had limited that to one configuration, and `TestLaunchAfterAnUpdateGivesUpRoundsOfTheEarlierConfiguration` failed.

A model tester then confirmed a launch over HTTP, let a holder of the given-up rounds return, and rotated the publisher key. In 4 of 8 runs, nodes counted those rounds as missing again; 3 runs with `network launch` passed. By reading, the rotation lists them as anchors and restarts the counter, so nothing shows the launch. The route now refuses a launch without an update; see [L27](bug-l27-launch-without-updates.md). The tester's script can no longer launch over HTTP, and passes with `network launch`.

**Columns of a revoked round.** Nodes still serve them by header hash. That breaks no promise: they match the commitment that the request names (promise 2), and they were advertised (promise 3). A refusal would have to be `backfilling`, which would be untrue. Clients that know the rotation refuse the header.
