# P51: the failover from a frozen volume takes about four intervals

**Found by** a model tester on real processes (`frozen_leader.py`), also with 81e0f60.

**How it showed.** The active publisher's volume was frozen with `fsfreeze` one second after an acknowledgement. With an interval of 12 s, the standby took over after 45 s, and after 15 s if the publisher was killed instead. The manual promises three intervals for a publisher that cannot write.

**Cause.** A write that fails stops the renewal of the lease at once, but one that hangs returns no error. The publisher still releases one more round, up to an interval later. `sendClaims` renews the lease for two intervals after that release, and the last lease lasts 1.25 intervals. The sum is up to 4.25 intervals.

**Not fixed.** Two changes were rejected on paper, and none was built:

- `sendClaims` would have to stop 0.75 intervals after a release, which is before a healthy publisher's next one.
- A write could count as failed after 0.75 intervals. A slow disk would then cause failovers, each of which repeats all unacknowledged data, also if the standby's disk is as slow.

**Test.** `TestStandbyReplacesAPublisherWithAFrozenVolumeWithinThreeIntervals` is expected to fail. It models the frozen volume as one more release and then none.
