# P51: the failover from a frozen volume took about four intervals

**Found by** a model tester on real processes (`frozen_leader.py`), also with 81e0f60.

**How it showed.** The active publisher's volume was frozen with `fsfreeze` one second after an acknowledgement. With an interval of 12 s, the standby took over after 45 s, and after 15 s if the publisher was killed instead. The manual promises three intervals for a publisher that cannot write.

**Cause.** A write that fails stops the renewal of the lease at once, but one that hangs returns no error. The publisher still releases one more round, up to an interval later. `sendClaims` renews the lease for two intervals after that release, and the last lease lasts 1.25 intervals. The sum is up to 4.25 intervals.

**Rejected on paper.**

- `sendClaims` would have to stop 0.75 intervals after a release, which is before a healthy publisher's next one.
- A round's write could count as failed after 0.75 intervals. A slow disk would then cause failovers, each of which repeats all unacknowledged data, also if the standby's disk is as slow.

**Fix.** While there is a standby, the publisher writes an empty value in each heartbeat period. It stops renewing the lease while that write has been open for 1.25 intervals, and at least 10 s. The sum is 0.42 + 1.25 + 1.25 intervals, less the time since the last heartbeat.

**Cost.** One small synced write in each heartbeat period, which is 5 s by default.

**Test.** `TestStandbyReplacesAPublisherWithAFrozenVolumeWithinThreeIntervals` was expected to fail. It had only ended the releases, and now also delays the disk, at six offsets within the heartbeat period.

**What remains.** The least timeout of 10 s keeps a busy disk from causing a failover, so short intervals miss the promise. `record_history.py` measured 12 to 13 s at an interval of 2 s, in three of three freezes. `TestStandbyReplacesAPublisherWithAFrozenVolumeWithinThreeShortIntervals` is expected to fail.
