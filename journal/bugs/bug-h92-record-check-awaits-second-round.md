# H92: a record check waited for two live rounds of one term

**Found by** the sweep, in seed 970122, and traced by a model tester. 0.5.0 has the same rule and passes that seed; why it does was not examined.

**Trigger.** A member with a new disk awaits one member that has left, and most of its sample had new disks too. A partition and two failovers leave it one live round in each term. The scenario's rounds then end, and 24 members never accept any. With further rounds, the wait would have ended at the next one.

**Cause.** The second round served only as a margin, so that the intact voters' records reach the readmitted ones. It was a poor clock: each term reset it, and rounds from backups could use it up before any voter was readmitted.

**Fix.** One live round and the quorum of intact or readmitted voters start a timer of one interval. The second round's state is deleted.

**Trade-off.** If backups supplied two live rounds, the margin after the readmission rises from none to an interval. If they supplied one, it falls from about two intervals to one.
