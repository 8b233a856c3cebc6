# W116: a node with conflicting updates reported a false loss

**Found by** a model tester, on real processes. Two of ten nodes had a conflicting update and lacked some columns. Both reported the critical problem `data_lost` for rounds that the other nodes had.

**Cause.** Since the fix of [L27](bug-l27-launch-without-updates.md), nodes ignore the requests of a conflicting peer. The loss monitor took that silence for the absence of the round.

**Fix.** While a node conflicts with most of its directory neighbors, its loss monitor drops its suspects and reads none. The node reports `configuration_conflict`, and checks again after the repair. Only neighbors count, so that two members cannot hide a real loss from every node by claiming a conflict.

**Cost.** Such a node's monitor does not report a real loss either.

**What remains.** By the code, the false report is still possible at a node that conflicts with at most half of its neighbors, as in an even split. The report that too few columns have a working custodian is unchanged. Neither case has been reproduced.

**Test.** `TestSeparatedNodeReportsNoLossOfARoundThatConflictingPeersHave` fails without the fix.
The tester's script depends on timing. On saturated cores, it showed the report in 1 of 2 runs without the fix, and in 0 of 2 with it.

A model tester showed that a node with fewer updates than the others detects no conflict, and reports only `catching_up`. The fix therefore does not cover it. Neither remainder has produced a false alarm, so neither has a test.

**Closed** by [reserved versions](../decisions/reserved-versions.md). Nodes no longer ignore the requests of a conflicting peer, which was the cause.
