# W108: nodes without any round reported a backfill

**Found by** a model tester, and repeated on real processes. Before a launch, every wiped node reported "Backfilling 1 columns of earlier rounds".

**Cause.** `missing_column_count` is at least 1 while a node cannot tell whether peers know rounds that it lacks, so that 0 always means complete. The problem list took that value for a download.

**Fix.** A node that knows no round reports no `backfilling` problem. The count stays, because absent members may have rounds, and the API reference now explains it.

**Test.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` checks the problems during its pending launch, and fails without the fix.
