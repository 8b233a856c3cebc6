# P706: Every certificate request downloaded the round's whole index

**Found by** a model tester, on real processes.

**How it showed.** 64 requests for the certificates of entries of one round with 40,000 entries made the nodes send 120 MB. With 32 concurrent requests, a member's own wait for a round rose from 1.2 s to 2.3 s.

**Cause.** `addIndex` read every cell of the index, without a cache and the download budgets. Its request had no priority, and the zero value is that of the round in progress. The archive verified the whole index for each request too.

**Fix.** The reader [searches the records by offset](../decisions/partial-index-reads.md#certificates), through a cache of cells with proofs, within the budgets and at read priority. The 64 requests [take 0.3 to 0.7 MB](../runs/heavy-reads.md).

**Cost.** The cache takes up to 2.4 MB in each reader, and a gateway keeps 1 MiB of certificates. At a member, a request for an index above 32 kB waits while a round arrives.
A reference that the index lacks still costs a read of all records, because only that proves `unknown`. A gateway caches those, and a member does not.

**Other requests without a priority.** Those of `sample`, `audit` and the survey of losses run only in clients, which have no round. A member reads headers from its store first. The reads of a publisher's follower and of a voter's index check stay urgent, because commits wait for them.

**Tests.** `TestBundleReadsOnlyTheIndexCellsThatItNeeds` and `TestConcurrentBundlesAreValidAndShareTheirCells` fail without the fix. They count bytes, and no test checks the priority.
