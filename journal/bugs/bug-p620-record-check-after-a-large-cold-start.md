# P620: after a large cold start, a third of the members waited for minutes

**Found by** [the run with 6,000 real members](../runs/where-the-time-goes.md). The operator launched the network 27 s after its start. 4,000 members accepted round 2 at once. The others stayed `pending` with `catching_up`, and the last accepted it after 170 s. Nothing was lost.

**Cause.** All disks were new. A member whose record check had its majority only after the first round needs most of a sample with intact disks, or a reply from all 127, or a quorum of voters. A peer's first summary decided for the whole connection whether it was intact, so the members that had ended their checks in time did not count, although a new connection to them would have. Then 10% of the members died, which ruled out the 127 replies. That left 2,000 members to dial and poll the same 255 voters, in the same order. Some members had 700 connections.

**Fix.** A node's `diskTrust` rises from recovering to readmitted to intact, and it reports each rise to the peers that may wait for it. That replaces the polls. Intact needs an ended record check and no further records at any peer, which is more than a new connection needed. Members also dial the voters from their own ID onward.

**A wrong first version.** A model tester showed that a voter whose trust had risen before the connection never reported it, and nobody polled any more.

**Gain**, simulated, one run each, without the order of the dials: `TestRestoreOfAllNodesOnSlowUplinksMissesNoDeadline` now passes, and the first round of [P262's worst case](bug-p262-total-restore-on-slow-uplinks.md) fell from 45.1 and 59.6 s (p50, p99) to 39.0 and 46.5 s. The order's own gain was not measured, because large simulations supply the directory and skip both checks.

**Tests.** `TestMembersThatRecoverWhileConnectedEndTheRecordCheck` and `TestVotersThatWereReadmittedBeforeTheConnectionEndTheRecordCheck` failed before their fixes.

**The second run.** The first round came 29 s after the start, and the slowest member accepted it 41 s later. The members were still downloading the directory, on machines that were 83% busy.
That download paused for 1.5 s after each header, the dials to the sample came last, and changes of link rates prolonged the check. [Those causes are removed](../decisions/first-dials.md), at the costs listed there. In [a simulated cold start](../runs/mass-restarts.md) of 600 members, the last record check ends after 9.1 instead of 14.5 s.

**What remains.** The 41 s were not reproduced, and 6,000 members were not run again. A new disk gets its sample's records only with the rest of the directory, so its first verdict still waits longer in a larger network. `TestRecordCheckOfANewDiskDoesNotAwaitMostOfTheDirectory` is an expected failure.
