# P38: repeated snapshots congest the link and stop acknowledgements

## Found

A model found it on real processes, with 4,000 tokens (450 KB), 4 voters that receive 3 Mbit/s, and a 4 s interval. Submissions of 200 bytes took 7 to 17 s, some warned of reduced durability, and then they got 503.

## Cause

It came with the fix of [W32](bug-w32-unreadable-round.md#tokens). A proposal was repeated every 500 ms with its snapshot, although the first copy was still queued. Later proposals and proofs waited behind the duplicates. Voters answered each repetition of a claim with their snapshot too.

## Fix

- A proposal has its snapshot once on each connection. A voter that cannot check the proposal yet keeps it in memory until the repetition.
- A voter with 256 KiB of unanswered snapshots leaves the next table to another, so one outside the quorum builds up no backlog.
- A voter sends its snapshot once for each claim and connection.

## Test

`TestRepeatedProposalHasItsSnapshotOncePerConnection`, `TestVoterWithAnUnansweredLargeSnapshotLeavesTheNextToAnother` and `TestSnapshotOfAnUncheckedProposalIsStoredAndReportedOncePerClaim` fail without the fix.
