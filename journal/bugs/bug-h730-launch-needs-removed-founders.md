# H730: after a total wipe, a launch needs the removed founding members

**Found by** a model that tested the operator's tools. All stores were wiped long after the members of the first registry had been removed, and `network launch` failed with every registered node up.

**Cause.** Without any round, an election needs the consent of the network's first committee, also after a launch. That keeps later members from starting a second chain.

**Open.** The status and the manual now name `--replace-committee`, which ends the wait. No fix was tried. A launch could waive the first committee's seats that have left the registry.

**Test.** `TestLaunchAfterATotalWipeNeedsNoRemovedFounder` is expected to fail.
