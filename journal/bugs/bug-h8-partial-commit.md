# H8: rounds stayed pending after a transient write error

A model tester found this bug.

**How it showed.** After a few seconds of failed fsyncs during a catch-up, sampled rounds stayed `pending` until a restart.

**Cause.** A commit stored its first groups and then failed. No notice followed for those, so nothing fetched their seals.

**Fix.** A commit has a result for each batch. If the truncation after a failed append fails too, the running store no longer recovers that append, so a batch that was reported as failed does not appear later.

**Cost.** None is known.

**Test.** `TestCommitReportsExactlyTheBatchesThatItStored` fails each operation of a commit in turn. It failed with one result for all batches.

`TestEachFailedFileOperationKeepsThePromisesOfEachRole` does so for a running member, full-custody node and publisher, through their starts and three power losses: about 290, 290 and 520 call stacks. `TestEachFailedFileOperationOnlyDelaysPruning` adds pruning. Neither found a further bug.
