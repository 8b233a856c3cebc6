# P621: failed dials of a large cold start leave a false `quorum_at_risk`

**Found by** [both runs with 6,000 real members](../runs/where-the-time-goes.md). In the second, 18% of the members reported it 96 s after the cold start, before any fault, and about 22% still did four minutes later. So did up to 3% of the hubs' samples, and no publisher. Rounds were not affected.

**Cause.** One failed dial counts a member as down until it is heard again. A node that nobody watches dials only one such member every 5 s, so 100 failures take over eight minutes to clear. The test shows that. That the failures are the record check's dials to overloaded voters is an inference; the members' logs were not kept.

**Not fixed,** because it was found after the last tested commit. Letting unconfirmed failures expire would also end true warnings on unwatched members. Dialing the next one at once after each success would not, and is untried.

**Test.** `TestOneFailedDialToEachOfManyVotersIsNoLastingRisk` is an expected failure.
