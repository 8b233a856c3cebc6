# L706: a lost update that returned undid a launch

**Found by** a model that reproduced the documented limits on real processes. An update was signed by a clock that was 55 s ahead, and was lost in a restore. After the launch the standby returned with it, all nodes switched to it, and an entry that was acknowledged after the launch left `list`.

**Cause.** Versions are times, nodes follow the highest version, and [L50](bug-l50-wrong-clock-undoes-launch.md) tolerated a minute of clock error.

**Fix.** There are two parts.

- `chooseVersion` dates an ordinary update by the earlier of the machine's clock and the nodes' median. A recovery takes the later one, and waits until both have passed it. So the order is right while either is.
- If all clocks were wrong, `IsSupersededBy` still discards no launch or replacement for a branch without a later one. The returning node reports `configuration_conflict`. It does not switch either, even after a later update, because its terms would outrank the launch's in the next election.

**Rejected.** A fixed margin on a recovery's version gives the following updates consecutive versions, which two restores can repeat. A launch counter ranks two lost launches above a later one from the same backup.

**Cost.** A recovery waits for the clock difference, which is at most a minute for each of its updates. A node needs the manual repair if it has a launch or a replacement that snapshots have lost, or a lost update from wrong clocks. A client that learns that node's branch first fails with a conflict.

**Open.** If the lost branch has a launch or a replacement too, and all clocks were ahead when that was signed, it still wins. Nothing that either branch has signed shows which came later. Refusing every switch between two launches would send each node that returns after two restores to the manual repair.

**Tests.** `TestRecoveryOutranksEarlierUpdatesDespiteToleratedClockErrors` and `TestLostUpdateOfAWrongClockUndoesNoRecovery`. `TestLostLaunchOfAWrongClockUndoesNoLaterLaunch` is expected to fail.
