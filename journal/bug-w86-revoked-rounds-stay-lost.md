# W86: rounds that a rotation gave up stayed missing and lost

**Found by** a model tester, on real processes. After all nodes were restored from backups of different ages, the operator gave up the lost rounds with `--rotate-publisher-key --base-round`. Publishing resumed and `audit` passed, but nearly every member kept reporting `data_lost` and missing columns, until those rounds would expire.

**Cause.** Backfill and the loss monitor counted every variant with a seal, a verdict or a certificate, even if its header was revoked. The reader refuses such a header, which looked like an absent round.

**Fix.** Both skip a revoked variant (`store.IsRevoked`). A scan reads the headers of superseded variants only, and only after a rotation.

**Test.** `TestLostRoundThatARotationRevokedIsNotMissing` fails without the fix.
