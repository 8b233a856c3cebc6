# T705: tests that passed only with their seed

A few more bytes in unrelated messages made these simulator tests fail.

**`TestMemberThatLacksCPUTimeGivesUpSamplesAndThenLeaves`** required that a member sends under two thirds of its usual samples in its first slow round, as evidence of revoked reservations. At 754bae65 that failed with 9 of 12 seeds, and passed with the test's seed even without `revokeReservations`, so it measured only the variance of the samples. That assertion is deleted, and the others compare with the mean of three rounds. With 6 and with 48 rows, no seed showed a revocation, so that function may gain nothing. `TestMemberThatLacksCPUTimeRevokesALateReservation` injects a reservation with a late slot, and fails without it.

**`TestFalseClaimCausesOnlyOneDownloadOfAllRows`** failed while every `CheckpointReply` had 200 more bytes: the member had not sampled the round ten minutes after the last column returned. Only readers need those bytes, so nodes no longer get them, and the test passes unchanged. Why the member waited so long is not traced; the backoff of its gatherings doubles up to 12 times.

**`TestSlowUplinkLeavesCapacityForRetransmissions`** showed a real fault: see [P27](bug-p27-waiting-clients-time-out.md).

**`TestHubThatClaimsAFastLinkLosesItsChildren`** assumed that every node tries a slow hub again in the third round. After a change of the header hashes, one of the other hubs suspected it just before that release, used other parents, and left it a round later. That happened with 1 of 10 seeds, against 0 of 10 before. A wrong guess was that its avoidance ended late; aligning that changed nothing. The test now applies the same bound to the nodes that had the hub as a parent at that release, requires those to be over half, and applies the bound to all nodes one round later.
