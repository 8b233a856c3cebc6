# P727: Rounds stayed small after withheld ones

A model found it in a simulation with 240 members. After 13 withheld rounds, the next five had 34 of 48 rows on average.

**Cause.** A member that only waits for a round reports no limit. But once the rounds of a whole budget had failed, it assumed a link too congested for any chunk, and reported four times its wait. From the fourth withheld round on, the limit fell to 19, 7, 2 and 1 rows.
It then grew in proportion to a round's time, which for a small round is mostly latency. At an interval of 1 s, a failover left 1 to 3 rows for the rest of the run.

**Fix.** That assumption no longer holds while peers answer within the round and the link shows no congestion. Growth leaves out up to 150 ms of latency. With 96 simulated members, all rounds during and after 13 withheld ones now have 48 rows. Before, the first one after them had 1.

**Cost.** Rounds no longer shrink while a publisher sends headers and no chunk at all. Where the true latency is below 150 ms, one step of growth can overshoot by up to twice.

**Tests.** `TestManyWithheldRoundsShrinkNothingWhileThePeersAnswer` and `TestRoundsRegainTheirSizeInThreeStepsAtAShortInterval`. Both fail without the fix.
