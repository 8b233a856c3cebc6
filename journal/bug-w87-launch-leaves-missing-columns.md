# W87: rounds that a launch gave up counted as missing on every node

**Found by** a model tester, on real processes, after the fix of [L30](bug-l30-node-returns-after-launch.md).

**How it showed.** A member returned after a confirmed launch, and the other nodes learned the sealed rounds that only it had. Too few of their columns existed, so `missing_column_count` stayed above 0 everywhere, which blocks the upgrade procedure.

**Cause.** A sealed round counts even if it is superseded, because an ordinary failover must keep it recoverable. Nothing marked the rounds that the operator had given up.

**Fix.** A launch raises the term counter by at least 2^20. If that step separates a superseded header from the chain's header with its number, its columns are not counted while no member has them, and it raises no `data_lost`. Backfill still takes the columns that exist.

**Cost.** A scan reads two headers for each sealed round that is superseded.

**Limit.** Counters of different configurations cannot be compared. A given-up round still counts if an update started before the new chain reached its number.

**Test.** `TestSupersededRoundIsMissingUnlessALaunchGaveItUp` fails without the fix.
