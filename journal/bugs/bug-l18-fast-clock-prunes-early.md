# L18: a fast clock and a high round number pruned early

A model found this bug in a check of the promises (`fourth-promise-check.md`).

**How it showed.** A node whose clock was far ahead pruned everything once the publisher key signed a far higher number.

**Cause.** The local clock alone decided the condition on time.

**Fix.** `HeadersReply` carries the sender's time. A node keeps that of the last eight members that it chose to ask, against its monotonic clock. If its own is over a minute ahead of the median, the median decides. After a start, it prunes nothing before the first reply.

**Cost.** A reply has 7 more bytes. Members of 81e0f60 send no time, so they give no protection. A node that starts without peers does not prune, and one whose peers' clocks are mostly behind prunes late.

**Test.** `TestFastClockAndAHighNumberPruneNothing` failed before the fix.

**Check by another model.** It found a gap: after a start, the first reply alone decided, so one other fast clock, or one member of 81e0f60, let the node prune at once. Pruning now waits for the times of three members, or of half of a smaller registry, and the node asks one more each interval. After 16 intervals any reply suffices, because a node that finds fewer would otherwise fill its disk. `TestOneOtherFastClockPrunesNothing` failed before.

**What remains.** If the clocks of most members that a node reaches are far ahead too, or none reports a time, a far higher signed number still prunes early. `TestMostlyFastClocksPruneNothing` is expected to fail.

**Why it cannot be fixed.** Compare two histories of a node whose disk holds one window:

1. It is down for a window, while the network goes on. It must then prune, or it cannot store its columns of the new rounds.
2. It restarts at once, but its clock and its peers' are a window ahead, and the publisher key signs the same rounds. It must not prune.

Its disk, its clocks and its messages are the same in both, because the monotonic clock restarts with the process. `TestRealOutageLooksLikeMostlyFastClocks` runs both with one high header, and gets the same pruning.

**Attempts.**

| Rule | Result |
|---|---|
| Prune nothing until the process has run for a window. | Built, as an early return in `pruneRounds`. The test of this bug passed, but `TestLongDowntimePrunesEverythingOldAndBackfillsOnlyTheWindow` and three others failed: after an outage the store needs up to two windows. |
| Count the stored later rounds instead of comparing numbers. | Not built. The same key can sign a window of empty rounds. |
| Without a restart, let the expiry time follow only the monotonic clock. | Not built. That clock stops while a machine is suspended, which gives the same two histories. |

A second model checked this argument and found that it holds, though pruning only as new rounds need the space, which was not built, would make a single header insufficient.

**Closed** by the [committed floor](../decisions/retention-floor.md), which replaces the rules and tests above. `TestFastClocksAndAHighNumberPruneNothingEarly` covers it.
