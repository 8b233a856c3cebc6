# S6: one member's seal requests stalled a node's reads

**Found by** a model reviewer, with a mock member that sent about 10,000 requests a second. After 40 s a full-custody node had 310,000 pending jobs and over 700 MB, and other reads took over 30 s.

**Cause.** Each request for a stored seal started a job, and the worker pools rely on each component to bound its jobs.

**Fix.** A peer has at most one such job, across reconnections. Further requests are dropped, and an honest peer repeats them with its next poll.
The package's other jobs need a signature of the publisher key, or are bounded per round. Keeping the rate limit across reconnections was not needed.

**Cost.** A poll that overtakes the previous one's read waits for the next, at most 3 s later.

**Test.** `TestBurstOfSealRequestsCausesOneReadForEachPeer` failed without the fix. In one run of the unchanged reproducer, the node had no pending job and 238 MB after 1,028,864 requests, and the slowest other read took 68 ms.

The reproducer now also fails if the node exits or stops answering, has over 1,000 pending jobs, or exceeds 500 MB.
