# L712: an archiver that reached one cut-off member reported no lag

A model tester found this in release 0.6.0, and showed it on real processes.

**Trigger.** The archiver's site loses its uplink and has one member. The lag stayed near zero until the data had expired.

**Cause.** Any poll that returned the known checkpoint reset the lag.

**Fix.** The lag comes only from the release times of rounds.

**Cost.** The lag also grows while nothing is published, and by the error of a publisher's clock that is behind.

**Test.** `TestLagIsUnknownAtFirstAndNeverBelowTheAgeOfTheLastRound`.
