# W75: stale nodes hid lost rounds from `audit`

**Found by** a model that tried a [lead](report-leads.md) on real processes. A deposed publisher and two members were cut off from the others, but not from the auditor. 2 of 12 audits with `--all-rounds` omitted a lost, acknowledged round. They still exited with 1, for the margins.

**Cause.** Any one or two nodes decided a page of headers, and the stale nodes had only an empty, superseded variant.

**Fix.** The audit asks 32 random nodes for their newest headers, and reads each page first from those of the highest term.

**Cost.** An audit sends 32 more requests, and waits 2 s if one of those nodes is silent. If all 32 are stale, their chain is audited.

**Test.** `TestStaleNodesHideNoLostRoundFromAnAudit`.
