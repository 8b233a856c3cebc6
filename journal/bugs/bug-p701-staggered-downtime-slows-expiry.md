# P701: Voters that were down in turn slowed expiry

Found by model testers of the write path and of outside assumptions. With a quorum up at all times, rounds stayed up to 59% longer than the window.

## Cause

A voter regained downtime only from committed marks, which were lowered to the slowest voter within 1/64 of a window. Shorter downtimes were lost, and added up.

## Fix

A returning voter adopts the ages that a quorum of the voters reports to it (`../decisions/regained-time.md`). The publisher's tolerance is now half the distance between two marks, and no longer a count of rounds of the current interval, which grew sixfold in time after a change from 12 s to 2 s.

The cost is one dial and about 1 KB per other voter after a restart.

Tests: `TestVotersThatAreDownInTurnKeepThePaceOfExpiry`, `TestAgesSurviveManyRestartsWithoutLossOrGain`, `TestReturningVoterRegainsOnlyWhatAQuorumHasMeasured` and `TestManyWindowsOfDowntimeKeepBothBoundsOfExpiry`.

## What stays open

A model tester of this fix kept exactly 5 of 9 voters up, and stopped one just before it started another. Each change lost about 1.2% of the window, however short the outage was, because the returning voter finds only four that are ahead, and gets just the committed marks. Rounds stayed 239 s in a window of 160 s.

Counting the returning voter's wall clock as the fifth report would close that, but a hostile minority and one fast clock could then prune early. Signed reports of voters that have stopped since would be safe, and are not built.

Test: `TestBriefLossesOfTheQuorumDelayExpiryOnlyByTheirLength`, which is expected to fail.
