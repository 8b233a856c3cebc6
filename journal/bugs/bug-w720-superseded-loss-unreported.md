# W720: The loss of an accepted, superseded round was not reported

A model listed it from the journal, and a model tester showed it on real processes after a committee replacement. Members answered `backfilling` for the round, with `missing_column_count` 0 and no problem.

**Cause.** `store.GetVariantState` called every superseded variant aborted once any base had followed, even an accepted one, and backfill does not count those. That rule came from [W86](bug-w86-revoked-rounds-stay-lost.md), where the operator had named the base.

**Fix.** Only a base that the operator has named with `--base-round` gives up a sealed, accepted or certified round. After any other base it stays required, so its missing columns count and its loss raises `data_lost`.

That alone did not pass on real processes. The members had only the header, and asked for the seal of a superseded round only if it was among the last eight, or at a start. Backfill now has it sought when it first loads such a round, and again when a peer supplies a column.

A launch still gives such rounds up, because the operator confirms it as the loss of what only absent nodes know, and counting them was [W87](bug-w87-launch-leaves-missing-columns.md). A node with their proof reports `rounds_superseded`.

**Cost.** Updates of 0.6.0 do not say whether their base was named. Lost rounds that one gave up without a key rotation count as missing again until they expire.

**Tests.** `TestLossOfAnAcceptedRoundThatABaseSupersededIsReported` fails without the fix, and `TestSealOfAnOldSupersededRoundIsSoughtWhenItsHeaderArrives` covers the search. The tests of W86 and W87 now mark their base as named.
