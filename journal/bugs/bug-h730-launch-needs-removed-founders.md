# H730: after a total wipe, a launch needed the removed founding members

**Found by** a model that tested the operator's tools. All stores were wiped long after the members of the first registry had been removed, and `network launch` failed with every registered node up.

**Cause.** Without any round, an election needs the consent of the network's first committee, also after a launch. That keeps later members from starting a second chain.

**Fix.** The registry carries the first committee with a signature of its own. After the launch, a registry in which over a fifth of those seats have left names its present committee instead. Waiving the seats in the election was rejected, because a committee without any remaining seat would then consent to everything.

**Limit.** A registry that an earlier release has signed gets that at its next change. Until then, the status names `--replace-committee`, which ends the wait.

**Test.** `TestLaunchAfterATotalWipeNeedsNoRemovedFounder`.

A registry that 0.6.0 signed last keeps its first committee until its next change. `TestLaunchAfterATotalWipeWithAnEarlierReleasesRegistryNeedsNoRemovedFounder` is expected to fail, and checks the remedy in `status`.
