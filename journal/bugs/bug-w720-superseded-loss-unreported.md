# W720: The loss of an accepted, superseded round is not reported

Open. A model listed it from the journal, and a model tester showed it on real processes after a committee replacement. Members answered `backfilling` for the round, with `missing_column_count` 0 and no problem.

`store.GetVariantState` calls every superseded variant aborted once a base or a launch has followed, even an accepted one, and backfill does not count those. No fix was tried.

Test: `TestLossOfAnAcceptedRoundThatABaseSupersededIsReported`, which is expected to fail.
