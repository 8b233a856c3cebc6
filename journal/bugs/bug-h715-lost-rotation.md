# H715: a member with a lost rotation accepts nothing until a manual repair

**Found by** a model that followed the leads of earlier reports.

**Cause.** No node discards a key rotation, because the thief of the key could otherwise undo it.

**Open.** No fix was tried. A later launch of the same registry key could supersede a rotation of the publisher key, but the node would then trust the revoked key again.

**Test.** `TestNodeWithALostRotationFollowsALaterLaunch` is expected to fail.
