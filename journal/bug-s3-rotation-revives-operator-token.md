# S3: A key rotation revived a revoked operator token

A model tester showed this on real processes. A lost standby's token was revoked and the publisher key rotated. When the standby returned, its token was recorded as new.

## Cause

The table identified an operator's secret by an HMAC under the publisher key, because the table is public and the secret may be guessable.

## Fix

An entry's hash now derives from the secret's Argon2id hash and the node ID. Each publisher that holds a secret has its own entry, and a secret whose entries are all revoked is never recorded as valid again. An HMAC entry passes its state to the new entry when its publisher first announces the secret.

A plain SHA-256 makes guessing cheap. Keeping the old HMAC key needs a disk that survives the rotation, so the chain alone would not decide. Neither was built.

## Cost and limits

A token that is neither a customer's nor the node's own costs one Argon2id hash of 19 MiB. They run one at a time, and beyond 64 waiting requests the answer is 503. A weak chosen secret can now be guessed offline, at that cost per guess. A token that 81e0f60 revoked is not recognized if its publisher stays down until after both the upgrade and a rotation.

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` and `TestOperatorTokensOfFormatVersion3KeepTheirState` fail without the fix.
