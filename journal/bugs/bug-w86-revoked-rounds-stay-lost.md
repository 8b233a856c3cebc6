# W86: rounds that a rotation gave up stayed missing and lost

**Found by** a model tester, on real processes. After all nodes were restored from backups of different ages, the operator gave up the lost rounds with `--rotate-publisher-key --base-round`. Publishing resumed and `audit` passed, but nearly every member kept reporting `data_lost` and missing columns, until those rounds would expire.

**Cause.** Backfill and the loss monitor counted every variant with a seal, a verdict or a certificate, even if its header was revoked. The reader refuses such a header, which looked like an absent round.

**Fix.** Both skip a revoked variant (since [W87](bug-w87-launch-leaves-missing-columns.md), by `store.GetVariantState`). A scan reads the headers of superseded variants only, and only after a rotation.

**Test.** `TestLostRoundThatARotationRevokedIsNotMissing` fails without the fix.

**Without a rotation.** Another model tester gave the rounds up with `--replace-committee --base-round`, which supersedes them but revokes nothing, and the alarm stayed. A superseded variant is now given up if an update with a base lies between its term and that of the chain's header, unless it is an anchor. It is still fetched if a peer has it (`TestLostRoundThatABaseSupersededIsNotMissing`).

**A stale alarm.** One member still reported `data_lost` 45 s after a rotation. By reading, the monitor kept a read's result for 5 minutes while any variant of that number lacked columns. It now remembers which variant was absent, and drops the loss at its next check once that variant is no longer promised (`TestLossEndsWithoutAReadOnceItsRoundIsGivenUp`). Both tests fail without their fixes.

**A read in progress.** A model tester gave a round up while the monitor was reading it, and every node then raised `data_lost` until its next check. The monitor now checks its losses each time it reports them, which the same test covers.
