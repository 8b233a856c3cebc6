# W20: expired rounds looked lost after a shorter round interval

A model tester found this bug.

**How it showed.** A new member backfilled pruned rounds without end. If the update was sent over 64 rounds after its signing, `list` and `audit` also reported them as lost.

**Cause.** A shorter interval lengthens the window in rounds, and members' claims to have pruned counted only outside that window. Readers corrected for this by the round of the signing.

**Fix.** Members and readers also accept the claims for a round outside the shortest window of any configuration, if the signed release time at the claimed bound has expired.

The first header of the new configuration was rejected as the boundary, because finding it takes a search, and members adopt an update at different times.

**Cost.** After such an update, a reader sends one more request to prove an expiry.

**Test.** `TestBackfillEndsAtPrunedRoundsAfterAShorterInterval` and `TestRoundsPrunedBeforeADelayedUpdateExpireByTheirReleaseTime` failed before the fix.

## The claimed bound had no header

A model found this by reading the fix. Pruning stops after the last expired header, so the bound can be a round that nobody stored, as in [P31](bug-p31-given-up-round-without-header.md). Its release time was then unknown. A new member answered `backfilling` for the pruned rounds, and a reader `unavailable`.

A later header now proves the expiry too, however many rounds lie between. A member takes the first one in its store. A reader requests 64 rounds at a time, at doubling distances, and bisects if it has passed the expired ones.
While the first later header has not expired itself, nothing proves the expiry, so the answers are not definitive until then.

`TestBackfillEndsAtAPrunedBoundWithoutAHeader`, `TestBackfillEndsBelowALongRangeWithoutHeaders`, `TestRoundsBelowAPrunedBoundWithoutAHeaderExpire` and `TestRoundsBelowALongRangeWithoutHeadersExpire` fail without the fix. The case was not shown on real processes.
