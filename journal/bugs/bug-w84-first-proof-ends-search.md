# W84: a search for the newest checkpoint skipped rounds after its first proof

**Found by** `TestNewestProofIsFoundAtOneHolderAmongStaleAndLyingNodes`, which failed in 5 of 238 runs. `ReadCheckpoint` returned an older checkpoint although a holder of the newer proof was up.

**Cause.** In a term without seals, a reader that knows no checkpoint asks only the holders of the newest round. If its three random samples gave no proof and a later node did, the search ended without the holders of the rounds after that proof. CPU load played no part.

**Fix.** The search lists the undecided rounds again once it has its first checkpoint.

**Test.** `TestFirstProofExtendsTheSearchToEarlierRounds` failed in 5 of 5 runs without the fix. The test that found the bug is unchanged.
