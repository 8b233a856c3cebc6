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

A publisher that shared the secret under 81e0f60 has no entry of its own, so that rule missed it. The leader now writes a revoked entry of no secret for each silent publisher without one, unless it first ran with a rotated key. On real processes, the shared token got 200 before this change, and 401 after it. A publisher whose token was never recorded, and which is down during a rotation, may thus get a new token.

## What remains

The token file is put on a node that the upgraded network has never seen as a publisher, or is restored on one that has had a valid token since, after the upgrade and a rotation.

The chain then has only the secret's HMAC under the old key, which the rotation overwrites and which may have been lost before it. Without that key, the HMAC is independent of the secret for any feasible computation. So the leader cannot tell this announcement from that of a new standby or of a replaced token file, and must treat them alike. Revoking them all would revoke the token of every new standby and every replacement, for good. To be safe, delete token files from before the upgrade instead of restoring them.

**Left to try.** A second model found that the argument holds only if the old key is lost. Otherwise the rotation could keep that key, encrypted under the new one, so that publishers still compute its HMACs. That is not built.

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` and `TestOperatorTokensOfFormatVersion3KeepTheirState` fail without the fix, and so does `TestTokenOfFormatVersion3KeepsItsStateIfItsPublisherReturnsAfterARotation`. So does `TestSharedTokenOfFormatVersion3StaysRevokedAfterARotation`. `TestRevokedTokenOfFormatVersion3StaysRevokedOnANewNodeAfterARotation` runs both announcements, and is expected to fail.
