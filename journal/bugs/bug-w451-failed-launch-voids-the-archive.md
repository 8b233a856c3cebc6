# W451: a launch that gave up nothing made an archive disown its history

A model tester found this by reading the fix of [W250](bug-w250-archive-ignores-a-launch.md), and showed it on real processes. No release had it.

**Trigger.** Most nodes are wiped and the one intact voter is down. `network launch` signs its update for a new chain, and fails before the confirmation. The voter returns, and a second launch continues the old chain, so no round is given up. `list --archive` then reported every expired round as `expired` and given up, and no later update could undo that.

**Cause.** The archive took the lowest `launch_round` of all launches. Also, a command that was confirmed a second time for another chain did not sign again.

**Fix.** A launch also names the configuration of the checkpoint that it inherits. A launch after that configuration was not continued, so it limits only its own branch. A first version judged the launches from the oldest on, and so lost the network's first launch to the interrupted one; only the run on real processes showed that. The command signs again when the inherited round changes.

**Limit.** If the old chain continues without a second launch, the first one's round stays in force. That needs most voters to look intact, so the round is that of their backup, and the archiver stores the retained rounds after it again. It misses some only if that backup is older than the retention window.

**Test.** `TestArchiveKeepsTheRoundsOfALaunchThatIsNotContinued` failed before the fix. On real processes, both the second command and the second confirmation of one command now keep the whole list.
