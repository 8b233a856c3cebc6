# S34: staggered release times delay pruning without limit

**Found by** a model that read the fix of [L31](bug-l31-slow-clocks-prune-early.md), which causes it. In the simulator, eight rounds delayed pruning by seven windows.

**Cause.** A release time counts once it has passed. A hostile publisher can postdate each round so that its time passes just before the preceding round expires.

**Attempt.** A variant with a bounded delay passed L31's scripts, but still pruned early after a clock that was over a window behind. The present rule stays, because a full disk loses no data.

**A second attempt** ignored the release time of a postdated round after a window of uptime. That passed this bug's test and the other retention tests. But clients go by the release time: with a publisher clock 10 s ahead and a window of 40 s, 10 of 27 audits on real processes blamed healthy members, against none of 29 with the present rule. It was not kept.

**Test.** `TestStaggeredReleaseTimesDoNotStopPruning` is expected to fail.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestStaggeredReleaseTimesDoNotDelayPruning` covers it.
