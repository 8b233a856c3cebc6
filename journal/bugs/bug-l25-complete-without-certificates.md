# L25: a backfilled node reported that it was complete without its certificates

**Found by** a model tester, on real processes. With the publisher and the full-custody node dead, it replaced the disks of 12 members four at a time, and waited for `missing_column_count` 0 after each step.
The data survived, but no node had a certificate or the checkpoint's proof, so `certificate` and `list` failed for good.

**Cause.** The status counted only columns. The searches for both items began 3 to 6 s after the columns, and their first attempts asked only publishers and full-custody nodes.
After a restart or a higher custody count, the scan for missing certificates came up to two intervals later.

**Fix.** A backfill starts a survey at once, which asks the round's sources in turn (`certification/survey.go`). The scan follows each change of the assignment. The count is at least 1 until both have ended.
A round may have no certificate, so a survey also ends after 16 replies without the item, or after replies from all reachable sources if those are at least half.

**Cost and limits.** A node sends up to 16 requests for each round without a certificate, after each start. If it holds such a round and most of its sources are down, the count stays 1 until they return, for at most a day.
A new round's certificate is not counted during the seconds in which its holders fetch it. Seals are not counted either: the data and the certificate do not depend on them.

**Tests.** `TestRollingDiskReplacementKeepsCertificatesAndTheProof` and `TestHigherCustodyIsCompleteOnlyWithItsCertificates` failed without the fix. `TestRoundWithoutACertificateLeavesNoNodeIncomplete` covers liveness. The tester's script passed once.

**A related mistake**, which a model found by reading: a transient read error at the start counted as a missing proof, which an older one could then overwrite. The read is now repeated, and precedes the first write (`TestReadErrorLetsNoOlderProofReplaceTheStoredOne`).

`TestBackfillEndsAtPrunedRoundsAfterAShorterInterval` had replaced the network's registry key to sign its update, so its member banned every peer that sent a proof. It now signs with the real key.
