# W23: an expiring round dropped other rounds' events

A model tester found this bug.

**How it showed.** During a catch-up, rounds were accepted without a `verdict` event, and an intact node reported `store_failure`.

**Cause.** The store refused the verdict of one pruned round and stored the rest, but a commit had only one result.

**Fix.** A commit has a result for each batch (`store.GetBatchError`), and each stored batch raises its notices. A refusal is no disk failure.

**Cost.** None is known.

**Test.** `TestRefusedVerdictIsNoStoreFailureAndDropsNoOtherEvent` failed before the fix.
