# T705: tests that passed only with their seed

A few more bytes in unrelated messages made these simulator tests fail.

**`TestMemberThatLacksCPUTimeGivesUpSamplesAndThenLeaves`** required that a member sends under two thirds of its usual samples in its first slow round, as evidence of revoked reservations. At 754bae65 that failed with 9 of 12 seeds, and passed with the test's seed even without `revokeReservations`, so it measured only the variance of the samples. That assertion is deleted, and the others compare with the mean of three rounds. With 6 and with 48 rows, no seed showed a revocation, so that function may gain nothing. `TestMemberThatLacksCPUTimeRevokesALateReservation` injects a reservation with a late slot, and fails without it.

**`TestFalseClaimCausesOnlyOneDownloadOfAllRows`** failed while every `CheckpointReply` had 200 more bytes: the member had not sampled the round ten minutes after the last column returned. Only readers need those bytes, so nodes no longer get them, and the test passes unchanged. Why the member waited so long is not traced; the backoff of its gatherings doubles up to 12 times.

**`TestSlowUplinkLeavesCapacityForRetransmissions`** showed a real fault: see [P27](bug-p27-waiting-clients-time-out.md).
