# L18: a fast clock and a high round number pruned early

A model found this bug in a check of the promises (`fourth-promise-check.md`).

**How it showed.** A node whose clock was far ahead pruned everything once the publisher key signed a far higher number.

**Cause.** The local clock alone decided the condition on time.

**Fix.** `HeadersReply` carries the sender's time. A node keeps that of the last eight members that it chose to ask, against its monotonic clock. If its own is over a minute ahead of the median, the median decides. After a start, it prunes nothing before the first reply.

**Cost.** A reply has 7 more bytes. Members of 81e0f60 send no time, so they give no protection. A node that starts without peers does not prune, and one whose peers' clocks are mostly behind prunes late.

**Test.** `TestFastClockAndAHighNumberPruneNothing` failed before the fix.
