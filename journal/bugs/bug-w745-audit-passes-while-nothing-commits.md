# W745: `audit` passed while no quorum could vote

A model tester found this on real processes.

**Trigger.** Most voters answer requests but cannot vote, because their syncs fail or they await vote reports. Nothing was acknowledged, and `audit` exited with 0 and called the quorum safe.

**Cause.** The margin counted the voters that answer. The audit looked at commits only to refute a lost margin.

**Fix.** If a publisher answers, no margin is lost, and the last committed round is over five intervals old, the audit waits up to five intervals from its start for a commit. Without one it reports `commits_stalled` and an unconfirmed quorum, and exits with 1. The wait keeps a clock that is ahead from failing a healthy network.

**Cost.** Such an audit takes at least 25 s, or a minute at the default interval.

**What remains.** A node's `/v1/coverage` still counts the voters that answer, and so does an audit while the network commits: a minority that cannot vote does not lower the margin. The publisher's `status` reports `not_acknowledging`.

**Test.** `TestAuditReportsAStallOnlyWhileAPublisherIsUpAndNothingCommits`. `TestAuditCountsNoVoterThatHasStoppedVoting` is expected to fail.
