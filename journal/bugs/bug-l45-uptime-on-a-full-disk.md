# L45: Voters with full disks lost their uptime at each restart

Found by a model tester, by reading, and shown in the simulator. It was not released.

**Trigger.** Most voters have full disks, and restart more often than once per 1/64 of the window (6.75 hours by default), as under a supervisor that reacts to the health check. No mark ever rose, so nothing expired and the disks stayed full.

**Cause.** The state with the uptime had no reserved space. It was also written only after a successful pruning, and the write of the store's oldest round fails on a full disk until a whole segment has expired.

**Fix.** The state has reserved space, and its write depends only on that of a rollback. Test: `TestUptimeAddsUpAcrossRestarts/full_disks`.
