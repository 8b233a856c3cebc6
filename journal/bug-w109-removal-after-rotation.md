# W109: harmful removals needed no confirmation after a key rotation

**Found by** a model tester, on real processes. After a publisher key rotation with a standby down, `registry remove` of that standby, or of the only full-custody node, succeeded without a confirmation.

**Cause.** A record with a revoked key loses `IsPublisher`, so the check took that standby for a second full-custody node.

**Fix.** The check uses `CanVote`, which is false for both kinds of publisher.

**Test.** Two cases of `TestHazardsAndWarnings` fail without the fix.
