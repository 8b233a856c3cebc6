# P710: batches of small entries made other namespaces miss the next round

**Found by** a model tester of the write path, on real processes.

**Trigger.** One namespace has a backlog of entries of 32 bytes. Submissions that arrived in the last quarter of an interval missed that round.

**Cause.** Early packing kept one row free of data, but the index of those entries filled it. At the cutoff, the capacity also left out the rows of that index.

**Fix.** If the planned index exceeds half a row, early packing leaves half a row free of data and index. The capacity at the cutoff covers the index and that half row.

**Cost.** The index is still encoded after the cutoff, which can delay the release. A round whose encoders are behind may get one further row after the cutoff.

**Test.** `TestSmallSubmissionIsInTheNextRoundBesideBatchesOfSmallEntries`.
