# H38: a publisher with all its keys refused data for an hour

**Found by** a model that adapted the reproducer of W31, on real processes. A restarted publisher had its ledger and its token table, but a round of reduced durability was unreadable. It refused new data with `not_ready` for an hour.

**Cause.** The fix of [W32](bug-w32-unreadable-round.md) exempted only rounds in which a stored submission starts, and which the stored token table covers. That left out rounds with only a record, the last round of a large submission, and a round whose acknowledgement was stored just before a crash.

**Fix.** `storedRounds` judges keys and tokens separately. The header shows the first two cases, by its index size and its fragments. In the third, the publisher still waits two minutes for the round, which may hold a revocation, and then holds nothing back.

**Limit.** If the round's header is lost too, nothing shows whose round it was, and the hour still applies.

**A record after the stored table.** The hour also applied if the publisher crashed before it applied a committed round with only a record, and that round was then lost on every node. The note that a reply was delivered makes such a round about a second after each acknowledgement, so 3 of 10 runs of W31's set-up under CPU load ended this way. Skipping the round would be wrong for a restored disk: the record can hold a retry key which that disk lacks, and nothing stored tells the two cases apart.

Such a key can only name an earlier submission, whose digest is known. So after the two minutes, the publisher refuses only bytes that equal an earlier submission's and have an unknown key. It keeps probing the round, and reads it once it returns. `TestLostRecordAfterTheStoredTokenTableHoldsBackNoSubmission` failed without that.

**An unacknowledged submission.** The hour also applied to an unapplied round in which a submission ends. Any bytes might repeat that submission, because a disk that crashed before the acknowledgement looked like one that was restored after it.

The publisher now stores a tentative record of each submission when it signs the last round. After the two minutes it refuses only those digests and keys.

- The records of a round are one line of the ledger, and are read together or not at all. A subset would let a retry be published twice.
- The format is that of 0c6ec55's tentative records, from which every later release only takes a key that the round has too. The records of 0c6ec55 itself are not used, because a standby may have received only some.
- The publisher reports no stall. A standby that lacks the round would take over, and refuse every customer for the hour. One that has read the round could have answered the retry, which now waits.

**Cost.** Each round in which a submission ends needs another `fsync`, before the publisher stores the round. The release does not wait for it. The fix was first rejected for that cost.

The hour stays for another publisher's round, and for a disk that lacks the records because it was full, or was restored to before the signing. Nothing then shows which bytes the round held.

**Real processes.** The publisher restarted with its disk of the moment between a release and its commit, without its rounds, while the only other node with the round was down. Before the fix it refused new data for all of the 170 s observed. With it, publishing resumed after 129 s, and retries got 503. Once the node was back, the retry got the original reference, also after a rollback to 81e0f60.

**Tests.** `TestPublisherWithItsDiskAwaitsNoRoundThatHasOnlyTokens`, `TestPublisherWithItsDiskAwaitsNoLastRoundOfALargeSubmission`, `TestStoredKeysHoldBackNoSubmissionIfOnlyTheTokenTableIsOld` and `TestLostRoundOfAnUnacknowledgedSubmissionHoldsBackNoOtherData` failed without their fixes. `TestExpiredRecordsOfALostRoundAreNotReadInPart` fails if a line is read in part, as in the first draft.
