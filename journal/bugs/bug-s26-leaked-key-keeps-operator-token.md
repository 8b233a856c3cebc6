# S26: a leaked key left an operator token after its rotation

**Found by** a model tester, on real processes. It was caused by the fix of [W38](bug-w38-operator-token-after-rotation.md).

**How it showed.** A member ran as a standby with a leaked publisher key. After the rotation, its API token still published and created tokens.

**Cause.** Entries survive a rotation, and a record with the revoked key counted as a publisher that awaits the new one.

**Fix.** After a rotation, a secret is admitted only if one of its publishers has a record with the current key. Otherwise the answer is 503 with the remedy. Revoking the entry was rejected, because an honest standby that is down would lose its token for good.

**Cost.** That standby looks like the thief's node, so its token is refused until it runs with the new key. The reproducer of W38, which expects 200, now gets 503.

**Test.** `TestOperatorTokenIsSuspendedUntilItsPublisherHasTheRotatedKey`.
