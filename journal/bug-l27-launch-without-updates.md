# L27: a launch without the newest updates lost its rounds later

**Found by** a model tester, on real processes.

**How it showed.** All nodes were restored to before a publisher key rotation, and `network launch` succeeded. A later `registry add` sent the rotation again, which made every round since the launch invalid.

**Cause.** The launch compared only the registry version. Commands sent a stored base without checking what the network had done since.

**Fix.** The launch refuses while the publisher lacks an update of the operator's directory. The publisher makes that check too, and the HTTP route requires `configuration_version` for it.
If the bootstrap nodes lack a base and its suspension, and have a round with a later number or release time, `registry` commands refuse and `network update` asks.

**Cost.** Such a restore needs one more command.

**Still open.** If the operator's directory is as old as the nodes' backups, the launch succeeds. A node that later starts with the rotation spreads it, which makes the rounds since the launch invalid. No rule prevents that:

1. The launch cannot refuse. Every running node and the operator's directory have the same bytes as in a network that never rotated its key, and that network must be able to launch. The command names the silent voters, and asks.
2. The nodes cannot refuse the rotation. They see committed rounds of the old key after its base, which is also what they see after `--base-round` against a thief. Whoever has the old key could otherwise prevent every rotation.
3. A flag that marks a base as automatic would tell those two cases apart at the nodes, but would not keep the rounds. A client with the newer `updates.bin` rejects them offline, and must, because after the restore a thief of the old key can produce the same rounds and certificates.

**Left to try.** A second model found a rule that this list omits. If the launch signed an update of its own, the lost rotation would conflict with it instead of spreading, and only the registry key could cause that. In one run on real processes with `network update --max-blobs` after the launch, only the returning node had the rotation, it reported `configuration_conflict`, and 9 of 10 fetches of a later round succeeded. The launch would then need the registry key. That is not built.

**Tests.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` fails without either check. `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch` is expected to fail.
