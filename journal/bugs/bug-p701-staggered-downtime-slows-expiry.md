# P701: Voters that were down in turn slowed expiry

Found by model testers of the write path and of outside assumptions. With a quorum up at all times, rounds stayed up to 59% longer than the window.

## Cause

A voter regained downtime only from committed marks, which were lowered to the slowest voter within 1/64 of a window. Shorter downtimes were lost, and added up.

## Fix

A returning voter adopts the ages that a quorum of the voters reports to it (`../decisions/regained-time.md`). The publisher's tolerance is now half the distance between two marks, and no longer a count of rounds of the current interval, which grew sixfold in time after a change from 12 s to 2 s.

The cost is one dial and about 1 KB per other voter after a restart.

Tests: `TestVotersThatAreDownInTurnKeepThePaceOfExpiry`, `TestAgesSurviveManyRestartsWithoutLossOrGain`, `TestReturningVoterRegainsOnlyWhatAQuorumHasMeasured` and `TestManyWindowsOfDowntimeKeepBothBoundsOfExpiry`.
