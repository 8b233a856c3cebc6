# H260: After an upgrade from 0.2.0, a rotation warns about a round that had expired

**Trigger.** `TestUpgradeOfReleasedBinaries/0.2.0`, which needs the released binaries and so does not run in CI, failed once. `network update --rotate-publisher-key --rotate-registry-key` refused, because the voters had no record of the committee of round 6. Nothing was signed. The other releases passed.

**Likely cause (read, not traced).** Nodes of 0.2.0 prune independently, so most members still had round 6 when the publisher's first record began at round 7. Since [S53's fix](../decisions/retention-of-late-rounds.md), such a round stays for a further window, and the command counts it as retained.

**Cause (shown by a test).** The first proof of the upgraded network has no list, and a node that learns it bisects its own stored headers. A voter that missed that proof took the publisher's list instead, which starts at the publisher's oldest round. That this caused the one failure with released binaries is inferred.

**Closed.** A node with an empty record now also reads its stored headers below the first list that it learns. It trusts its own store there as it does for a checkpoint of format 1, and no checkpoint can extend a record downward. `TestRecordIncludesTheStoredRoundsThatThePublisherHadPruned` failed before the change.
