# L18: a fast clock and a high round number pruned early

A model found this bug in a check of the promises (`fourth-promise-check.md`).

**How it showed.** A node whose clock was far ahead pruned everything once the publisher key signed a far higher number.

**Cause.** The local clock alone decided the condition on time.

**Fix.** `HeadersReply` carries the sender's time. A node keeps that of the last eight members that it chose to ask, against its monotonic clock. If its own is over a minute ahead of the median, the median decides. After a start, it prunes nothing before the first reply.

**Cost.** A reply has 7 more bytes. Members of 81e0f60 send no time, so they give no protection. A node that starts without peers does not prune, and one whose peers' clocks are mostly behind prunes late.

**Test.** `TestFastClockAndAHighNumberPruneNothing` failed before the fix.

**Check by another model.** It found a gap: after a start, the first reply alone decided, so one other fast clock, or one member of 81e0f60, let the node prune at once. Pruning now waits for the times of three members, or of half of a smaller registry, and the node asks one more each interval. After 16 intervals any reply suffices, because a node that finds fewer would otherwise fill its disk. `TestOneOtherFastClockPrunesNothing` failed before.

**What remains.** If the clocks of most members that a node reaches are far ahead too, or none reports a time, a far higher signed number still prunes early. That node sees exactly what it would see after a real outage of that length. Counting only its own running time would avoid it, but the store would then grow past its forecast after every outage. `TestMostlyFastClocksPruneNothing` is expected to fail.
