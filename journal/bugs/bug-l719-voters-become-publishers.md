# L719: voters that became publishers shrank the quorum

A model tester of earlier leads found this. Three of five voters committed an entry, and two of them restarted as publishers with new disks. The two uninformed voters then were an election quorum of three, and the entry left `list`.

**Cause.** A seat stops counting as soon as its record says publisher, but its earlier votes still count in the quorums of the past.

**Fix.** Each vote stores the number of voters at its time, and a poll reports it. The intact voters must be half of the count at the newest vote, so a converted voter is treated like a wiped one until the next vote. The operator's commands and the end of a list had the same mistake, and now use the count of their newest proof.

Signing the roles in the registry was rejected. It would change the registry's format and every certificate, and add a step for each standby. Later quorums need no handover: a converted voter signs nothing, so a quorum of the former voters is also one of the remaining ones.

**Cost.** Two fields in `VoterState`, and one in the stored vote. A vote of an earlier release has no count until the next one.

**Tests.** `TestVotersThatBecomePublishersCannotHideACheckpoint`, `TestVotersThatBecamePublishersCountAsLost` and `TestVoterThatBecameAPublisherCountsTowardTheHalf`.
