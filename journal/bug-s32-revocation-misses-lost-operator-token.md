# S32: `token revoke default` missed a token of a lost round

## Found

A model tester showed it on real processes. The revocation was confirmed while the round with a standby's token was unreadable. After the round and the standby returned, that token got 200.

## Cause

The fix for [S29](bug-s29-lost-token-outlives-revocation.md) gave a term and a round only to customers' entries.

## Fix

Operators' entries have them too, at about 13 bytes each.

While the round stayed lost, the returning secret was still recorded as a new one. The revocation now writes a marker, a revoked entry of no secret, for each publisher that has no recorded secret. The first unknown secret of such a publisher is recorded as revoked, and it generates another. On real processes with members of 81e0f60, the token got 200 before this change and 401 after it, and its replacement got 200.

A model tester then showed two gaps. A marked publisher that took over admitted its own token for one round, because the API checks that token only by its ID. A standby of 81e0f60 ignored the marker. Both now get 401.

That change caused a bug, which a model tester showed on real processes. A standby of 81e0f60 that shares its secret has no entry, so its marker stayed in effect and revoked its next secret. The leader now records the announcement of the shared secret with a further marker.

## Cost

A new secret that such a publisher was given while it was down is revoked too. A standby of 81e0f60 generates no other, so the operator must replace its token file.

## What remains

The secret is still recorded as a new one if its publisher has an older, readable entry, or if its file is put on a new node. It is revoked once the active publisher gets the lost entry, unless it is a chosen secret and the publisher key was rotated in between.

No exact fix is possible, because the leader has the same inputs as for a token file that was replaced after the revocation. Revoking every publisher's first unknown secret after a revocation was built. It revoked the replacement in the first two tests below, as it would after every `token revoke default`, and was dropped.

A further model's review found that no exact fix is possible, but that a safe one is left to try: a revocation could mark every publisher only while a round is unread.

## Test

`TestRevocationOfDefaultCoversALostReplacement` is expected to fail. `TestRevocationOfDefaultCoversTheOperatorTokenOfALostRound`, `TestRevocationOfDefaultCoversAnUnrecordedPublisherThatTakesOver` and `TestRevocationOfDefaultCoversAnUnrecordedStandbyOfFormatVersion3` fail without the fixes, and so does `TestStandbyOfFormatVersion3CanReplaceARevokedSharedToken`.
