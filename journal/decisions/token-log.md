# A committed token log

This supersedes the token part of `chain-records.md`, and the fixes in `bug-s1`, `s2`, `s3`, `s4`, `s21`, `s24` to `s27`, `s29` to `s33`, `s35`, `w32`, `w38`, `w66`, `w95` to `w97`, `w99`, `w102`, `w105`, `w106`, `h57` and `h58`.

## The problem

Seven bugs stayed open after about twenty fixes (W32, W38, S3, S32, S33, W106, S29), each with an expected-failure test or a script. They had two causes. The table was rebuilt from rounds, which can be lost, so a reader had to guess whether a lost round held a revocation. And every publisher's token file enrolled itself, so `revoke default` had to revoke secrets that nobody had seen yet.

## The choice

Voters store an append-only log, each checkpoint names it, and the network has one operator's token, which signs the entries. `internal/protocol/tokens/doc.go` has the rules. They follow design B of the review, with the changes below.

| Option for the table | Why not |
|---|---|
| In the checkpoint | 4,096 tokens of about 50 bytes are 200 KB for each voter in each round (computed). |
| One value with a hash, sent whole | Simpler, but each change sends the whole table to 255 voters. An entry is at most 185 bytes. |
| Signed credentials | Old tokens still need a table, and a thief of the issuing key could mint tokens that no list shows. |
| Voters pull from the publisher | Requests need a rate limit, which a burst of changes would trip. With pushes only publishers get answers, and the usual change is one message. |

**Signatures do not cover the position.** The review wanted a recovery to keep "the longest valid log". After a restore and new changes, the logs diverge, and neither is right alone. A revocation of a hash is idempotent, and no hash becomes valid twice, so a replay does nothing. Any log can therefore take revocations from any other. Creations are not merged: a name that was refused as unknown could otherwise come back, which is S29 again. A base takes its token head only from a proof, because one lying member could otherwise name a log that nobody has.

**A quorum is not enough for the reply.** While reading the promise against the code I noticed that a quorum can consist of full-custody nodes alone. The reply also waits for half of the connected ordinary voters. The commit does not, so the revocation takes effect meanwhile.

**A recovering voter used to vote for the checkpoint that it adopts without any check.** Every member of a new committee is recovering, so the handover would have skipped the log. The vote conditions now apply to that vote too.

## How a standby gets the token

This took the most thought. A standby always admits the network's token, since it has the log. The question was its `api-token` file.

| Option | Result |
|---|---|
| The active publisher sends the secret to every publisher. | The publisher key and any member's identity then yield the operator's token, which is S26. Revoking it at each rotation is W38. A thief's node and a standby that is down look alike. |
| The token is derived from the publisher key, or encrypted under it in the log. | The same, and an old key reveals the token for good. |
| Each file keeps working at its own node. | Two tokens, of which one fails at the next failover. |
| The standby stores the token when a request presents it. | Chosen. Clients do that at a failover anyway. |

That left `revoke default`. I first wrote a random replacement to a pending file before the proposal, as the review said. The recorded fault test showed the gap on reading: it revokes, fails over and restores both publishers, and always uses the active publisher's file. I then built a request by which a standby proves the old token and gets the new one. It passed its tests, but fails if both disks are restored or the leader dies first. The final design derives the new token from the old one, the publisher key and a salt in the log. It needs no message and no pending file, and the fault test passes unchanged. The cost is that whoever has the old token, the publisher key and a voter's log derives it too, so a lost machine needs the key rotation first. The old design had that weakness as well, since such a thief could enroll a token.

Still weaker than "the active publisher's file always works": a publisher that never had the token, or missed a replacement and then a key rotation, or missed a reset, answers its own file with 401 until the real token is presented once. The reply says so.

Chosen operator's tokens end, because voters could test guesses. That also deletes Argon2id from the request path.

## Before the first entry

No token publishes. The node's own file admits only the routes that concern that node, among them the launch. Up to 64 requests with unknown tokens wait, and get 503 or 401. The first entry is trusted on first use: whoever has the publisher key and wins the first term chooses it, and the registry key can reset it.

## The import

The first entry is appended after the term's first commit, not in it. Otherwise a second leader could overwrite an uncommitted first log at a quorum, and a third could inherit the checkpoint that names it.
No round is signed before the import is committed, so the last counted header always names the former leader. Only that publisher imports without asking. For 0.3.0 that protects revocations (W6), and for later releases the operator's clients: the stored hashes do not yield a public key, so a standby could enroll only its own file.
The voters' snapshots of 0.5.0 are not read. They mattered only if a round and the leader's disk were both lost, and the operator is asked in that case.

## What was run

All on one shared 32-core machine under heavy load, with the SHA-256 scheme. No speed was measured.

- Simulation, 5 voters: the tests in `internal/protocol/tokens`.
- Real processes, 7 nodes on loopback: `TestUpgradeKeepsTheTokensOfAnEarlierRelease` with the binaries of 0.3.0, 0.4.0 and 0.5.0. Its first run found that a standby stored a presented token only if it already had a term.
- Real processes, 9 nodes: the reset, the discard, and the recorded fault test.

Not built: a prefetch for a wholly new committee. The publisher pushes it the whole log before its first term, which is up to 1.5 MB for each voter at 4,096 created and revoked tokens (computed), and a few KB usually.
