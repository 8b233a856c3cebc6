# W79: restored members confirm each other's old custody (open)

**Found by** a model's sweep, in the ordinary seed 912112. It also fails at d6ef96c.

**How it showed.** A rise to 24 columns succeeded. Then 17 of 98 nodes were restored from earlier disks, the member and its companions inside a partition. It confirmed 8 columns, and answered `not_custodied` for an advertised one.

**Cause.** [A rise](bug-w25-custody-rise-lost.md) and a record check each need a majority of the same sample, so some member is in both. That member may have been restored too. Here 8 of the first 15 were, and their replies ended the check.

**Why it is open.** It was found too late for an attempt. A summary could say whether its sender has finished its own record check. A majority without such senders would then need the largest sample. That changes a message and every cold start.

**What limits it.** The node recovers the rise once it reaches a member that has the record.

**Test.** `TestRiseSurvivesTheRestoreOfMostOfTheSmallestSample` is expected to fail, and requires that recovery.
