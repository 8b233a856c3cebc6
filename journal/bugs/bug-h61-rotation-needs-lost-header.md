# H61: a lost header made a key rotation fail during its suspension

**Found by** a model tester, in 2 of 4 runs on real processes. A recent segment was deleted on every node. `--rotate-publisher-key` then reported that the newest round descends from no certified round, and publishing stayed suspended until the next `network update`.

**Cause.** If the newest round is uncertified, `inspectChain` looks for a certified ancestor in a page that starts 32 rounds earlier. `ReadHeaders` returns nothing unless a node has the first round of that page.

**Fix.** If that read fails, the command reads the same page again and requires the parent of the newest round instead. The checks of ancestry, of revoked keys and of conflicting certificates are unchanged.

**Limit.** If a header between the newest round and its last certified ancestor is lost, nothing proves the ancestry, so the command still refuses and names `--base-round`. If the parent is lost too, the second read lengthens the suspension by a few seconds.

**Test.** `TestUncertifiedTipNeedsNoHeaderBeforeItsCertifiedAncestor` fails without the fix.
