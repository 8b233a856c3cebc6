# S54: A round that is released into an old gap expires early

The author of the retention floor recorded this hazard, and a model tester showed it in the simulator. Earlier releases also counted a round's age from its storage at each node (read, not run).

**Trigger.** A publisher skips numbers, and commits the gap. Half a window later it releases a round with one of those numbers. Members accept it, and prune it half a window after that.

**Cause.** Ages belong to numbers, and start when a checkpoint decides them. The floor is one number, so it cannot spare a round below it.

**Open.** Voters could refuse receipts for a number that is given up. But an honest round that a stall has put into a gap would then stay `pending`, which breaks promise 1. Refusing only beyond a certain age would bound the loss, and not remove it.
No acknowledged or listed round is affected, and the same publisher can seal a round that is not stored.

Test: `TestRoundThatIsReleasedIntoAnOldGapStaysForAWindow`, an expected failure.
