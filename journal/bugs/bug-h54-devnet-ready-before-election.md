# H54: a devnet reported readiness before its first election

**Found by** a model, from a test that failed on a loaded machine.

**How it showed.** If a member was killed right after "All nodes are ready", no round was ever released. With 12 devnets on two cores, that happened in 49 of 180 starts.

**Cause.** The first election needs every member, and a devnet without a standby did not wait for it.

**Fix.** It waits before it writes `devnet.json`.

**Cost.** A devnet that cannot elect its publisher reports readiness two minutes later.

**Test.** `TestDevnetOutlivesANodeAndReportsItsMissingRounds` can fail under load without the fix.
