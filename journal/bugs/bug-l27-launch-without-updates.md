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
A client with more updates than the network still failed, because the given-up headers are valid for it, and have the highest terms. That was a regression for lost updates that revoke nothing, which used to spread.

**The client's switch.** A client now replaces the updates that it has adopted by those of most of its sample, and checks again. It does not if any of these holds:

- It would give up a base or a key rotation. A replaced registry key could otherwise undo a rotation that the client has learned.
- It would give up a launch, or an update of its own `updates.bin`.
- An earlier check has succeeded, so that its caller may have results of the other chain.

Nodes of 81e0f60 send no hash, so the client also downloads their last update. That costs one more request and that update for each such node of the sample, and the same in the check of `network update`.
On real processes, beside one bootstrap node with two lost updates, 17 of 60 calls of `list`, `sample`, `certificate` and `verify` failed before, and none after. With members of 81e0f60, 2 of 15 calls of `list` failed before, and none after.

**A second launch.** Its update also raised the network to the returning node's version. A conflicting voter keeps that launch from becoming pending, but a member without a seat does not: on real processes, `list` then omitted an acknowledged entry and publishing stopped, in 2 of 2 runs.
A prompt like that of `network update` still lost the entry under `--yes`, which every launch without a terminal needs. The launch therefore refuses until the member is stopped, repaired or removed from the registry (`TestSecondLaunchRefusesWhileAMemberHasConflictingUpdates`).

**A node that is down during the next update.** Silence proves no conflict, so the command cannot name it. When it returned, its rounds superseded the network's and publishing stopped: before the first round of the new configuration or, without a launch, at any later time (5 of 5 runs). Four fixes were tried on real processes:

| Attempt | Result |
|---|---|
| `VerifyHeader` refuses a term that is above the launch's configuration and lacks a launch counter. | Publishing did not resume within 20 s. After a rollback and an update, a publisher of 81e0f60 acknowledged a round in term 2.1, the numbers of the lost term, and the nodes could not serve it. |
| The launch signs nine updates, to pass the lost versions. | Beside one lost update, which had been harmless, 17 of 40 calls of a client without the switch failed. It cannot help without a launch. |
| Nodes ban a peer whose summary has another hash. | The chain survived in 3 of 3 runs, but the returning node reported only `no_peers`, and the bans outlast a repair. |
| Nodes discard such a peer's messages, except those of discovery and keepalive. | The chain survived, and the conflict was reported. But 13 of 40 calls of `list` failed or omitted an entry, because clients asked the returning node. |

The last one is applied, with an addition: a node that conflicts with most of its four directory neighbors answers no request for headers or checkpoints from a peer without a hash. Then 40 of 40 calls were right. Only neighbors count, because any member could connect and claim a conflict.

**Cost of the separation.** A conflicting node neither votes nor stores new rounds until its repair. An even split by [W19](bug-w19-concurrent-updates.md) used to keep publishing if both updates were harmless. It now stops, and on real processes resumed after the documented repair. Three hostile neighbors of four can make a node withhold headers and checkpoints from clients, but no columns.

**A repair that keeps the store.** A model tester gave the returning node the operator's `updates.bin`, as `status` then advised. The node passed the separation, and its lost rounds superseded acknowledged ones in 2 of 2 runs.
The store already holds the node's updates. The node now refuses to start if `updates.bin` conflicts with them, and its newest header is of a version that the two do not share. Only the operator knows whether that round was given up, so the error names two remedies: delete `store` after a restore, and otherwise only `store/state/configuration-updates`.
On real processes, the tester's script now ends with that refusal. An even split of W19 without rounds on the repaired side resumed as before. A network whose nodes all left an update kept that update's acknowledged rounds with the second remedy.
The cost is that step, after W19 or a thief's update, on each node with such a round. The check cannot help if the operator takes the second remedy after a restore, or if the node has already started with the new file under an earlier release.

**What remains.** The returning node is in the state of W19 until the operator repairs it. `network update` from the directory with the lost rotation fails, but only after a timeout, and without naming the conflict. A client without `updates.bin` that adopts a lost rotation, replacement or launch fails.
Two cases still lose rounds or omit entries:

1. *The node is down during the next update, and the separation does not apply.* Nodes of earlier releases accept and pass on its rounds, and one of 81e0f60 is not recognized as conflicting. A client can also read it before it has reached its neighbors, or while half of those have the lost updates too. Only a hash of the configuration in each term would close all of these, and released programs neither sign nor verify one. The table below has the partial fixes that were tried.
2. *Every member of an old registry is wiped and up, so the network starts without a launch.* Nodes and directory then equal those of a new network, which 81e0f60 documents to start without a command, so nothing can sign an update. Nodes could refuse the lost rotation only on the evidence of the old key's signatures. To a client they would then look like stale nodes that hide a revocation ([S18](bug-s18-client-trusts-revoked-key.md)), so it must adopt the rotation and refuse the rounds.

Two further models' reviews found that the argument for the second case holds.

These attempts at the first case ran on real processes, one network each. None is applied.

| Attempt | Result |
|---|---|
| A client checks the updates of each node before it uses that node's header or proof. | Beside a returning node that reached only clients, 12 of 12 calls of `list` were right, against 8 of 12. But after one harmless lost update, a client that had adopted it rejected the majority: 3 of 10 calls failed, against none. In every network with an update, the first header of each node also costs another round trip. |
| A node downloads the last update of each peer of 81e0f60, and derives the hash. | The lost rounds still spread, because the peer's other messages are accepted until its reply. Publishing stopped, and 20 of 20 calls of `list` omitted the entry. |
| It also discards that peer's messages until the reply. | The chain survived, but 6 of 20 calls omitted the entry, because a node of 81e0f60 withholds nothing from clients. During an ordinary upgrade, each such peer's votes and requests would be lost after each connection and each update, until a reply of the bulk upload class arrives. |

A client could reject a node only while most of its sample has exactly the client's updates. That should avoid the first attempt's failures, but not its round trip, and was not built.

**Tests.** `TestRotationThatARestoreHasLostGivesUpNoRoundWithoutConfirmation` fails without either check of the first fix. `TestRotationFromAReturningNodeKeepsTheRoundsOfALaunch` fails without the update, and `TestLaunchSignsNoUpdateAfterAnElectionDuringItsPrompt` without the second read of the status.
`TestUpdateWithoutAConflictingNodeKeepsTheRoundsOfALaunch`, `TestConflictingNodesExchangeNoHeadersUntilTheRepair` and `TestOnlyTheConflictingMinorityWithholdsItsChainFromClients` fail without the separation, and `TestNewClientSwitchesFromLostUpdatesThatRevokeNothing` and `TestSwitchDiscardsTheProofOfALostConfiguration` without the switch.
`TestNodeRefusesToStartOnlyWithRoundsOfDiscardedUpdates` fails without the refusal, which `TestRepairThatKeepsTheStoreKeepsTheRoundsOfALaunch` shows on real processes.
`TestConflictingNodeWithoutAHashSuppliesNoHeaders` and `TestRotationFromAReturningNodeKeepsTheRoundsOfAStartWithoutALaunch` are expected to fail.

## Limits of the refusal to start

A model tester found these on real processes, and no fix was tried.

- A zeroed `configuration-updates` is read as absent, so the node starts and its lost rounds spread. `TestDestroyedUpdatesDoNotBypassTheRefusal` is expected to fail.
- If all nodes keep their rounds but move to a shorter list of updates, the newest header names a configuration that no longer exists, and no election succeeds. That also happened before the refusal existed. The documented repair keeps the publishers' updates, and avoids it. This case has no test.
- A full disk can cause a false refusal, which is [H70](bug-h70-false-refusal-after-a-full-disk.md).

**Closed** by [reserved versions](../decisions/reserved-versions.md).
