# L701: a retracted checkpoint made all later rounds expire at once

A model tester of the guards found this. With only the publisher key, a mock committed a round 1,000,000 numbers ahead, retracted it in the next term, and pushed both proofs. One window later, new rounds expired within seconds.

**Cause.** Nodes start the ages of all numbers up to a proof's round, which assumes that a proof is final. By [W702](bug-w702-new-term-retracts-a-checkpoint.md) it was not.

**Fix.** That of W702: the voters of the first checkpoint refuse the second. The numbers stay skipped, so no round reuses their ages. The mock's last header lies below the committed round, which would have stopped elections; a candidate now continues from the checkpoint's own header instead ([W704](bug-w704-unelected-headers-replace-rounds.md)).

**Cost.** That of W702.

**Test.** `TestRoundsContinueAfterTheSkipThatAKeyHolderCommitted`.
