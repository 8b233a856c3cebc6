# W106: a rotation revoked the token of a standby of 81e0f60

## Found

A model tester showed it on real processes, in 2 of 2 runs. A running standby of 81e0f60 got the new key after the upgraded leader. Its valid token was revoked, and its next one was refused until it was upgraded.

## Cause

Without the current key, 81e0f60 signs a plain member's record. The leader took that for a former publisher's, and applied the fix of [S21](bug-s21-former-publisher-token.md).

## Fix

A member's record revokes nothing if all of the node's valid entries are older than the current key, and either they are of format version 3, or the table has a marker of its rollback. The leader writes that marker when a publisher with newer entries announces its token in that version. The token gets 503 until the standby has the new key, like that of any other publisher. The tester's script got 401 before this change, and 200 after it.

## Cost

If such a standby really becomes a member before it has run with the new key, its token gets 503 instead of 401, and so can unknown tokens. `token revoke default` or its removal from the registry ends that. A publisher that was once rolled back keeps its marker after the next upgrade.

## What remains

The token is still revoked if the standby ran this version, was rolled back to 81e0f60, and announced nothing to an upgraded leader between that and the rotation. The leader then has the same inputs as for a standby of this version that became a member. The record's software version is no evidence, because it depends on the build.

A leader that spares the entries of every version was built. It kept that token, but never revoked that of an upgraded publisher which becomes a member during a rotation, as the node of a key's thief would. That fails `TestPublisherThatBecomesAMemberDuringARotationLosesItsToken`, so it was dropped.

## Test

`TestStandbyOfFormatVersion3KeepsItsTokenWhileItAwaitsTheRotatedKey` and `TestRolledBackStandbyKeepsItsTokenWhileItAwaitsTheRotatedKey` fail without the fix. `TestRolledBackStandbyKeepsItsTokenIfNoLeaderHasRecordedItsRollback` is expected to fail.
