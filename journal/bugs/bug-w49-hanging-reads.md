# W49: a node whose reads hung stayed healthy

A model tester found this bug.

**How it showed.** Reads of one log blocked all read workers. The node served nothing, but `/readyz` gave 200.

**Cause.** Health watched only the commit and verification workers.

**Fix.** `vfs.ReadMonitor` tracks each open and read of the store, and one that takes 20 s raises `store_failure` with the file's name. The age of a pool's jobs was rejected as the measure, because a scrub job can take a minute on a working disk, and API reads use no pool. The node still serves nothing while its read workers are blocked.

**Cost.** Each open and read takes a mutex twice.

**Test.** `TestHangingReadIsAStoreFailure` failed before the fix.
