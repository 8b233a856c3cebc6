# S13: certificates passed for bytes that were never stored

A model tester found this bug.

## How it showed

A publisher encoded other bytes under a customer's SHA-256. `publish`, `certificate`, `verify` and `sample` succeeded, and only `fetch` failed.

## Cause

Nothing binds the index's SHA-256 to the commitments. Only the data can connect them.

## Fix

`certificate` reads the data and checks its digest before it writes a document. `sample` does so for up to 1 MiB, which covers every alt-DA frame. `verify` says that the digest is the publisher's claim.

The rest stays open. `publish` has no network file, `verify` must work offline and has no data, and the purpose of `sample` is not to download everything. They need a reference that holds commitments which the customer computed. Those depend on how the publisher packs rows, so that is a new format for references and for packing. A customer who distrusts the publisher runs `certificate` or `fetch` after publishing.

A reader that skips part of the data cannot decide. Let the publisher store D', and list it under the digest of D, which differs from D' only in that part. Every cell that the reader gets verifies against the signed header, as it would under the digest of D'. To tell the two cases apart, it must evaluate SHA-256 on an input that it has not read. Reading everything is what `fetch` and `certificate` do.

## Cost

`certificate` downloads all of the data, and fails if that is unavailable.

## Test

`TestOtherBytesUnderTheDigestAreDetected` failed before the fix. `TestSampleOfLargeDataDetectsOtherBytes` is expected to fail.

## Check by another model

The argument holds for `sample`, `verify` and ranges: a SHA-256 says nothing about a part of its input, so a reader without all bytes cannot check it.

It overstates the case of `publish`, which needs no new format. With the network file, it could recompute the commitments of its own rows and download the two rows that it shares. That is a new option with the publisher's whole encoding cost, and proves no more than `certificate` does, so it was not built.

A second model also checked the argument about skipped parts, and found that it holds.

## Checking at the submission

`publish --network` and `Publisher.Verifier` now run the check of `certificate` [before they return the reference](../decisions/retry-keys.md#verifying-the-stored-bytes-s13). The limit of readers that skip data remains.

## Range reads

A range returned bytes of another SHA-256 with status 206 or exit status 0. The first range of an entry now reads and hashes all of it, as the archive does, and later ranges follow the headers that this check has used. So a range no longer rests on a certificate, and needs no check of the configuration. Concurrent ranges share one check. Up to four checks continue for a minute without a caller, because behind a proxy's timeout a large entry would otherwise never get its first range. The first version kept the hash state of a canceled check instead. A model tester showed that this fails if the caller's timeout is shorter than the download of the 96 rows that are read ahead. `HEAD` and conditional requests return no bytes, and still read one cell.

The cost is the download of the whole entry, once for each process and entry, and then that of the range. For 1 GB at 25 Mbit/s, that computes to over 5 minutes before the first byte. `fetch --offset` pays it on every call. A program that built a false reference to read several entries as one range, as the load generator did, must use `FetchAll`.

`TestRangeDetectsOtherBytes` was the expected failure. `TestOnlyTheFirstRangeOfAnEntryReadsMoreThanItsCells` and `TestRangeContinuesTheDigestCheckOfACanceledOne` cover the cost.

`sample` of over 1 MiB and `verify` remain a known issue, by the argument above.
