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

## A wiped or restored majority

A model tester wiped most members while the others were down. One confirmed 56 of its 58 columns, since no reachable disk had its record.

**Fix.** A first summary now says whether its sender is recovering from a new or copied store. A node that is recovering itself also needs most of a sample without that flag, or the seal of a round from after its start, or replies from its whole largest sample. If nobody knows a round, it needs a record of every registered member instead of those replies, so a new network whose members are all up starts as before.
The first idea was to wait until the node knows a round. That would have missed restored nodes, which know old rounds.
A first version judged a round as new by its release time alone. A model tester defeated it with a clock that was behind. The round must now also be the next after those that the peers reported, unless two rounds have arrived live.
The same tester saw a `missing_column_count` of 0 during the wait. It is now at least 1 while the custody is unknown (`TestWipedMemberAcceptsOnlyWithItsAdvertisedColumns`).

**Cost.** In a new network with absent members, `advertised_columns` is `null`, `missing_column_count` is 1 and a custody rise waits until the first round is sealed. After a loss of most disks, the same wait lasts until the other members return or a round is sealed. A network that seals rounds delays no check by more than about three intervals.

**Tests.** `TestRiseSurvivesTheLossOfMostDisks` fails without the fix. On real processes, 8 of 11 nodes were wiped, or restored from copies, after a rise from 24 to 48 columns. Without the fix, the member confirmed 24 in both runs. With it, the member showed no set until the others returned, and then 48.

## What remains

If the operator confirms a launch while every node with the record is down, the member confirms the lower count until one returns. The network then seals rounds, and the absent nodes may be gone for good, so promise 1 requires a member that never rose to accept with that count. A member that did rise has the same disk and gets the same messages. `TestRiseSurvivesALaunchWithoutItsRecord` runs both histories, and is expected to fail on the second.

Peers of 81e0f60 send no flag, and a peer from a volume snapshot cannot know that it should. Both count as intact. Otherwise no new member could learn its columns in such a network while one member and the publisher are down.

A further model's review found that both arguments hold.

## Backups of different ages

A model tester found one more case. The member's clock is behind, and a restored peer whose backup is exactly one round newer starts after the others. The member took that round for a new one.

| Attempt | Result on real processes |
|---|---|
| Raise the expected round on that peer's first summary. | Two runs failed. |
| Require one round to arrive live, about an interval after its predecessor. | A run passed in which the peer started four intervals late. Three with a delay of one interval failed. |

**Fix.** Two rounds of one term must arrive live, and the second must be sealed. Only round 1 of a network that knew no round counts alone. The tester's script failed without the fix. With it, it passed with delays of one and four intervals, and with a backup that was two rounds newer (one run each). `TestRoundFromANewerBackupDoesNotEndTheRecordCheck` fails without it.

**Cost.** A recovering node that reaches too few intact members waits for about three rounds instead of one.

**Remainder.** Two peers with successively newer backups that start an interval apart still look like a network that seals rounds, whatever the member's clock shows. `TestRiseSurvivesNewerBackupsThatStartAtThePaceOfRounds` is expected to fail. Ignoring, in addition, every round that a recovering peer's first summary reports has not been tried. One false report would then prolong the wait.

## Narrowed

[A wider overlap and a quorum of readmitted voters](../decisions/custody-rise-overlap.md) remove the triggers that were not impossible.

What remains is a limit of the threat model in `docs/promises.md`, and no longer a known issue.
