# P706: Every certificate request downloads the round's whole index

Open. A model tester found it on real processes.

64 requests for the certificates of entries of one round with 40,000 entries made the nodes send 120 MB. Each document needs about 12 kB of that index. With 32 concurrent requests, a member's own wait for a round rose from 1.2 s to 2.3 s.

## Cause

`addIndex` in `internal/read/reader/bundle.go` reads every cell of the index, without the cache and the download budgets. Its request has no priority, and the zero value is that of the round in progress.

## Test

`TestBundleReadsOnlyTheIndexCellsThatItNeeds` is expected to fail. It counts the bytes, and does not check the priority.
