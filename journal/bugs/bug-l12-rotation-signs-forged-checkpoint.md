# L12: a rotation signed a forged checkpoint

**Found by** a model tester with one mock member. During `--rotate-publisher-key`, the mock reported a checkpoint of the leaked key with round 1,000 and a high first described round. The rotation succeeded. Afterwards `list` had no earlier entry, a retry was published again, and a committed token was refused.

**Cause.** The registrar took any signed checkpoint that extends the proven one. `Extends` lets decisions expire by the checkpoint's own round number, which the thief chooses. Only then was the checkpoint cut back to the base.

**Fix.** A checkpoint without a proof is cut back to the base first, and must then extend the more credible ones. Reading for the same mistake found three more ways, which are closed too:

- A forged gap could cover rounds that are committed but whose proof no member had shown. From the base's term on, genuine checkpoints never conflict, so they now rank by the number of voters that report them or an extension.
- A forged gap could name another header as the round before it, and so lead readers into another history. Recent hashes must now be ancestors of the base.
- If the thief's high round was committed, `--base-round` kept its first described round. That is now lowered to two windows before the base.

Requiring two reports of each checkpoint was rejected on paper: after lost disks, one voter may have the only copy of a committed one.

**Review.** A second model found that two honest voters that reported consecutive checkpoints counted as one each, so a single liar won the tie. Full-custody nodes without a seat counted like voters. Both are fixed.

**Second fix.** Ranking by reports still let as many liars as informed voters win, which is half of what an election tolerates. With a forged header of a later term, one liar sufficed, because the genuine checkpoint then counted as outdated.
The registrar now uses the election's rule. A checkpoint may be committed unless an election quorum of intact voters reports neither it nor an extension. The base must extend every such checkpoint, and the command refuses if two of them conflict.
Preferring the checkpoint that counts more rounds would let the thief make abandoned rounds count. Refusing every conflict would let one liar block the rotation.

**Cost.** Lying voters cause that refusal while fewer honest voters answer than an election needs. The operator then starts more voters, or names the last proven round, which the message prints, with `--base-round`. Publishing stays suspended meanwhile.

**Limits.** More lying voters than an election tolerates can hide a checkpoint from a rotation too; see `TestFaultsBeyondTheOverlapAreUnsafe`. Gaps that a thief's committed checkpoint has deleted cannot be restored, so their rounds count again.

A further model checked the limit on lying voters, and found that it holds.

**Tests.** `TestForgedCheckpointRetractsNoDecision`, `TestForgedGapCannotLinkToAnotherHistory`, `TestBaseBelowAThiefsCommittedCheckpointCountsTheEarlierRounds`, `TestOneLyingVoterCannotOutweighTwoThatReportDifferentCheckpoints`, `TestMembersWithoutASeatCannotOutweighVoters` and `TestAsManyLyingVotersAsInformedOnesRetractNoDecision` fail without the fixes.
So does `TestToleratedLyingVotersRetractNoDecision`, which tries three forgeries with every tolerated number of lying and silent voters in committees of 4 to 30. The reproducer now also asserts the retry and the token, which it only logged.
