# W708: a missing, damaged, linked or unlisted segment gave a final `expired`

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** A segment is deleted, is a link to an absent disk, lies beyond the keys that a server lists without `start-after`, or has a flipped bit in a later header of an entry. Alt-DA answered 404.

**Cause.** Every absence in an archive with a segment confirmed expiry ([W248](bug-w248-damaged-segment-reports-expiry.md), [W500](bug-w500-empty-archive-confirms-expiry.md)).

**Fix.** Only an omission does: a record of the round, or a verified segment that keeps the round and lacks the namespace or the reference. All segments of the entry are verified first. Directories follow links, and buckets skip the keys before `start-after`.

**Cost.** In an archive of release 0.6.0, the rounds before its start and in its gaps are `unavailable` until `--from-round` accepts them.

**Test.** `TestOnlyTheStartAndOtherNamespacesAreExpired`, `TestDamagedHeaderOfASpanningEntryIsNoOmission`, `TestDiscardedRoundDoesNotStandForAMissingSegment` and `TestListFollowsLinksAndKeepsDanglingOnes`.
