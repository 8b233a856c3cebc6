# H95: a node does not download the registry that follows a command's updates

**Trigger.** All nodes are wiped, and have no `registry.bin`. `network update` without a change, which the manual prescribes, timed out after 30 s on real processes. A second command worked.

**Cause.** The node verified the updates, and then waited for another summary before it pulled the registry. Every network now has an update, from its launch. The tests' nodes all had `registry.bin`.

**Fix.** Verified updates start the puller. The test of L52 covers it.
