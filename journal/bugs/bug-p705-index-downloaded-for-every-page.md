# P705: A member downloaded a large round's index again for every page

**Found by** a model tester, on real processes.

**How it showed.** A list of 100,000 entries of one round made a member receive about 350 MB for 4.1 MB of records, and a subscription 1.4 GB.

**Cause.** The cache had two values for a round: the start of the index, and all decoded records of the namespace. Records that exceeded a member's 4 MiB evicted the start, and the next page's read of the start evicted the records.
The archive had the same fault: its cache held about one decoded index, so readers of different rounds verified whole indexes for each page and each entry.

**Fix.** A cursor counts records, so a page reads only its own, in cached blocks. The archive keeps a digest for each 512 records of a verified index. [The decision](../decisions/partial-index-reads.md) has the options, and [the run](../runs/heavy-reads.md) the figures: 4.7 MB.

**Cost.** A page of a large round now needs a round trip for its records, where all pages shared one read if that fitted the cache. A cursor that 0.6.0 issued inside a round with invalid records, which no correct publisher signs, now names another position in that round.

**Tests.** `TestPagesOfALargeRoundReadItsRecordsOnce`, `TestSubscribersAtDifferentRoundsReadAboutWhatTheyGet`, `TestPageOfOneEntryReadsFewRecords` and the archive's `TestReadersOfDifferentRoundsVerifyEachIndexOnce` fail without the fix.
`FuzzCachedPagesEqualUncachedOnes` and `TestNetworkAndArchiveAgreeOnCursorsAmongInvalidRecords` guard the entries and the cursors.
