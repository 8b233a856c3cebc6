# W250: an archive listed the rounds that a launch had given up

A model tester found this by reading, and showed it on real processes. No release had it.

**Trigger.** All nodes are restored from a backup, or wiped, and the operator confirms a launch. The new chain reuses round numbers. Once those had expired, `list --archive` printed the 5 given-up entries in place of the 12 acknowledged ones, and only then failed. The archiver stalled or exited, also after a restart, so the new chain was never stored. The manual named only the wiped case, as a limit.

**Cause.** The archive learned of discarded rounds only from bases, and a launch has none.

**Fix.** The launch's update names the round of the checkpoint that the publisher inherits, and the archive treats that as a base. The update's newest round would not do, because the two chains can decide the rounds in between differently. A launch revokes no proof, so a segment's rounds are judged by its checkpoint's configuration and not by its name, and the archiver waits for the first commit.

**Cost.** If a launch is signed and interrupted, and absent nodes then continue the old chain, the archive still does without that chain's later rounds. The archiver stores the retained ones again. Expired ones can then be fetched, but not listed. [W451](bug-w451-failed-launch-voids-the-archive.md) removes most of this cost.

**Test.** `TestArchiveFollowsALaunchThatGivesUpRounds` failed before the fix. Both cases now pass on real processes.
