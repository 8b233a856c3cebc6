# H53: a custody rise before round 1 skips the disk check (open)

**Found by** a model that tried a [lead](report-leads.md) on real processes. A member with a disk of 40 MB confirmed an offer of 128 groups before round 1. After round 2, the same offer got 507.

**Cause.** Without a retained round, `checkSpace` also skips the headroom of 300 rounds.

**Attempt.** Always requiring the headroom refused that offer. It also stopped a launch on disks of 1 GB, which works at present: the full-custody node needed 4.4 GB, stayed at 8 columns, and nothing was acknowledged. That is worse, so it was undone. Checking only offers through the API was not tried.

**Test.** `TestRiseBeforeTheFirstRoundMustFitFullFutureRounds` is expected to fail.
