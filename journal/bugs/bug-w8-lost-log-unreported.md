# W8: a lost log was neither counted nor repaired

A model tester found this bug.

**How it showed.** A running member's newest log was deleted or truncated. A minute later its rounds were still missing, while `missing_column_count` and `damaged_read_count` were 0.

**Cause.** The store told only the caller that happened to find a loss, and each of some thirty callers had to pass that on. A commit reloaded the log silently, and many readers dropped the error.

**Fix.** The store itself records each range of rounds whose items are lost, become unreadable or return (`store/changes.go`), and counts the damage. The node raises `core.StoreChanged` for each range. Backfill, the searches for seals and certificates, and the checks of parents and equivocation then look at it again. `ListRounds` returns the readable rounds with an error that names the others. A deleted `segments` directory is created again.

Correcting each caller was rejected, because the next caller would repeat the mistake.

**Cost.** `damaged_read_count` counts an unreadable segment once, not once for each request.

**Test.** `TestLossThatACommitFindsIsReported` failed with the report removed. `TestEachFailedFileOperationCostsOnlyTime` fails each distinct file operation of a running member, alone and in bursts (145 call stacks in one run). No verdict may regress, and every round must get its event and its columns.

The reproducer passed if the loss was only counted. It now requires every round to be stored again.
