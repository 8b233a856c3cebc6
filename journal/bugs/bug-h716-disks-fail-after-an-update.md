# H716: disks that fail between an update and its election stop all rounds

**Found by** a model that followed the leads of earlier reports. Three of seven disks failed after an update was confirmed.

**Cause.** Every update ends the term. An election needs more than three fifths of the voters, and a round only more than half.

**Open.** No fix was tried.

**Test.** `TestRoundsContinueIfDisksFailBetweenAnUpdateAndItsElection` is expected to fail.
