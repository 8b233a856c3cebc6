# L712: an archiver that reached one cut-off member reported no lag

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver's site loses its uplink and has one member. The lag stayed near zero until the data had expired.

**Cause.** Any poll that returned the known checkpoint reset the lag.

**Fix.** The lag comes from the release times of rounds. Only the active publisher or half of the voters can confirm that there is no later round, and `--once` needs that too. Release times alone raised a false alert for a publisher whose clock is behind.

**Cost.** Without that confirmation the lag grows, and `--once` exits with status 1 after it has stored what it found.

**Test.** `TestLagFallsOnlyOnEvidence`.
