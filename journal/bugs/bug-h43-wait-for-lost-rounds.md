# H43: the wait for lost rounds had no documented end or remedy

A model tester showed this on real processes.

**How it showed.** All nodes were restored to before a key rotation, whose base counts rounds that no backup has. The publisher was elected, but acknowledged nothing. For two minutes its status named no time, and neither the status nor the manual named a remedy.

**Cause.** The wait is the fix of [W32](bug-w32-unreadable-round.md), and it stays. The publisher cannot tell lost rounds from those of a node that is down, and a checkpoint still counts them, so a retry could be listed twice. A confirmed launch does not change that checkpoint.

Only a new base makes the rounds invalid. That remedy was itself delayed by up to two minutes, because a running scan of the chain kept its old target.

**Fix.** A checkpoint of another configuration restarts the scan. The status gives the longest wait from the start, and names the command. The manual lists the operator's choices.

**A wiped network.** A second model tester deleted every store after a rotation. Sending the updates again restored a base whose rounds no node had, and `--base-round` had no readable round to name.
`--rotate-publisher-key --base-round none` now signs an empty base, which nodes already understood. The value is not 0, because 0 meant "the newest round" in 81e0f60, and a script that passes it must not revoke the chain.
It also ran on real processes after a replacement, together with a registry key rotation, and with a pruned window, a stopped member and tokens.
Without that remedy, one run on real processes acknowledged data again 62 minutes after `--replace-committee`, and reported the wiped rounds as lost.

**Cost.** A configuration update during a scan starts its two minutes again.

**Tests.** `TestBaseBeforeALostRoundEndsTheWaitForIt`, `TestEmptyBaseResumesPublishingAfterAllStoresAreWiped` and `TestUnreadableChainNamesTheCommandThatEndsTheWait` fail without the fix.
