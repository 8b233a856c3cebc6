# L31: rounds stored with a slow clock were pruned early

**Found by** a model tester, on real processes.

**How it showed.** The members' clocks were an hour behind for one window of 120 s, and were then corrected. A longer interval reached the publisher late, so round numbers no longer protected the newest rounds. Seven of eight nodes pruned an acknowledged round at an age of 27 s.

**Cause.** To a slow clock, every round looks postdated. Such a round aged only by its storage time, which the same clock had put into the past.

**Fix.** A release time is ignored only while it is in the future. A postdated round without a storage time gets one before it can expire. That also ends a regression of [P43](bug-p43-fast-clock-stops-pruning.md), whose fix drops storage times.

A first version took the present from the members' clocks and the cutoff from the local one. A model tester showed that a member whose clock stayed behind then stopped pruning (`TestClockThatStaysBehindDoesNotStopPruning`).

**Remainder.** The tester still pruned early with three faults: the late interval, wrong clocks of the members, and a publisher clock that was an hour wrong in the other direction. No correct time is recorded then. The case with fast members is caused by P43's fix. `TestPostdatedRoundStoredWithASlowClockIsNotPrunedEarly` shows the other, and is expected to fail.

**Cost.** A round that is postdated by less than a window is kept that much longer, and so are the later ones. A hostile publisher can [repeat that](bug-s34-staggered-release-times.md).

**Tests.** `TestRoundStoredWithASlowClockIsKeptByItsReleaseTime` and `TestPostdatedRoundWithoutAStorageTimeGetsOneBeforeItIsPruned` fail without the fix.
