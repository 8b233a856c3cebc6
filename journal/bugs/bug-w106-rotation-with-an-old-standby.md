# W106: a rotation revoked the token of a standby of 81e0f60

## Found

A model tester showed it on real processes, in 2 of 2 runs. A running standby of 81e0f60 got the new key after the upgraded leader. Its valid token was revoked, and its next one was refused until it was upgraded.

## Cause

Without the current key, 81e0f60 signs a plain member's record. The leader took that for a former publisher's, and applied the fix of [S21](bug-s21-former-publisher-token.md).

## Fix

A member's record revokes nothing if all of the node's valid entries are older than the current key, and either they are of format version 3, or the table has a marker of its rollback. The leader writes that marker when a publisher with newer entries announces its token in that version. The token gets 503 until the standby has the new key, like that of any other publisher. The tester's script got 401 before this change, and 200 after it.

## Regression

A model tester then showed, in 3 of 3 runs on real processes, that a rotation revived a generated token which a rolled-back standby had replaced. The replacement revoked only the entry with the token's HMAC, which matches nothing under the next key. The revocation of a member's entries had hidden this, unless the standby was down during the rotation.

An announcement that replaces an HMAC under the same key now revokes all entries of the old secret. If the first announcement comes under the next key, the leader cannot tell whether the secret has changed. So the token of a rolled-back publisher gets 503 unless the table has its HMAC under the current key.

## Cost

If such a standby really becomes a member before it has run with the new key, its token gets 503 instead of 401, and so can unknown tokens. `token revoke default` or its removal from the registry ends that. A publisher that was once rolled back keeps its marker after the next upgrade.

## What remains

The token is still revoked if the standby ran this version, was rolled back to 81e0f60, and announced nothing to an upgraded leader between that and the rotation. The leader then has the same inputs as for a standby of this version that became a member. The record's software version is no evidence, because it depends on the build.

A rolled-back standby's chosen token is revoked when the standby is upgraded after a rotation. Its first HMAC under the new key looks like a replacement, which revokes the earlier entry. The tester showed this with and without the fix.

A leader that spares the entries of every version was built. It kept that token, but never revoked that of an upgraded publisher which becomes a member during a rotation, as the node of a key's thief would. That fails `TestPublisherThatBecomesAMemberDuringARotationLosesItsToken`, so it was dropped.

## Test

`TestStandbyOfFormatVersion3KeepsItsTokenWhileItAwaitsTheRotatedKey` and `TestRolledBackStandbyKeepsItsTokenWhileItAwaitsTheRotatedKey` fail without the fix, and `TestRotationDoesNotReviveTheReplacedTokenOfARolledBackStandby` shows the regression. `TestRolledBackStandbyKeepsItsTokenIfNoLeaderHasRecordedItsRollback` and `TestRolledBackStandbyKeepsItsTokenIfItIsUpgradedAfterARotation` are expected to fail.

A model tester also found that the former leader answers the token of a standby of 81e0f60 with 401, if that standby gets the rotated key first and takes over. It ends when the former leader has the key. 81e0f60 does the same. This case has no test, and no fix was tried.

## Closed

[The token log](../decisions/token-log.md) replaces the mechanisms above. No round holds a token, and no token file enrolls itself.
