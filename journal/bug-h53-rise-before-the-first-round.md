# H53: a custody rise before round 1 skipped the disk check

**Found by** a model that tried a [lead](report-leads.md) on real processes. A member with a disk of 40 MB confirmed an offer of 128 groups before round 1. After round 2, the same offer got 507.

**Cause.** Without a retained round, `checkSpace` also skipped the headroom of 300 rounds.

**Fix.** The headroom must always fit.

**Cost.** At a launch with default limits, a full-custody node needs about 4 GB of free space before it advertises more than 8 columns.

**Test.** `TestRiseBeforeTheFirstRoundMustFitFullFutureRounds`.
