# W20: expired rounds looked lost after a shorter round interval

A model tester found this bug.

**How it showed.** A new member backfilled pruned rounds without end. If the update was sent over 64 rounds after its signing, `list` and `audit` also reported them as lost.

**Cause.** A shorter interval lengthens the window in rounds, and members' claims to have pruned counted only outside that window. Readers corrected for this by the round of the signing.

**Fix.** Members and readers also accept the claims for a round outside the shortest window of any configuration, if the signed release time at the claimed bound has expired.

The first header of the new configuration was rejected as the boundary, because finding it takes a search, and members adopt an update at different times.

**Cost.** After such an update, a reader sends one more request to prove an expiry.

**Test.** `TestBackfillEndsAtPrunedRoundsAfterAShorterInterval` and `TestRoundsPrunedBeforeADelayedUpdateExpireByTheirReleaseTime` failed before the fix.
