# W57: an abandoned round counted as missing until it expired

A model tester found this bug.

**How it showed.** A publisher died during a release, and the standby took over. `colonnade_missing_columns` stayed above 0 on every node, which fires `ColonnadeBackfillStalled` and blocks the upgrade procedure.

**Cause.** Every stored header's columns counted, although nobody had or was owed these.

**Fix.** Columns are not counted if no connected member has them, the node has no seal, verdict or certificate of their round, and that round is superseded or given up by a checkpoint. Backfill still takes them if they appear. Leaving out all unobtainable columns was rejected, because that would hide real loss.

**Cost.** Such a column is answered with `backfilling` while the count is 0.

**Test.** `TestUnobtainableRoundIsMissingUnlessItIsGivenUpAndWasNeverPromised` and `TestAnnouncementsOfAnotherVariantAreRetriedWithBackoff` failed before the fix.
