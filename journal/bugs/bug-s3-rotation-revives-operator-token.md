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

A model tester then showed that a publisher which took over right after its upgrade admitted such a token of its own for one round, until its revoked entry was committed. The token could create a customer's token in that time. The publisher now applies the same rule to requests as to the entry. On real processes, a submission and a creation got 200 before this change, and 401 after it.

## Token files that return after a rotation

A token file of 81e0f60 still worked if it was put on a new publisher, or restored on one that had had a valid token since. The chain has only the secret's HMAC under the old key, which the rotation overwrote.

The rotation's update now has the old key, encrypted under the new one. A publisher announces its secret's HMAC under each earlier key too, and a secret that was revoked under one of them stays revoked if the entry's publisher has another token or is no longer a publisher. A valid entry of an earlier key admits nobody, because the key's thief may have added it. On real processes, with members of 81e0f60 and two rotations, the restored token got 200 before this change and 401 after it.

A model tester showed that a chosen token still worked again on the replacement of a lost publisher, after a rotation and `token revoke default`, because the lost one had no other token and was still registered. Once this version has revoked `default`, a revoked entry under an earlier key now suffices. Cost: if a sole publisher later returns to 81e0f60 and rotates the key, its chosen token can be replaced at the next upgrade.

The update grows by 135 bytes, and 81e0f60 ignores them. Whoever has the current publisher key can now derive the revoked ones. Appending the old key to `publisher.key` needs no new field, but 81e0f60 refuses such a file.

A rotation by 81e0f60 leaves the old key only in `publisher.key.old`. The next `network update` now carries it. On real processes, the restored token got 200 before this change and 401 after it, with a plain update and with a rotation. Only the current key's direct predecessor is taken, because a valid token's entry under a skipped key could not be found.

A publisher whose key file is replaced while it runs also stores the key that it ran with, encrypted under the new one, and uses it if no update has it. On real processes, after a rotation without `publisher.key`, the token that was restored on that publisher got 200 before this change and 401 after it. A publisher that is down at the replacement keeps nothing, because it would have had to store the key in use, which every copy of its store would then reveal.

A chosen token still worked on a replacement node if the rotation lacked the old key, because a new node has kept none. Now a new publisher's first secret is recorded as revoked if it is chosen and unknown, its announcement lacks an earlier key's HMAC, `default` has been revoked on request, and the table has a revoked chosen token. On real processes, the token published and created tokens before this change. It gets 401 after it, with and without a takeover, and the generated replacement gets 200. Cost: in such a network, that first secret is revoked even if it is new.

## What remains

The same happens while no update has the old key: `publisher.key` was not beside the network file, 81e0f60 rotated twice, or no `network update` has followed its rotation. The publisher must not have kept the key either. It concerns tokens that 81e0f60 revoked, and chosen ones that return in any way but as a new publisher's first token after `token revoke default`. On real processes, the token still got 200 if its publisher was down at the replacement of the key file, or lost its store afterwards.

No fix is possible once every copy is gone. Without that key, the HMAC is independent of the secret for any feasible computation. So the leader cannot tell this announcement from that of a new standby or of a replaced token file, and must treat them alike. Revoking them all would revoke the token of every new standby and every replacement, for good. To be safe, delete token files from before the upgrade instead of restoring them.

The token also works again if its file is restored on a publisher that still runs 81e0f60, which announces only the HMAC under the new key. Its entries then look like those of a valid secret after a rotation. A leader that suspends every such token was built and run on real processes. It gave 503 for the revoked token, but also for the standby's valid one, and the standby still admitted the revoked one after a failover. It was dropped. No exact fix is possible: 81e0f60 admits its own token unless the chain revokes the new HMAC, and a leader without the secret cannot relate that to the old one. A further model's review found that both arguments hold.

A model tester showed on real processes that a rotation by 81e0f60 counts as one without the old key. After it and a revocation of `default`, a new publisher's first chosen token was revoked although it was new. The precaution stays, because the leader cannot tell that token from a revoked one, and the next token works.

## Test

`TestOperatorTokenKeepsItsStateAcrossAKeyRotation` and `TestOperatorTokensOfFormatVersion3KeepTheirState` fail without the fix, and so does `TestTokenOfFormatVersion3KeepsItsStateIfItsPublisherReturnsAfterARotation`. So do `TestRevokedChosenTokenStaysRevokedOnAReplacementNodeWithoutTheEarlierKey`, `TestRestoredTokenStaysRevokedIfItsPublisherHasKeptTheEarlierKey`, `TestRevokedChosenTokenStaysRevokedOnAReplacementNodeAfterARotation`, `TestRevokedTokenOfFormatVersion3IsRefusedByItsPublisherAfterARotation`, `TestSharedTokenOfFormatVersion3StaysRevokedAfterARotation`, `TestTokenOfFormatVersion3KeepsItsStateIfTheRotationKeepsTheEarlierKey`, `TestRotationKeepsTheEarlierPublisherKeysUnlessTheLastIsLost` and `TestUpdateAddsTheKeyThatARotationOfAnEarlierReleaseOmitted`. `TestRevokedTokenOfFormatVersion3StaysRevokedOnANewNodeAfterARotation` runs both announcements without the old key, and is expected to fail.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
