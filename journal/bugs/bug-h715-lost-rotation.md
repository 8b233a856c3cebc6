# H715: a member with a lost rotation accepts nothing until a manual repair

**Found by** a model that followed the leads of earlier reports.

**Cause.** No node discards a key rotation, because the thief of the key could otherwise undo it.

**Fix.** A node now switches once the network has rotated the same publisher key, or reset the operator's token, again. The operator must repeat a lost rotation anyway, and no volunteer then has to touch a node. The switch is an ordinary rotation for that node, so it trusts no revoked key.

**Open.** Until that repetition, the node stores no new rounds. Following a later launch instead was rejected. The node would accept rounds of a key that it knows to be revoked, and its `configuration_conflict` is the only sign that the network has lost the rotation. A lost rotation of the registry key still needs the manual repair, because its thief could sign the repetition.

**Tests.** `TestNodeWithALostRotationFollowsItsRepetition`. `TestNodeWithALostRotationFollowsALaterLaunch` is expected to fail.
