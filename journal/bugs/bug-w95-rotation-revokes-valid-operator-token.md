# W95: a rotation revoked a valid operator's token

## Found

A model tester showed it on real processes. A valid token got 401 and its file was overwritten: after the upgrade of a sole publisher of 81e0f60 whose key had been rotated, and after a second rotation with `--base-round none`. The first was a regression of the last fix for [S3](bug-s3-rotation-revives-operator-token.md), and was never released.

## Cause

A rotation revokes a valid secret's HMAC under the old key. In both cases that was the secret's only entry left, and it was taken for a revocation of the secret.

## Fix

Such an entry counts only if its publisher has a valid entry of another secret, or is no longer a publisher. Otherwise the rules from before that fix apply. A publisher that knows the old key also leaves a valid secret's old entry valid.

## Test

`TestEntryThatARotationRevokesDoesNotRevokeItsSecret` and `TestRotationThatKeepsTheEarlierKeyRevokesNoEntry` fail without the fix.
