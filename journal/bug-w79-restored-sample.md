# W79: restored members confirmed each other's old custody

**Found by** a model's sweep, in the ordinary seed 912112. It also fails at d6ef96c.

**How it showed.** A rise to 24 columns succeeded. Then 17 of 98 nodes were restored from earlier disks, the member and its companions inside a partition. It confirmed 8 columns, and answered `not_custodied` for an advertised one.

**Cause.** [A rise](bug-w25-custody-rise-lost.md) and a record check each need a majority of the same sample, so some member is in both. That member may have been restored too. Here 8 of the first 15 were, and their replies ended the check.

**Fix.** A summary says whether its sender has, since its start, heard most of its own sample and downloaded their newer records. Below the largest sample, only such senders count. A majority of the largest sample counts as before, so any live majority still ends the check.
The flag cannot mean that the sender's own record check has ended, because in a cold start all members would then wait for each other.

**Cost.** Summaries have up to five more bytes during a start, and a connection from that time carries one more summary and record. After a cold start, the check takes one more exchange.

**Limit.** A record that is on no reachable disk cannot be recovered. A wrong confirmation now needs the restored and isolated nodes to be most of the largest sample, which in a network of up to 128 is most members, or most of nine small samples at once.
With 17 of 98 restored, the hypergeometric chance for one sample of 15 is below 0.001.

**Test.** `TestRiseSurvivesTheRestoreOfMostOfTheSmallestSample` failed before the fix, and so did the seed.

## Peers of earlier releases

Peers that run 81e0f60 send no flag, so their replies still ended the check.

**Fix.** They also send no stored custody count, which tells them apart. Their replies now count only toward the largest sample. As soon as they would have completed a smaller one, the node dials the largest, so an upgrade does not wait 24 s for it to grow.

**Cost.** While most members run an earlier release, each start of an upgraded node dials up to 127 members instead of 15, and its custody stays provisional until most of those answer.

**Tests.** `TestRiseSurvivesTheRestoreOfASampleOfAnEarlierRelease` fails without the fix. `TestRecordCheckAmongPeersOfAnEarlierReleaseDoesNotWaitForTheSampleToGrow` covers the delay.

## Open: a wiped majority

A model tester wiped most members while the others were down. One confirmed 56 of its 58 columns, since no reachable disk had its record. Those nodes have the input of a new network.
Keeping a node provisional until it knows a round may prevent that, but would change the start of every new network. It has not been tried.
