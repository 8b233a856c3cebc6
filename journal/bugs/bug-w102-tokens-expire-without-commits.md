# W102: tokens were lost after a retention window without commits

## Found

A model tester showed it on real processes in 4 of 5 runs, with a window of 40 s, and also on 81e0f60. The quorum was down for longer than the window while the publisher ran, and the publisher's store was then wiped. A valid token got 401.

## Cause

The uncommitted rounds made every counted one expire. The voters still had a [snapshot](bug-w32-unreadable-round.md#tokens), but it named the last round with rows. Without the later headers, nothing showed that no revocation had followed.

## Fix

Every proposal that counts a round now carries a snapshot of its last round, which the checkpoint itself names. A successor accepts that of any counted round after which all are empty, including the first one that it cannot read. The tester's script then passed in 5 of 5 runs.

Accepting the voters' newest snapshot whatever its round would cost nothing, and was not built. It would revive a token that was revoked under a leader of 81e0f60, or while the voters' disks were full.

## Cost and limits

An empty round now costs the same snapshots and the same second write at the voters as one with rows: about 300 bytes for each voter without customers, and 1.25 MB in all for the largest table. W32's cases without a usable snapshot apply here too.

## Test

`TestSnapshotRestoresTokensAfterAllCountedRoundsHaveExpired`, `TestSnapshotOfAnEmptyRoundRestoresTokensBehindALostHeader` and `TestProposalOfAnEmptyRoundHasASnapshotOfThatRound` fail without the fix.
