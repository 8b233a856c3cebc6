# W62: `token list` counted an answered retry as queued

**Found by** `TestDataDirectoriesOfEarlierVersions/version2-retries`, which failed in 3 of 48 runs on a busy machine. No stored data was misread.

**How it showed.** Directly after the reply to a retry, the namespace's queued bytes still included the retry.

**Cause.** The retry's allocation was released with its file, which a job removes after the reply. Reading for the same mistake found a second interval, in which an acknowledged submission had left the queued bytes and was not yet in the totals.

**Fix.** `Submit` releases the allocation before it returns an acknowledgement. The totals change under the mutex of the allocations.

**Cost.** None.

**Test.** `TestAnsweredRetryIsNotCountedAsQueued` fails without the first change. The second interval has no deterministic test.
