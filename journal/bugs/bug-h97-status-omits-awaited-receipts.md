# H97: `status` names no old round that awaits receipts

A model tester recorded this in `runs/test-of-receipts.md`.

**Cause.** `rounds_not_sealed` follows `health.Progress`, which forgets a round once a later one is accepted.

**Open.** Reporting every old search of `protocol/receipts` would be a few lines. But a round that was withheld or given up may never get receipts, and would then keep a warning up for a whole window. A fix should report only the searches for rounds that a checkpoint counts.

Test: `TestSampledRoundWithoutReceiptsStillLagsAfterALaterAcceptance`, an expected failure. It covers `Progress` alone, so a fix in `protocol/receipts` must replace it.

**Closed.** `protocol/receipts` reports the overdue searches for counted rounds. `TestCountedRoundWithoutReceiptsIsAProblemAfterALaterAcceptance` replaces the expected failure.
