# H70: a repair on a full disk gets the next start refused

**Found by** a model tester, on real processes. It is open, and comes from a fix of [L27](bug-l27-launch-without-updates.md), whose loss is worse.

**How it showed.** A member had a conflicting update, no round under it, and a store of 81e0f60, which has no reserve file. It was upgraded and got the correct `updates.bin` while its disk was full. It later stored valid rounds, and its next start was refused.

**Cause.** `loadConfiguration` ignores the failed write of `configuration-updates`, and the running node does not repeat it. The old file then seems to belong to the new rounds.

No fix was tried. Repeating the write before the first round is stored should suffice.

**Test.** `TestFailedWriteOfUpdatesCausesNoLaterRefusal` is expected to fail.

**Closed** by [reserved versions](../decisions/reserved-versions.md). The refusal to start is deleted.
