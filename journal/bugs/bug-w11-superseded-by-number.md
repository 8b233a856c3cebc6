# W11: superseded headers were served by number after a long partition

A model tester found this bug.

**How it showed.** A member that had been cut off with the old publisher for 1,000 rounds answered acknowledged rounds' numbers with superseded headers, with `missing_column_count` 0.

**Cause.** The chain was replaced one header at a time, and each older round's only variant counted as the chain's. After a restart, the search resumed only when a scan of 64 rounds a second reached it.

**Fix.** While a header of the chain names a missing parent, and the stored variants there are of another term, the rounds down to the last sealed or certified one are unproven. They count as missing, are served only by hash, and are requested 64 at a time, without a limit on attempts. At the start and after `core.StoreChanged`, a bisection over the stored terms finds such headers.

A member that has not yet received the chain's header just above its own branch cannot know that the branch is superseded. It still answers with it, but counts the headers in between as missing.

**Cost.** Unsealed rounds that both branches share cannot be read by number until the parent arrives, so [such reads wait](bug-p32-shared-round-refused-by-number.md).

**Test.** `TestRoundsBelowAMissingParentAreMissingUntilTheChainReplacesThem` failed before the fix.
