# H53: a custody rise before round 1 skipped the disk check

**Found by** a model that tried a [lead](../runs/report-leads.md) on real processes. A member with a disk of 40 MB confirmed an offer of 128 groups before round 1. After round 2, the same offer got 507.

**Cause.** Without a retained round, `checkSpace` also skipped the headroom of 300 rounds.

**Fix.** An offer through the API always needs the headroom, and its caller gets the refusal.

**Limit.** A count from `group_count` or from the stake is still advertised before round 1. Requiring the headroom for those was tried, and stopped a launch on disks of 1 GB: the full-custody node needed 4.4 GB, stayed at 8 columns, and nothing was acknowledged. Such a node reports `disk_low` once the rounds show that its disk will fill up.

**Tests.** `TestRiseBeforeTheFirstRoundMustFitFullFutureRounds` fails without the fix. `TestConfiguredCountOfALaunchNeedsNoHeadroom` fails with the first attempt.
