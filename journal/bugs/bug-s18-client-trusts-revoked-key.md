# S18: a client without the update trusts a revoked key

**Found by** a model that listed the documented limits, and shown for `verify` on real processes by a model tester. A client believed a revoked key unless `updates.bin` or one of the first three nodes that it reached had the rotation.

**Cause.** The client asked only three nodes for updates, all from its bootstrap list, and did not wait for their answers.

**Fix, for online calls.** Before `list`, `sample` and `certificate`, the client asks 31 random members and bootstrap nodes, and waits for most of them or for 2 s. One answer with the update is enough, since it is signed. The check lasts a minute. `fetch` is exempt, because a reference has the hash of its data.

Asking half of the voters was rejected on paper: it takes 128 handshakes for each command, and `list` must work without a quorum. For the same reason the call goes on after 2 s.

**Cost.** Up to 31 handshakes for each command.

**Fix, for `verify`.** The reproducer gave `verify` an old network file on a machine that could reach the members, and it never asked them. It now runs the same check, and works offline if no member answers within 5 s or with `--offline`. `Client.VerifyCertificates` is that check for Go programs; the function `VerifyCertificates` still contacts no node. This costs `verify` the directory and the handshakes, or 5 s without a network. The reproducer now passes unchanged.

**A slow link.** A model tester's `verify` accepted a revoked document at 0.3 Mbit/s, because the directory of 6,000 members took over 5 s, and the fallback discarded what the nodes had supplied. It now first asks the members of a 30 kB sample of records, and keeps a revocation that arrived before a timeout. It also prints its note if the directory arrived but nobody answered the poll. Without the directory, the note is left out only if three nodes answered, because a lone wiped node answers too. This costs a second poll. `TestHintedMembersRevealARevocationWithoutTheDirectory` and the test of `verify` cover it.

**What stays open.** Without a network, `verify` has only the network file and the document. With an old file, its input is byte for byte what it would be had the key never leaked, so no program can refuse the one and accept the other. The same holds for a client that reaches only stale nodes or the thief's. Both need the current `updates.bin`. An expiry date for network files would not help either: it refuses honest offline verifiers, and leaves the thief the time until then.

**Tests.** `TestStaleBootstrapNodesCannotHideARevocation` and `TestVerifyLearnsARevocationFromMembersAndWorksWithoutThem` fail without their fixes. `TestOfflineVerifierWithoutTheUpdateRefusesARevokedKey` is marked as expected to fail.

**Check by another model.** The argument for offline `verify` holds. The online fix had two gaps.

- The check ended after 2 s even if only the stale bootstrap nodes had answered, as on a slow link. It now needs a quarter of the sample by then, and otherwise waits for up to half of the timeout. That delays a command only while over three quarters of the members are silent.
- A range beyond a reference's first round rests on a certificate and not on the hash, but was exempt. It now runs the check, which costs it the directory and up to 31 handshakes.

`TestSlowMembersStillRevealARevocation` and `TestRangeTrustsNoCertificateOfARevokedKey` failed before.

**Closed** as a limit of the threat model. The product now [claims only what it knows](../decisions/unconfirmed-results.md).

**Exit status 0.** A model listed this from the manual. A client that reached only stale nodes knew that its configuration was unconfirmed, but its call succeeded. `list`, `sample`, `certificate` and `verify` now write their result and exit with status 3, and the Go client returns it with `ErrUnconfirmed`.

The sample alone would have failed healthy networks: it ends after 2 s with a quarter of the answers, and counts members that never started. So an inconclusive sample is followed by a poll of the acting committee, and half of its voters confirm. That costs the directory and up to 255 handshakes, or a timeout while most voters are down. `verify` without a network needs `--offline` for status 0. `TestResultsOfAnUnconfirmedConfigurationExitWithStatus3` and `TestHalfOfTheVotersConfirmTheConfiguration` cover it.

**Open remainder.** A follower and a gateway have no exit status, and continue under an unconfirmed configuration. Stopping them would end lists and certificates whenever most voters are down. `TestClientThatReachesOnlyAStaleNodeAcceptsNoRoundOfARevokedKey` shows the gateway's call, and is expected to fail.
