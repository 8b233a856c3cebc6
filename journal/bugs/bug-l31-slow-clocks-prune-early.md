# L31: rounds stored with a slow clock were pruned early

**Found by** a model tester, on real processes.

**How it showed.** The members' clocks were an hour behind for one window of 120 s, and were then corrected. A longer interval reached the publisher late, so round numbers no longer protected the newest rounds. Seven of eight nodes pruned an acknowledged round at an age of 27 s.

**Cause.** To a slow clock, every round looks postdated. Such a round aged only by its storage time, which the same clock had put into the past.

**Fix.** A release time is ignored only while it is in the future. A postdated round without a storage time gets one before it can expire.

A first version took the present from the members' clocks and the cutoff from the local one. A model tester showed that a member whose clock stayed behind then stopped pruning (`TestClockThatStaysBehindDoesNotStopPruning`).

**Two wrong clocks.** The tester still pruned early with the late interval, wrong clocks of the members, and a publisher clock that was an hour wrong in the other direction. An earlier fix of [P43](bug-p43-fast-clock-stops-pruning.md) caused the case with fast members.
A storage or release time in the future is now overridden only by a window of uptime since the storage.

**A stricter rule was removed.** It required that uptime for every round that the running process had stored, so no wall clock could hasten its pruning. A model tester showed that this fills a disk after one ordinary fault. A member that was suspended for 75% of the time kept four windows, because its monotonic clock stopped. A clock that was an hour behind for 5 s made all stored rounds look postdated, which recorded their storage again and stopped pruning for a window. A window by the wall clock now suffices if the storage and release times both show it. `TestSuspensionDoesNotDelayPruning` and `TestShortBackwardClockStepDoesNotDelayPruning` fail with the stricter rule.

**Remainder.** If the node's clock and the publisher's were both behind, both recorded times are old. That looks like a real outage or suspension, as in [L18](bug-l18-fast-clock-prunes-early.md). `TestBackdatedRoundStoredWithASlowClockIsNotPrunedEarly` is expected to fail.
By reading, a backfilled round has no storage time of its own, so a slow publisher clock suffices for it once the older rounds have expired.

**An attempt that was not adopted.** Recording the members' median time at storage, where it is later, made that test pass, also after the restart. It can help only if most of their clocks are right. But `TestShortBackwardClockStepDoesNotDelayPruning` failed: a slow clock takes old rounds for postdated and records their storage again, now with the true time, which stops pruning for a window after one ordinary fault. The attempt did not run on real processes. Using the median only for a round that arrives as the newest has not been tried.

**Cost.** A round that is postdated by less than a window is kept that much longer, and so are the later ones. A hostile publisher can [repeat that](bug-s34-staggered-release-times.md).

**Tests.** `TestRoundStoredWithASlowClockIsKeptByItsReleaseTime` and `TestPostdatedRoundWithoutAStorageTimeGetsOneBeforeItIsPruned` fail without the fix. `TestPostdatedRoundStoredWithASlowClockIsNotPrunedEarly` and the property test `TestRandomClockErrorsNeitherHastenNorStopPruning` fail without the uptime.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestCorrectedClocksNeitherHastenNorDelayPruning` covers it.
