# W744: `--base-round 0` kept every round

**Found by** a model tester on real processes. The rotation asked nothing, succeeded, and made the newest round the base.

**Cause.** The command read round 0 as an absent flag. It did the same with an empty value, as from an unset shell variable.

**Fix.** Both are refused, and the message names `none`.

**Test.** `TestBaseRoundThatNamesNoRoundIsRefused`.
