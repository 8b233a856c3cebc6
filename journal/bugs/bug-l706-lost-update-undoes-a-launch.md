# L706: a lost update that returned undid a launch

**Found by** a model that reproduced the documented limits on real processes. An update was signed by a clock that was 55 s ahead, and was lost in a restore. After the launch the standby returned with it, all nodes switched to it, and an entry that was acknowledged after the launch left `list`.

**Cause.** Versions are times, nodes follow the highest version, and [L50](bug-l50-wrong-clock-undoes-launch.md) tolerated a minute of clock error.

**Fix.** There are two parts.

- `chooseVersion` dates an ordinary update by the earlier of the machine's clock and the nodes' median. A recovery takes the later one, and waits until both have passed it. So the order is right while either is.
- If all clocks were wrong, `IsSupersededBy` still discards no launch or replacement for a branch without a later one. The returning node reports `configuration_conflict`. It does not switch either, even after a later update, because its terms would outrank the launch's in the next election.

**Two more triggers.** A model tester of that fix lost acknowledged entries in two further ways, each with an ordinary lost update.

- The next update after the launch made the lost version verify, because it then lay between two known ones. The conflicting node's terms won the election that the update started. A number cannot tell such a version from that of an unconfirmed update after the launch, whose rounds must stay valid. So a launch or replacement now has a random tag, which every later term repeats in its nonce. A header, checkpoint or claim from that version on is unverifiable with another tag. With two bootstrap nodes, one wrong machine had sufficed, because the median of two was the later clock.
- One update that was dated in the future and kept made all later versions consecutive, so a launch got the version of the lost update, and its registry ranked below the lost ones. A recovery that cannot take the time now skips 2^20 versions.

**Rejected.** A fixed margin on a recovery's version gives the following updates consecutive versions, which two restores can repeat. A launch counter ranks two lost launches above a later one from the same backup.

**Cost.** After a recovery, a term has 24 random bits instead of 40, which matters only for two processes with one identity. A recovery waits for the clock difference, which is at most a minute for each of its updates. A node needs the manual repair if it has a launch or a replacement that snapshots have lost, or a lost update from wrong clocks. A client that learns that node's branch first fails with a conflict.

**Open.** If the lost branch has a launch or a replacement too, and all clocks were ahead when that was signed, it still wins. Nothing that either branch has signed shows which came later. Refusing every switch between two launches would send each node that returns after two restores to the manual repair. Only the last recovery has a tag in force, so such a lost update also still outranks a launch that is followed by a second one and by no other update. A lost registry that counts on from a version in the future can replace the one that follows a launch; that was only read.

**Tests.** `TestRecoveryOutranksEarlierUpdatesDespiteToleratedClockErrors` and `TestLostUpdateOfAWrongClockUndoesNoRecovery`; for the further triggers, `TestTermOfALostUpdateNeverOutranksThoseOfARecovery`, `TestOneOfTwoNodesAndTheSignerDateNoUpdateInTheFuture` and `TestRecoveryOutranksChangesThatFollowAnUpdateInTheFuture`. `TestLostLaunchOfAWrongClockUndoesNoLaterLaunch` is expected to fail.
