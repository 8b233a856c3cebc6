# W29: a member's own outage raised `data_lost`

**Found by** a model tester (`history/false_data_lost.py`).

**How it showed.** A member whose link was down, with a dead client connection left, reported that too few columns have a custodian. In the simulator it also did so just after its link returned.

**Cause.** Any connection counted as evidence that the link worked, and one failed dial counted as a member's death. The read of a suspect round had the same mistake: its timeout alone meant a loss.

**Fix.** A node without a responsive member records no failure and reports none. For `data_lost`, a custodian must have failed three times, with another member's message between the failures. One outage adds at most two: its first failure, and a dial that spans its end. The read of a suspect round counts only if other replies kept arriving, as in `list` and `audit`.

**Cost.** In a simulated network that lost 18 of its 22 nodes, `data_lost` came after 99 s instead of 22 s. `members_down` and `quorum_at_risk` do not wait.

**Tests.** `TestOwnOutageIsNoLoss` and `TestReadDuringAnOutageOfTheOwnLinkShowsNoLoss`. `TestLossOfMostCustodiansIsReportedWithoutAWatcher` checks that a real loss is still reported.
