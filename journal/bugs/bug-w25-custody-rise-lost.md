# W25: a confirmed custody rise was lost with the disk

**Found by** the simulator (seed 51030), whose checker then exempted it. A model tester showed it on real processes (`history/known11_custody_rise_lost.py`).

**How it showed.** `PUT /v1/custody` succeeded inside a partition. After a wipe, the member answered `not_custodied` for 16 columns.

**Cause.** The reply waited only for the node's own disk.

**Fix.** The node's ID now determines the sample of its record check. The reply waits until most members of that sample, at each of its four sizes, report the new count from their disks. Every later check therefore asks one that has it.
Until then the status shows the previous set, also after a restart. The exemptions of the checker and the simulator are gone, and seed 51030 passes without them.

**Cost.** A rise dials up to 127 members, and each writes its directory early, at most once a second. Summaries have two more bytes. A member of an earlier release counts once its directory's digest is equal, which does not prove a write.
The reply is `not_ready` while 8 of the first 15 members are down. By calculation that affects 3 in 100,000 nodes with a tenth of the members down, and 5% with 30% down. Such a node still backfills and serves the columns.

**What remains.** A rise by `group_count` or by stake does not wait. It is lost only if its record reached nobody, and the configuration or that registry is lost too.

**Tests.** `TestRiseIsPromisedOnceMostMembersHaveStoredIt` and `TestRiseIsPromisedAmongMembersOfAnEarlierRelease`.
