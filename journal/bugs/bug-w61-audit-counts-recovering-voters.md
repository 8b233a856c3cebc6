# W61: `audit` passed while moved voters stopped all commits

**Found by** a model tester (`tester4/move_with_absent_voter.py`), as an effect of the fix of [W4](bug-w4-restored-voters.md).

**How it showed.** Two of nine voters were down, and three others were moved by copying. Nothing was acknowledged, but `audit` counted seven live voters and exited with 0.

**Cause.** A moved voter cannot be told from a restored one, and readmission needs half of the voters intact, or all. The audit counted every voter that answered.

**Fix.** `audit` asks each voter whether its vote is intact, and counts only those for the quorum. The moved node reports `quorum_at_risk`. The manual says to move one voter at a time.

**What remains.** The wait itself. Two fifths of the voters would intersect every election, and would have sufficed here. That was rejected because they need not intersect a consent by half, after the others have left the registry.

**Tests.** `TestRecoveringVotersCountForSealsAndNotForTheQuorum` and `TestIntactMinorityDoesNotReplaceTheConfirmation`.
