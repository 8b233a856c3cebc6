# L27: a launch without the newest updates lost its rounds later

**Found by** a model tester, on real processes.

**How it showed.** All nodes were restored to before a publisher key rotation, and `network launch` succeeded. A later `registry add` sent the rotation again, which made every round since the launch invalid.

**Cause.** The launch compared only the registry version. Commands sent a stored base without checking what the network had done since.

**Fix.** The launch refuses while the publisher lacks an update of the operator's directory. If the bootstrap nodes lack a base and its suspension, and have a round with a later number or release time, `registry` commands refuse and `network update` asks.

**Cost.** Such a restore needs one more command.

**Limit.** After a launch from an outdated directory or through the HTTP route, a node that starts with the newer `updates.bin` still spreads the rotation. Nodes must not refuse one, or a thief of the key could prevent it by signing rounds.

**Test.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation`.
