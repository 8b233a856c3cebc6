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

**Regressions.** A model tester found three on real processes:

- After two lost updates, which now include launches, one update after the launch reached the returning node's configuration version. It restarted the counter, so that node's terms superseded the acknowledged rounds. Updates now continue a launch's counter, unless they revoke its key. That restores the order of terms that the model requires (`launchReusesTerms`), and `TestUpdateKeepsTheCounterOfALaunch` fails without it.
- The command signed its update although a publisher had been elected during the prompt. It now reads the status again.
- Given-up rounds without seals counted as lost, because the store looked for a launch only within one configuration.

**Third fix.** Each of these showed on networks of real processes.

| How it showed | Fix | Test that fails without it |
|---|---|---|
| A launch over HTTP signed no update, so a lost rotation spread. | No release has the route. Unless the publisher is active, it now requires the nonce of the launch's update. The devnet signs one too. | `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` |
| An update raised the network to the returning node's configuration version. Its headers became valid and superseded the launch's rounds. | Once the network has an update, `network update` asks every member for its updates, for at most 30 s; a model tester showed that the harm needs no launch. It names those that prove a conflict, and asks. It cannot refuse outright, because a thief of the registry key could then prevent a rotation. | `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch` |
| A client without updates adopted the lost ones. `list` then omitted an acknowledged entry in 6 of 60 calls after a lost rotation, and in 5 of 20 after a lost committee replacement. | `UpdatesReply` carries a hash. A client fails if most answers of its sample prove a conflict. With that, 0 of 120 calls omitted the entry, and 29 failed with the advice to get `updates.bin`. | `TestUpdatesThatConflictWithMostNodesAreNotConfirmed` |

A model tester found that the last fix also failed clients after a lost rise of `--max-blobs`, which hides no round. `File.AcceptsRoundsOf` now exempts such a conflict (`TestConflictThatHidesNoRoundFailsNoClient`).
A client with more updates than the network still fails, although most of its reads would be right: the given-up headers are valid for it, and have the highest terms.
The client does not switch to the majority's updates, because a replaced registry key could then undo a rotation that the client has learned. Nodes of 81e0f60 send no hash, so a client notices their conflict only if they have more updates than it has.

**A second launch.** Its update also raised the network to the returning node's version. A conflicting voter keeps that launch from becoming pending, but a member without a seat does not: on real processes, `list` then omitted an acknowledged entry and publishing stopped, in 2 of 2 runs.
A prompt like that of `network update` still lost the entry under `--yes`, which every launch without a terminal needs. The launch therefore refuses until the member is stopped, repaired or removed from the registry (`TestSecondLaunchRefusesWhileAMemberHasConflictingUpdates`).

**What remains.** The returning node is in the state of [W19](bug-w19-concurrent-updates.md) until the operator repairs it. `network update` from the directory with the lost rotation fails, but only after a timeout, and without naming the conflict.
Two cases still lose rounds:

1. *The node is down during the next update, and returns before the first round of that configuration.* Silence proves no conflict, so the command cannot name it; nor can it ask a node that the directory lacks. A patch made `VerifyHeader` refuse a term that is above the launch's configuration and lacks a launch counter. On real processes it kept the launch's entry, but publishing did not resume within 20 s. It also lost data: after a rollback and an update, a publisher of 81e0f60 acknowledged a round in term 2.1, the same numbers as the lost term's, and the patched nodes could not serve that round. Only a hash of the configuration in each term would tell the two apart, and released programs neither sign nor verify one.
2. *Every member of an old registry is wiped and up, so the network starts without a launch.* Nodes and directory then equal those of a new network, which 81e0f60 documents to start without a command, so nothing can sign an update. Nodes could refuse the lost rotation only on the evidence of the old key's signatures. To a client they would then look like stale nodes that hide a revocation ([S18](bug-s18-client-trusts-revoked-key.md)), so it must adopt the rotation and refuse the rounds.

A further model's review found that the failed attempt on the first case and the argument for the second hold.

**Tests.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` fails without either check of the first fix. `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch` fails without the update, and `TestLaunchSignsNoUpdateAfterAnElectionDuringItsPrompt` without the second read of the status.
`TestUpdateWithoutAConflictingNodeKeepsTheRoundsOfALaunch` and `TestRotationFromAReturningNodeKeepsTheRoundsOfAStartWithoutALaunch` are expected to fail.

A model tester later showed that a conflicting member that was down or unreachable during the update also supersedes rounds if it returns after the next acknowledgement (5 of 5 runs).
