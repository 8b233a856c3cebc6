# W711: The upgrade from 0.5.0 reported expired rounds as lost

Found by a model tester of the operator's tools. Two of nine voters were down before the upgrade, and three upgraded late. The first floor was 1, `audit` called expired rounds lost, and `list` failed.

## Cause

The first floor was the highest that a quorum vouched for. With few voters beyond a quorum, that was the report of one that had been down.

## Fix

Voters report what they have pruned. The publisher computes the round that most voters may have pruned, counting the silent ones, and holds the first floor back until a quorum vouches for it, for at most 30 s and three intervals. A voter that has measured less polls the others, and accepts that round if their reports give the same result and its own wall clock finds its last stored round up to there a window old.

## Cost

Such a voter uses the wall clock, so there is a new way to prune early, until the first floor only. It needs the publisher to name the round, voters that claim to have pruned it and form a quorum with the silent ones, and also fast clocks or backdated headers. `list` can stay unavailable for the length of the wait.

Tests: `TestFirstFloorCoversTheRoundsThatMostVotersHavePruned` and `TestFirstFloorKeepsRoundsThatWerePrunedEarlyOrByFewVoters`.
