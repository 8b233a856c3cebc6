# H716: disks that failed between an update and its election stopped all rounds

**Found by** a model that followed the leads of earlier reports. Three of seven disks failed after an update was confirmed.

**Cause.** Every update ends the term. An election needed more than three fifths of the voters, and a round only more than half.

**Fix.** The process that held the term claims a continuation, for which a quorum suffices. It knows all of its own term, and needs only evidence that no other was elected. A voter refuses a continuation if it has granted a higher term than the ended one, and a quorum shares two voters with every election, so one rollback or lie is tolerated as before.

A continuation keeps the committee, and follows no base or launch. It is claimed once. If it fails, or the publisher restarts, an ordinary election follows ([H723](bug-h723-other-waits.md)).

**Cost.** A claim has about 90 more bytes until it is granted.

**Tests.** `TestRoundsContinueIfDisksFailBetweenAnUpdateAndItsElection` was expected to fail. `TestTermContinuesAfterAnUpdateWithAQuorumAndNotAfterARestart` has dead voters instead, and `TestVoterRefusesAContinuationAfterAHigherGrant` tests the condition.
