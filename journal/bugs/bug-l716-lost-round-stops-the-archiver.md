# L716: one lost round kept all later ones out of the archive

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** No node supplies one round. The archiver retried it until the later rounds began to expire.

**Cause.** The archiver had one position.

**Fix.** It defers that round, stores the others, and retries one deferred range in each attempt; see [the inventory](../decisions/archive-inventory.md).

**Cost.** Each retry can delay new rounds by a timeout. When the lost round expires, the archiver still exits with status 1 unless the loss was accepted.

**Test.** `TestLostRoundsKeepNoOtherRoundOutOfTheArchive`.
