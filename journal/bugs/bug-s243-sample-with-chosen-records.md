# S243: a sample's source could add hundreds of records of its choice

Found by reading. No wrong answer was produced in a run.

**Trigger.** A sample may have 48 pages that the client did not draw, for publishers and full-custody nodes. Members choose their IDs, so colluders can fill whole pages. With full custody, which entries of earlier releases need no consent for, up to 768 of them joined the 1,024 drawn records. The polls for the newest header and for equivocation draw three nodes from all known records, so they favored the colluders far more than a withheld half of a directory does.

**Fix.** `VerifySample` keeps 16 such records, and the publishers.

**Test.** `TestSampleHasFewRecordsThatItsSourceChose` had 255 chosen records before the fix.
