# H260: After an upgrade from 0.2.0, a rotation warns about a round that had expired

**Trigger.** `TestUpgradeOfReleasedBinaries/0.2.0`, which needs the released binaries and so does not run in CI, failed once. `network update --rotate-publisher-key --rotate-registry-key` refused, because the voters had no record of the committee of round 6. Nothing was signed. The other releases passed.

**Likely cause (read, not traced).** Nodes of 0.2.0 prune independently, so most members still had round 6 when the publisher's first record began at round 7. Since [S53's fix](../decisions/retention-of-late-rounds.md), such a round stays for a further window, and the command counts it as retained.

**Open.** The record should begin at the floor, or the floor at the first round that the publisher can prove. There is no deterministic test yet.
