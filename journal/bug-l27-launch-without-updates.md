# L27: a launch without the newest updates lost its rounds later

**Found by** a model tester, on real processes.

**How it showed.** All nodes were restored to before a publisher key rotation, and `network launch` succeeded. A later `registry add` sent the rotation again, which made every round since the launch invalid.

**Cause.** The launch compared only the registry version. Commands sent a stored base without checking what the network had done since.

**Fix.** The launch refuses while the publisher lacks an update of the operator's directory. The publisher makes that check too, and the HTTP route requires `configuration_version` for it.
If the bootstrap nodes lack a base and its suspension, and have a round with a later number or release time, `registry` commands refuse and `network update` asks.

**Cost.** Such a restore needs one more command.

**An old operator directory.** If the directory was as old as the nodes' backups, the launch succeeded. A node that later started with the rotation spread it, which made the rounds since the launch invalid. Three rules were rejected by reasoning:

1. The launch cannot refuse. Every running node and the operator's directory have the same bytes as in a network that never rotated its key, and that network must be able to launch. The command names the silent voters, and asks.
2. The nodes cannot refuse the rotation. They see committed rounds of the old key after its base, which is also what they see after `--base-round` against a thief. Whoever has the old key could otherwise prevent every rotation.
3. A flag that marks a base as automatic would tell those two cases apart at the nodes, but would not keep the rounds. A client with the newer `updates.bin` rejects them offline, and must, because after the restore a thief of the old key can produce the same rounds and certificates.

**Second fix.** A second model proposed that the launch sign an update of its own. It now does, and waits until the publisher has stored it before it confirms. The lost rotation then conflicts with that update instead of spreading, and only the registry key can cause that.

- The update has a nonce. Otherwise a second launch from the same backup would sign the first one's update again, and a rotation after that one would apply.
- Signing after the launch would leave the first rounds unprotected, and all of them if the command is interrupted.
- An active publisher that only readmits voters gets no update, because it may lack the quorum for another election.

**Cost of that fix.** The launch needs the registry key and a bootstrap node. After a later restore to before it, `network update` must send that update again. Two launches from one backup of the operator's directory conflict.

**Limits.** The returning node is in the state of [W19](bug-w19-concurrent-updates.md) until the operator repairs it: a client without updates that asks it first adopts the rotation, and refuses the new rounds.
If no launch is pending, because every member of an old registry is wiped and up, or if the HTTP route confirms it, no update is signed and a lost rotation still spreads. A model tester showed the first case on real processes; no command runs there that could sign. It also saw one `list` without updates omit an entry after a lost committee replacement, which was not investigated.
`network update` from the directory with the lost rotation fails, but only after a timeout, and without naming the conflict.

**Regressions.** A model tester found three on real processes:

- After two lost updates, which now include launches, one update after the launch reached the returning node's configuration version. It restarted the counter, so that node's terms superseded the acknowledged rounds. Updates now continue a launch's counter, unless they revoke its key. That restores the order of terms that the model requires (`launchReusesTerms`), and `TestUpdateKeepsTheCounterOfALaunch` fails without it. By reading, a node that is up and unrepaired during that update can still supersede the rounds. Only a hash of the configuration in each term would prevent that, and released clients could not verify such headers.
- The command signed its update although a publisher had been elected during the prompt. It now reads the status again.
- Given-up rounds without seals counted as lost, because the store looked for a launch only within one configuration.

**Tests.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` fails without either check of the first fix. `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch` fails without the update. `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunchWithoutAnUpdate` is expected to fail.
