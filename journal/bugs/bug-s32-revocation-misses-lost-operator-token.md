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

A publisher's replacement of an older, readable secret can be in the lost round too. So a revocation marks every other publisher if a lost round is awaited and no snapshot has restored the table. Such a marker's hash includes the count of its publisher's entries, so the next entry ends its effect, and a later revocation can write another. On real processes with members of 81e0f60, the lost replacement got 200 before this change and 401 after it, and a further one got 200.

A model tester showed the same result without a lost round, also on 81e0f60: a standby got a new token while it was cut off, and announced it only after the revocation. The announcement now has the age of the token file, from its change time at the node's start. Unlike the modification time, that is not preserved by a copy. An age also needs no agreement between the standby's clock and the leader's. The revocation marks each remaining publisher, and its next unknown secret is revoked if it is older than the marker. The tester's script got 200 before this change and 401 after it.

Two variants were built and dropped. A marker without an age also revoked a token that the standby got after the revocation. Marking only disconnected publishers left the tester's token valid, because the connection still seemed open.

## Cost

Each revocation takes one more entry for each standby. If the revoking leader's clock was ahead of its successor's, a stopped standby's token from within that difference after the revocation is revoked too.

A new secret that such a publisher was given while it was down is revoked too. A standby of 81e0f60 generates no other, so the operator must replace its token file. Nor does a standby generate one while it waits for the lost round.

## What remains

The secret is still recorded as a new one if its file is put on a new node. The same holds if its publisher has an older, readable entry, and the revocation comes after the lost round's retry window of an hour. It is revoked once the active publisher gets the lost entry, unless it is a chosen secret and the publisher key was rotated in between.

The age of the token file covers the second case, where it is usable. Without it no exact fix is possible, because the leader has the same inputs as for a token file that was replaced after the revocation. Revoking every publisher's first unknown secret after a revocation was built. It revoked the replacement after every `token revoke default`, so it is limited to the time in which a lost round is awaited.

A token without a usable age is still recorded as a new one: that of a standby of an earlier release or on Windows, one stored within two seconds of the revocation, one that a running standby generated after an earlier revocation, and one whose file was copied or had its attributes changed since.

## Test

`TestLateRevocationOfDefaultCoversALostReplacement` and `TestRevocationOfDefaultCoversAnUnannouncedReplacement` are expected to fail. `TestRevocationOfDefaultCoversAReplacementByItsAge`, `TestRevocationOfDefaultCoversALostReplacement`, `TestRevocationOfDefaultCoversTheOperatorTokenOfALostRound`, `TestRevocationOfDefaultCoversAnUnrecordedPublisherThatTakesOver` and `TestRevocationOfDefaultCoversAnUnrecordedStandbyOfFormatVersion3` fail without the fixes, and so does `TestStandbyOfFormatVersion3CanReplaceARevokedSharedToken`.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
