# W10: one flipped bit made a superseded round the chain's

A model tester found this bug.

**How it showed.** A member had two headers of a round. After damage to the chain's, it served the other by number, and counted nothing as missing.

**Cause.** The only listed variant of a round counted as the chain's.

**Fix.** A listed round says whether it has lost a header. Its remaining variants of earlier terms then count as superseded unless a child names one, and backfill fetches the header. If whole records are lost instead, `core.StoreChanged` repeats the check of parents (`bug-w11-superseded-by-number.md`).

**Cost.** A listing of such a round reads one more header.

**Test.** `TestLostHeaderOfTheChainDoesNotPromoteASupersededOne` failed with the rule removed.
