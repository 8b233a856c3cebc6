# P705: A member downloads a large round's index again for every page

Open. A model tester found it on real processes.

A list of 100,000 entries of one round made a member receive about 350 MB for 4.1 MB of records. The effect starts at about 40,000 entries of a namespace in one round.

## Cause

`readIndexPart` in `internal/read/listing` caches two values for a round: the start of the index, and the namespace's records. Records that exceed the member's cache of 4 MiB evict the start, and the next page's read of the start evicts the records. Reading only the records of the page would avoid both.

## Test

`TestPagesOfALargeRoundReadItsRecordsOnce` is expected to fail. With a proportionally small cache, its 20 pages read 19 times the bytes that they need.
