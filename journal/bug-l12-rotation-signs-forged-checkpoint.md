# L12: a rotation signed a forged checkpoint

**Found by** a model tester with one mock member. During `--rotate-publisher-key`, the mock reported a checkpoint of the leaked key with round 1,000 and a high first described round. The rotation succeeded. Afterwards `list` had no earlier entry, a retry was published again, and a committed token was refused.

**Cause.** The registrar took any signed checkpoint that extends the proven one. `Extends` lets decisions expire by the checkpoint's own round number, which the thief chooses. Only then was the checkpoint cut back to the base.

**Fix.** A checkpoint without a proof is cut back to the base first, and must then extend the more credible ones. Reading for the same mistake found three more ways, which are closed too:

- A forged gap could cover rounds that are committed but whose proof no member had shown. From the base's term on, genuine checkpoints never conflict, so they now rank by the number of voters that report them or an extension.
- A forged gap could name another header as the round before it, and so lead readers into another history. Recent hashes must now be ancestors of the base.
- If the thief's high round was committed, `--base-round` kept its first described round. That is now lowered to two windows before the base.

Requiring two reports of each checkpoint was rejected on paper: after lost disks, one voter may have the only copy of a committed one.

**Limits.** If no member shows the newest proof, and the thief has as many voters as there are honest ones that report that checkpoint, he can still put the rounds after the last proof into a gap. Gaps that a thief's committed checkpoint has deleted cannot be restored, so their rounds count again.

**Review.** A second model found the limit wider than stated. Two honest voters that reported consecutive checkpoints counted as one each, so a single liar won the tie. Full-custody nodes without a seat counted like voters. Both are fixed.
What remains needs a stolen key and at least two lying voters, which the overlap of the quorums does not tolerate in an election either. Preferring the checkpoint that counts more rounds would let the thief make abandoned rounds count, and refusing any conflict would let one liar block the rotation.

**Tests.** `TestForgedCheckpointRetractsNoDecision`, `TestForgedGapCannotLinkToAnotherHistory` and `TestBaseBelowAThiefsCommittedCheckpointCountsTheEarlierRounds` fail without the fix, and so do `TestOneLyingVoterCannotOutweighTwoThatReportDifferentCheckpoints` and `TestMembersWithoutASeatCannotOutweighVoters`. `TestAsManyLyingVotersAsInformedOnesRetractNoDecision` is expected to fail. The reproducer now also asserts the retry and the token, which it only logged.
