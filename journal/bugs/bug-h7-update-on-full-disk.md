# H7: a configuration update on a full disk stopped pruning

**Found by** two model testers, on real processes. A member whose disk was full when an update arrived never pruned again, so its disk stayed full.

**Cause.** The node adopted an update only after it had written it. Without the update it could verify no later header, and it prunes by the newest round that it knows. So the write needed space that only the write could free.

**Fix.** The node adopts an update once the write has ended, with any result, and repeats a failed write. The same holds for an update with a new registry key.

Only one reader depends on durability. A key rotation takes a voter's reported version as proof that it will sign no receipt of an earlier configuration, even after a restart. So `UpdatesReply.newest_version` is now the durable version. A grant needs no durable update: after a restart with an older configuration, the voter signs nothing for the granted term and grants no lower one.

The report suggested verifying headers with the unwritten update without voting. That would give a node two configurations, and was not built.

**Cost.** A node that restarts before the write succeeds learns the update from its peers again.

**Test.** `TestUpdateOnAFullDiskIsAdoptedButReportedOnlyOnceItIsDurable` fails without the fix. It replaces `TestUpdateIsAdoptedOnlyOnceItIsDurable`, which asserted the cause, and checks the reported version in its place.
