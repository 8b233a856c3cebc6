# P40: the download of the directory times out although it progresses (open)

**Found by** a model tester on real processes. With 6,000 registered members and 0.3 Mbit/s, `audit` and `certificate` fail with "none of the 3 bootstrap nodes supplied the directory".

**Cause.** `--timeout` is meant as time without progress, but `downloadFromAny` applies it to the whole download. A query reports only a complete reply, so the reader sees no progress within one.

**Not fixed.** No fix was tried, because it needs a change of the fetch engine's queries. The error is retryable, and a longer `--timeout` should avoid it.

**Test.** `TestDirectoryDownloadThatProgressesOutlastsTheTimeout` is expected to fail.
