# S3: A key rotation revived a revoked operator token

A model tester showed this on real processes. A lost standby's token was revoked and the publisher key rotated. When the standby returned, its token was recorded as new.

## Cause

The table identified an operator's secret by an HMAC under the publisher key, because the table is public and the secret may be guessable.

## Fix

An entry's hash now has parts that no rotation changes: the Argon2id hash of a generated secret, and for every secret an HMAC under its node's identity key; see [S24](bug-s24-guessable-operator-token.md). Each publisher that holds a secret has its own entry, and a secret whose entries are all revoked is never recorded as valid again. An HMAC entry passes its state to the new entry when its publisher first announces the secret.

A plain SHA-256 makes guessing cheap. Keeping the old HMAC key needs a disk that survives the rotation, so the chain alone would not decide. Neither was built.

## Cost and limits

A token of the generated form that is neither a customer's nor the node's own costs one Argon2id hash of 19 MiB. They run one at a time, and beyond 64 waiting requests the answer is 503.

## Review

A second model checked two conceded limits. That a weak secret could be guessed offline was a regression, and is fixed as S24.

A token that 81e0f60 had revoked came back if its publisher stayed down until after the upgrade and a rotation. That was fixable: if such a publisher has only revoked entries of format 3, its first unknown secret is now recorded as revoked, and it generates another. That also replaces a new secret which it was given in the meantime.

One case remains. The revoked secret is known only under the old key, and returns on a node that has no entry of its own: one that shared it under 81e0f60 or, for a chosen secret, one that was never recorded. Nothing left in the chain relates the two. Revoking the first secret of every new publisher would close it, and would break the documented sharing of a token file for good.

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` and `TestOperatorTokensOfFormatVersion3KeepTheirState` fail without the fix, and so does `TestTokenOfFormatVersion3KeepsItsStateIfItsPublisherReturnsAfterARotation`. `TestSharedTokenOfFormatVersion3StaysRevokedAfterARotation` is expected to fail.
