# P713: After `--base-round none`, old custody counts returned and the abandoned rounds stayed

Found by a model tester of a network's life over many windows.

## Custody

Two windows after the restart at round 1, members stored 100 columns of new rounds instead of 8.

The steps of a custody history and the starts of holds are round numbers, which no base adjusted. `Schedule.Rewind` now moves those beyond the chain down to its newest live round, so the first few rounds after a base still have the old count.

That had no effect at first, which showed a second fault. A base without a header raised no `ChainRewound`, so running members took every round of the new chain for an archived one, and left it to backfill until the old numbers were passed.

Tests: `TestFallsTakeEffectAfterTheChainRestartsAtRound1` and `TestRewindMovesFallsAndHoldsToTheReusedNumbers`.
