# W75: stale nodes hid lost rounds from `audit`

**Found by** a model that tried a [lead](../runs/report-leads.md) on real processes. A deposed publisher and two members were cut off from the others, but not from the auditor. 2 of 12 audits with `--all-rounds` omitted a lost, acknowledged round. They still exited with 1, for the margins.

**Cause.** Any one or two nodes decided a page of headers, and the stale nodes had only an empty, superseded variant.

**Fix.** The audit asks 32 random nodes for their newest headers, and reads each page first from those of the highest term.

**Stale nodes of the same term.** Another model tester cut off 9 of 20 members without a failover. 7 of 48 audits omitted the lost round, because only a header of a later term replaced the newest one. Others ended with a false "became readable", because six stale replies ended a page. The audit now takes any newer header, reads the checkpoint for that header, and asks first the nodes that have reached the page's end (`TestStaleNodesOfTheSameTermHideNoLostRoundFromAnAudit`).

**Cost.** An audit sends 32 more requests, and waits 2 s if one of those nodes is silent. If all 32 are stale, their chain is audited.

**Test.** `TestStaleNodesHideNoLostRoundFromAnAudit`.
