# P713: After `--base-round none`, old custody counts returned and the abandoned rounds stayed

Found by a model tester of a network's life over many windows.

## Custody

Two windows after the restart at round 1, members stored 100 columns of new rounds instead of 8.

The steps of a custody history and the starts of holds are round numbers, which no base adjusted. `Schedule.Rewind` now moves those beyond the highest valid round down to it, so the first few rounds after a base still have the old count. The first version used the chain's height, which an ordinary failover lowers too, as a model tester saw by reading.

That had no effect at first, which showed a second fault. A base without a header raised no `ChainRewound`, so running members took every round of the new chain for an archived one, and left it to backfill until the old numbers were passed.

Tests: `TestFallsTakeEffectAfterTheChainRestartsAtRound1` and `TestRewindMovesFallsAndHoldsToTheReusedNumbers`.

## Disk

Three windows after the restart, a store still had its whole old size, because only the floor deleted segments, and the new chain's floor was far below them.

A node now deletes the segments above the chain that hold only revoked rounds, or rounds that the operator gave up with `--base-round`, at the pace at which new rounds are committed. So they last about as long as they would have, and the store does not grow. The first version covered only revoked rounds. Those that a base supersedes without the operator's choice [are still promised](bug-w720-superseded-loss-unreported.md), and expire with their numbers. That is late by no more than the lead of their branch.

The cost is that writes wait while such a segment is unlinked.

Tests: `TestRevokedRoundsAboveTheChainExpireWithinAWindow` and `TestPruneRevokedKeepsValidRoundsAndThoseOutsideItsRange`. `TestRoundsThatABaseGivesUpWithoutARotationExpireWithinAWindow` covers a base without a rotation.
