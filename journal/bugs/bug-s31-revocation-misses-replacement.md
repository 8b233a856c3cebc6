# S31: a revocation missed a lost replacement token

## Found

A model tester showed it on real processes. A token was replaced, and the replacement's round was lost. The operator revoked the name. The round returned, and the replacement worked.

## Cause

The publisher knew only the first token, and the revocation had no time of its own. The first fix for [S29](bug-s29-lost-token-outlives-revocation.md) covered only tokens that were created before a revoked one.

## Fix

Every revocation now writes its term and round, even if all known tokens of the name are revoked, and covers every earlier token. While a round is lost, the revocation of an unknown name gets 503 instead of "no such token".

## Test

`TestRevocationOfANameCoversTheTokenOfALostRound` and `TestNameOfALostRoundIsNotCalledUnknown` fail without the fix.
