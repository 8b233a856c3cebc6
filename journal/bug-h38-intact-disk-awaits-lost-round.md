# H38: a publisher with all its keys refused data for an hour

**Found by** a model that adapted the reproducer of W31, on real processes. A restarted publisher had its ledger and its token table, but a round of reduced durability was unreadable. It refused new data with `not_ready` for an hour.

**Cause.** The fix of [W32](bug-w32-unreadable-round.md) exempted only rounds in which a stored submission starts, and which the stored token table covers. That left out rounds with only a record, the last round of a large submission, and a round whose acknowledgement was stored just before a crash.

**Fix.** `storedRounds` judges keys and tokens separately. The header shows the first two cases, by its index size and its fragments. In the third, the publisher still waits two minutes for the round, which may hold a revocation, and then holds nothing back.

**Limit.** If the round's header is lost too, nothing shows whose round it was, and the hour still applies.

**A record after the stored table.** The hour also applied if the publisher crashed before it applied a committed round with only a record, and that round was then lost on every node. The note that a reply was delivered makes such a round about a second after each acknowledgement, so 3 of 10 runs of W31's set-up under CPU load ended this way. Skipping the round would be wrong for a restored disk: the record can hold a retry key which that disk lacks, and nothing stored tells the two cases apart.

Such a key can only name an earlier submission, whose digest is known. So after the two minutes, the publisher refuses only bytes that equal an earlier submission's and have an unknown key. It keeps probing the round, and reads it once it returns. `TestLostRecordAfterTheStoredTokenTableHoldsBackNoSubmission` failed without that.

The hour stays for an unapplied round in which a submission ends, and for another publisher's round. Any bytes may repeat that submission, and a disk that crashed before the acknowledgement looks like one that was restored after it.

**An attempt.** [`bug-h38-signed-digests.patch`](bug-h38-signed-digests.patch) stores each submission's digest and key when its last round is signed. After the two minutes, only those are refused. It passes the expected failure below and the publisher's other tests, and was not run on real processes. It is not applied, for three reasons:

- Every round with data needs another `fsync` before it is stored.
- It helps only if that write survives while the publisher's own copy of the round, which is the next write to the same volume, does not. A restored or full disk lacks both.
- The publisher no longer reports a stall, so a standby that could answer the retry does not take over.

A further model's review found that this attempt was rejected for its cost and has not failed, so applying the patch while keeping the stall report is left to try.

**Tests.** `TestPublisherWithItsDiskAwaitsNoRoundThatHasOnlyTokens`, `TestPublisherWithItsDiskAwaitsNoLastRoundOfALargeSubmission` and `TestStoredKeysHoldBackNoSubmissionIfOnlyTheTokenTableIsOld` failed without the fix. `TestLostRoundOfAnUnacknowledgedSubmissionHoldsBackNoOtherData` shows the remaining hour and is expected to fail.
