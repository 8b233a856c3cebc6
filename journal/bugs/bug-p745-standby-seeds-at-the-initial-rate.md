# P745: A standby that started at peak load seeded at 25 Mbit/s

A model found it while it [traced](../runs/faults-at-peak-load.md) `throughput/8mb-failover`, where six rounds took 9 to 14 s and the later ones had 1 to 3 rows.

**Cause.** A node assumes 25 Mbit/s until its probes give a result. At 8 MB/s the members' queues spread every probe, so the standby got none. Hubs paced its chunks at that rate, it dialed the voters eight at a time, and as the leader it needed 5.6 s for one copy of a round.

**Fix.** If 25 Mbit/s cannot carry a full round in every interval, a publisher assumes four times the rate that can, and its record says so. One probe lowers that by half at most. After 7 s it dials without a window. [The decision](../decisions/faults-at-peak-load.md) has the options.

**Cost.** On such a network, a publisher whose link is slower than that overflows it until an overflow or three probes have corrected the estimate. Nothing changes at the default interval.

**Tests.** `TestStandbyThatStartsAtPeakLoadKeepsUpWithTheRounds`, `TestOneProbeLowersARaisedInitialRateByHalfAtMost`, `TestRetransmittedBurstDoesNotLowerARaisedInitialRate` and `TestUnmeasuredPublisherAtPeakLoadDialsWithoutAWindowAfterTheMeasurementTimeout` fail without the fix. `TestPublisherThatAssumesTooMuchMeasuresItsLink` covers the cost.
