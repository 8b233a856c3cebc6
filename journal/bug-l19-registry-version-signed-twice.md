# L19: two copies signed the same registry version

**Found by** a model that listed the documented limits. If two offline copies of the operator's directory changed the registry, nodes kept the higher version or digest. The other change vanished without a message, and the next command overwrote its file.

**Cause.** A registry does not name its predecessor, so the commands took "higher" for "derived from".

**Fix.** Until it is sent, `registry.bin` carries its lineage: its ancestors, and the members that it changes. `registry` commands and `network update` refuse, and name the members that differ, unless one of these holds:

- The network's registry is an ancestor, or is older than all of them.
- It is newer, and has every unsent change.

Sending repeats the check at each node, in the order that concurrent updates use. Nodes keep their tie-break, so they still converge.

A separate history file was rejected on paper, because an operator with an offline key carries only `registry.bin` to the machine that sends. The lineage is encoded as removals after the last member. A whole registry has no base to remove them from, so readers ignore them. The program of 81e0f60 read such a file.

**Limits.** Copies that send to two sides of a partition both succeed. The loser is told at its next command only if both have the same version. An unsent file of an earlier release has no lineage, and gets only that check too.

**Review.** A second model agrees with the limit. Only a quorum of nodes could refuse one side of a partition, and removing dead members must work exactly when no quorum is left. Naming the predecessor in the signed head would expose the fork later but not prevent it, and nodes of 81e0f60 could not read such a registry. One operator's directory never has the problem.

**Test.** `TestRegistriesOfTwoOfflineCopiesLoseNoChange` fails without the fix. `TestOnlyOneSideOfAPartitionAcceptsARegistryVersion` is expected to fail.
