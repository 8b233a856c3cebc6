# H701: Voters that stayed up vetoed every checkpoint

Found by three model testers, of the write path, the operator's tools and outside assumptions.

Most voters had lost an eighth of a window in uptime, by one outage or by staggered downtime. The others then reported `wrong_floor` and stopped voting, so nothing was acknowledged with 8 of 9 voters up.

## Cause

A voter called the floor overdue by its own ages, whereas the publisher can only propose what a quorum vouches for. The guard for outages compared round numbers, which rise without a quorum too. The refused proposal stayed open, and every new term inherited it.

## Fix

A voter's own ages are only a reason to poll the other voters. It refuses new rounds if the committed marks, or the reports of a quorum in its last poll, allow a much higher floor. It never refuses a term's first checkpoint for that, nor one that raises the marks. See `../decisions/regained-time.md` for the costs. The peer protocol has two new messages.

Tests: `TestCommitsContinueAfterAnOutageOfMostVoters` and `TestManyWindowsOfDowntimeKeepBothBoundsOfExpiry`. `TestPublisherThatWithholdsTheFloorGetsNoVotesUntilItIsReplaced` is unchanged.
