# W109: harmful removals needed no confirmation after a key rotation

**Found by** a model tester, on real processes. After a publisher key rotation with a standby down, `registry remove` of that standby, or of the only full-custody node, succeeded without a confirmation.

**Cause.** A record with a revoked key loses `IsPublisher`, so the check took that standby for a second full-custody node.

**Fix.** The check uses `CanVote`, which is false for both kinds of publisher.

**Test.** Two cases of `TestHazardsAndWarnings` fail without the fix.

**What remains.** A model tester showed on real processes that both hazards are still missing while a standby of 81e0f60 runs with the old key. That release then signs a new record without a countersignature, which looks like that of a full-custody node. No fix was tried, because the directory no longer shows that the node was a publisher. `TestRemovalOfAnOutdatedStandbyWithARevokedKeyIsAHazard` is expected to fail.

**Closed.** A program of 81e0f60 can no longer connect, and the current one keeps its countersignature. The test of that program is deleted.
