# W724: a directory from before the first launch replaced a confirmed update

**Found by** a model that reproduced the documented limits on real processes. The reachable nodes were wiped, so they looked like a new network, and an update was signed without the voters. Its version was the time, so it superseded the confirmed updates of the other nodes.

**Fix.** While neither the directory nor a bootstrap node knows a launch or a round, a version is 2^50 plus the time in milliseconds. That keeps such updates in order, and below every launch.

**Cost.** Such a change is discarded if the network turns out to have run. A key rotation from such a directory is a conflict instead.

**Test.** `TestUpdateWithoutAKnownLaunchRanksBelowAnEarlierLaunch`.
