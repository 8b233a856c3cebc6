# W242: one node's old records lowered a consent

A model tester found this by reading, and showed it on real processes. It was on main for a few minutes, and in no release.

**Trigger.** A network of 0.5.0 is upgraded. Its only bootstrap node is cut off from the members while one of them raises its count from 48 to 128, and the rise is promised. `registry consent` then limited that member to 48, without a hazard, so seals and readers ignored 80 advertised columns. By reading, a dishonest bootstrap node could also serve each full-custody node's first record, which has 8 columns, and an explicit lowering had the same flaw.

**Cause.** The limit came from one node's directory, limited by that node's registry.

**Fix.** Before any limit falls, the command reads the affected buckets from the voters, and needs the answers of an election quorum. A promised rise is on the disks of another such quorum. The request lists the known fingerprints, so that a voter sends only what differs. A dry run asks no voter.

**Tests.** `TestOneNodesOldRecordsLowerNoConsent` shows the old result and the new one. The script with real processes gave the limit 48 before the fix, and 128 after it.
