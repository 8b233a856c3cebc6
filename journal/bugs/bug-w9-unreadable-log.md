# W9: an unreadable log was never repaired, and could stop pruning

A model tester found this bug.

**How it showed.** With persistent EIO on one old log, its rounds stayed `backfilling` while `missing_column_count` was 0. If opening failed, `oldest_round` stayed 1.

**Cause.** A read error was taken for a replaced log, whose reload listed the items again. Backfill counted nothing for a failed listing, and pruning gave up after one.

**Fix.** A segment whose log cannot be opened, or whose last descriptor cannot be read, is unreadable as a whole. Its rounds count as missing, `store_failure` names the file, and pruning treats them like rounds without a header. After 30 failed checks, and a successful write of another file, the store renames the segment, so that backfill can store its rounds again. A start does so at once for the newest segment.

Renaming alone could turn a transient fault on every node into a loss. So the store keeps trying the renamed log, and copies back what it can read. It overwrites no renamed log, and deletes one only when it is copied or expired.

**Cost.** A bad sector at a log's last descriptor makes that segment unavailable for 30 s, and it then occupies its space twice until it is copied. The verdicts in a log that stays unreadable are lost, as with a deleted log, and those rounds are sampled again. A file that cannot be renamed needs the operator.

**Test.** `TestRoundsOfAnUnreadableLogCountAsMissingAndResumeAfterwards` failed before the fix. `TestUnreadableLogIsNeitherAbsentNorLost`, `TestQuarantinedLogIsSalvagedOnceItIsReadable` and `TestQuarantinedLogIsPruned` cover the store.

The reproducer injects errors by path, so they also hit a replaced log, and it could only check the count and the pruning. Its new case `--follow-file` binds them to the file, and requires the repair.
