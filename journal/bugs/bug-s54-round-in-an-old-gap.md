# S54: A round that is released into an old gap expires early

The author of the retention floor recorded this hazard, and a model tester showed it in the simulator. Earlier releases also counted a round's age from its storage at each node (read, not run).

**Trigger.** A publisher skips numbers, and commits the gap. Half a window later it releases a round with one of those numbers. Members accept it, and prune it half a window after that.

**Cause.** Ages belong to numbers, and start when a checkpoint decides them. The floor is one number, so it cannot spare a round below it.

**Open.** Voters could refuse receipts for a number that is given up. But an honest round that a stall has put into a gap would then stay `pending`, which breaks promise 1. Refusing only beyond a certain age would bound the loss, and not remove it.
No acknowledged or listed round is affected, and the same publisher can seal a round that is not stored.

**Release times give no exact rule** (reasoned from the code, not run). The idea was to refuse a given-up round whose release time is later than that of the counted round that ends its gap. A member that was down until 11:00 has equal inputs in these two histories:

1. An honest publisher releases round 2 at 10:00, and it is stored but given up. Its clock is stepped back by an hour, or a standby with a slower clock takes over. Round 5 ends the gap with release time 09:01. `signRound` uses the wall clock as it is. The member must accept round 2.
2. A hostile publisher commits the gap with round 5 at 09:01, and signs and releases round 2 at 10:00. The headers, receipts and checkpoint can be the same. The rule must refuse round 2.

Making release times ascend would remove the first history, but one clock that was a year ahead would then spoil all later release times. It would not stop the attack either: the publisher can write 09:00 into round 2 at any time, and that equals a round that was signed at 09:00 and revealed late.
Only the voters who were up know when they first saw the round. An exact fix needs their word in the receipts, such as the newest checkpoint that each had when it stored its columns, and an age that starts there.

Test: `TestRoundThatIsReleasedIntoAnOldGapStaysForAWindow`, an expected failure.

**Closed** by [gaps that close](../decisions/retention-of-late-rounds.md). The expected failure is a plain test, beside others in `gap_test.go`.
