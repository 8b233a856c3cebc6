# S30: a returning standby revived a token of a revoked name

## Found

A model tester showed it on real processes. A token's round was lost, and a token of the same name was created and revoked. A standby that had the lost round returned and took over, and the first secret worked.

## Cause

The first fix for [S29](bug-s29-lost-token-outlives-revocation.md) compared only the tokens of one scan. The standby read the first token in one scan, and the second in the next.

## Fix

A revocation now has a term and a round, and covers every earlier token of its name, as S29 describes. The rule for revocations of 81e0f60 keeps the order of tokens from one scan to the next.

## Test

`TestRevocationOfANameCoversTheTokenOfALostRound` and `TestRevocationOfAnEarlierReleaseCoversATokenOfAnEarlierScan` fail without the fix.
