# Fifth promise check: lists, retries and the upgrade

An earlier check passed 18 of 18 scenarios while `list` and retries were wrong, because it followed neither through a failover. This one does.
Its author is a model that wrote none of the product. Its recorder and checker use nothing of `internal/lab`, and verify headers, columns and certificates from `docs/protocol.md` alone.

**It found seven faults, five of them wrong or incomplete answers.** No acknowledged or accepted data was lost, no wrong byte was served, and no list of the current client changed its past.
At 9891f9c, [the last commit checked](#repeated-after-the-last-fixes), all seven are fixed. Five of six scenarios passed there, and **an eighth finding was open:** `audit` called two lost rounds undecided.

## Method

Each scenario runs the shipped binary as 40 members, 2 full-custody nodes, a publisher and a standby, with `sha256`, 3 s rounds of up to 6 rows, and stores on tmpfs.
The links are loopback in a network namespace, and partitions are nftables rules. The host's load average was about 100 to 400 on 32 cores, so no time here is a benchmark.

Clients run throughout. They submit with keys, without keys, with early disconnects, across several rounds, through `publish` and through alt-DA, and retry at both publishers.
Others replay old keys with the same and with other bytes, and use revoked tokens. Readers run `list`, also inside the minority, and one `list --follow` for each namespace. They also read verdicts, custody sets, columns and references from all nodes.

| Scenario | Faults |
|---|---|
| `pauses` | The leader is paused six times: three times between a release and its certificate, and three times just after the first acceptance. It resumes after the takeover, twice as its successor dies. It misses two revocations. |
| `disks` | The standby is down while keys and a revocation are committed. Publishers are killed, terminated, restored with an old queue, and wiped together with the full-custody nodes at the instant of a reply. |
| `minority` | The leader is cut off with 11 members and wiped, and then with 4 members and a full-custody node. After a third partition and a failover, the publisher key is rotated. |
| `voters` | Custody is raised, lowered, wiped and rolled back, and a store is corrupted. One rolled-back and six wiped voters give a deposed leader a nominal quorum. Then all nodes are killed and restarted. |
| `rebuild` | The publishers, the full-custody nodes and all custodians of some columns are wiped. One empty full-custody node returns, and dies after the rebuild. |
| `upgrade` | A network of 0c6ec55 with a failover and a revocation is upgraded under load: members one by one, then the standby and the leader. Old and new clients list and follow. Then both publishers are wiped. |

Each ends alike. At the instant of an acknowledgement, all publishers and full-custody nodes are wiped, with as many members as promise 5 allows. New clients with only the original network file then fetch, certify and list everything.
More members die until about 64 columns and few bootstrap nodes remain, usually one. After one more death, `audit --all-rounds` must name the lost rounds.

| Promise | What the checker requires |
|---|---|
| 1 | The right custody and 8 other columns, fixed across restarts. `accepted` is final, and its columns are served. A minority has `sampled_at` but never accepts. Every node accepts every recoverable round of the chain once the faults end. |
| 2 | Every served column matches the signed header of the requested round. |
| 3 | A set never shrinks unless it is provisional after a disk loss. An advertised column is served or `backfilling`. A restart downloads nothing. |
| 4 | Columns that no node has return to their custodians in three rounds. |
| 5 | Every accepted round keeps 64 columns, and every live custodian has its own. `audit` reports a loss exactly when there is one. |
| 6 | One reference and one list entry for each submission. Every list is a prefix of the last, in real-time order. Certificates verify, and not for another digest. No equivocation or superseded acknowledgement. Valid tokens never get 401, and revoked ones never publish. A reply comes in 30 s. |

## Findings

All six scenarios ran at 059cb4a, a025b36 and b355e68. `pauses` and `upgrade` also ran at b523a70 and 00e6577, and `upgrade` and `rebuild` twice at 2579179.

1. **A revoked token published,** in 3 of 4 runs of `pauses`. Requests sent after the confirmed revocation waited in the paused leader's socket. It resumed, admitted them from its old table, kept them as a standby, and published them in its next term.
   Fixed by 85f4093. One run since then refused all 714 such requests.
2. **Keys from before the upgrade depended on a disk,** in 4 of 4 runs of `upgrade`. After the publishers were wiped, retries were published twice, and a key was accepted for other bytes. Fixed by 85f4093, and absent from three runs since then.
3. **`audit` does not exit when rounds are lost.** It still ran after 90 s in 6 of 14 attempts with default flags, and once after 300 s with a shorter timeout. It waits in `Reader.tryRequest`, which has no timeout, for a request that never reports its end.
4. **One live bootstrap node of 32 is found slowly.** The other 8 of those audits gave up after 10 s without a directory. `fetch` always succeeded, but took up to 14 s.
5. **A restarted member stays on a superseded branch,** in 1 of 3 runs of `voters`. It had rounds 16 to 23 of the deposed leader, and was killed after it stored round 24 of the chain, but before that round's parent.
   For the remaining 70 s it answered by number with the superseded headers and `pending`, even for three rounds that it had accepted, and reported no problem. `inspectStoredRound` resumes the search for a parent only if the child's own number has several variants.
6. **`audit` omits the newest lost rounds,** in 1 of 4 runs at 2579179. With 9 of 40 members up, it named 16 rounds and exited 1, but left out the last two acknowledged ones, which had 61 columns.
   Probably no survivor had their checkpoint or certificates, and `isRoundLost` takes that silence to mean that a round does not count. This is far outside the condition of promise 5.

Findings 3 and 4 are fixed by 1d3bc5b and e4066dd: all four audits since then ended within 31 s. Before that, they failed the last step of every scenario.

## What held

These counts are from the six scenarios at b355e68, which took under 10 minutes, two at a time.

| Observation | Count |
|---|---|
| Submission requests; terms | 4,982; 40 |
| References fetched, certified and verified after the final kills | 869 of 869, 42 of them across rounds |
| Accepted rounds with rows that kept 64 columns | 156 of 156 |
| Lists; of those inside a minority; entries that followers printed | 1,039; 56; 1,075 |
| Columns verified; verdicts | 65,551; 28,286 |
| Verdicts on a minority's rounds during the partition | 260: 230 with `sampled_at`, and none accepted |

Two of the minorities' rounds were accepted once the majority was back. Apart from the findings, no deadline was missed in any run, despite the load. A takeover took at most 4.2 s, and the rebuild 2.7 s.

In seven upgrades, every verdict kept its time and samples, every reference stayed fetchable and listed, and tokens and revocations survived, also the later wipe. In the three that were timed, acknowledgements paused for 3 to 7 s.
The client of 0c6ec55 keeps two faults of its own, so upgrade it promptly. While members restart, its `list` shows an uncertified round and later retracts it. And it fails at such a round if under half of the holders answer, among which it counts the dead publishers.

## The checker fails the previous release

| Scenario on 0c6ec55 | Violations found |
|---|---|
| `pauses` | 42 of 169 list entries were copies, 8 submissions had two references, and a follower disagreed. `verify` took a false digest 36 of 36 times. |
| `minority` | 187 observed acceptances in a minority, 3 accepted rounds lost, and 29 of 66 lists that were no prefix of the last. |
| `disks` | 13 publications with a revoked token, 362 definitive refusals of valid submissions, and duplicates. The run then stopped, because nothing was acknowledged any more. |

## Corrections to the check

These were made after a failure, and [another model has reviewed them](test-reviews.md#the-corrections-of-the-fifth-promise-check).

- A refused connection to a killed node counted as a missing column, and followers were awaited for a namespace that had none.
- Publishers were expected to accept an uncertified round of 0c6ec55, which that release never did.
- The last audit ran with `--timeout 5s`. It now uses the default, with which it still failed.
- That audit had to name every acknowledged round, but members also store columns that they do not advertise. It may now omit a round of which the recorder itself verifies 64 columns. Two runs that failed before this change have no such reads, and remain undecided.
- The two faults of the old client are reported separately, and do not fail a run. It must still show every counted entry in order.
- Finding 5 first appeared only as a missed deadline. A new rule reports it as a wrong answer, and found no other case in the earlier records.

## Repeated after the last fixes

Other models that wrote none of the product made these runs, with the same method. The table has all of them.

| Commit | Scenarios | Passed | Highest host load |
|---|---|---|---|
| e394257 | All six, and `voters` three more times | 9 of 9 | 261 |
| 7e1512d | `rebuild` | 4 of 4 | 73 |
| 83b67c2 | `voters` | 4 of 4 | 123 |
| 66d6e00 | All six, and `voters` three more times | 9 of 9 | 182 |
| b4664ca | All six | **5 of 6** | 114 |
| 9891f9c | All six, concurrently; all finished | **5 of 6;** `upgrade` failed | 258 |

**Finding 5 is fixed** by f67c0fc, and absent from all 14 runs of `voters`.
**Finding 6 is fixed** by 0ccc45c and 19316b7: `audit` names such rounds in `undecided_rounds`, and exits 1. None of the 23 audits of a loss from then to b4664ca omitted a round.
One named an acknowledged round as undecided. The tests of both fixes fail when the fix is disabled.

The check was changed for that field, and the lab's author reviewed the change. An undecided round counts as named only if it was acknowledged in the last interval before the final kills.
A round of which the recorder verifies 64 columns must not be named at all.

**Finding 7: a deposed leader definitively refuses a valid retry,** in 1 of the 13 runs of `voters` up to b4664ca. The new leader had acknowledged a key. The old one, still cut off, did not know that, and queued the same key with other bytes.
Two seconds later it answered a retry of the acknowledged bytes with 422 `idempotency_key_reused`, on the evidence of that uncommitted submission. Nothing was lost or published twice, and the other bytes got 503.
After the partition the retry got its reference again. The fault needs a client that reuses a key.
**Fixed by 9891f9c:** a conflict with an uncommitted submission gets 503. `voters` passed once since then, which proves little at that rate; [the unit test fails without the fix](test-reviews.md#a-reused-key-before-its-commit).

**Finding 8, [since fixed](sweep-findings-safety.md#rounds-that-audit-called-undecided): `audit` calls older acknowledged rounds undecided,** in `upgrade` at 9891f9c. With 9 of 40 members up, it exited 1 and named 16 rounds as lost, and rounds 24 to 26 as undecided.
Rounds 24 and 25 were acknowledged more than one interval before the final kills, so the check requires them in `lost_rounds`. The audit found neither their checkpoint nor their certificates; whether a survivor had them is unknown.
It omitted no round, and this is far outside the condition of promise 5. The scenario was not repeated, and the rule is unchanged.

| Observation at b4664ca | Count |
|---|---|
| Submission requests; terms | 4,226; 39 |
| References fetched, certified and verified after the final kills | 621 of 621, 34 of them across rounds |
| Accepted rounds with rows that kept 64 columns | 126 of 126 |
| Requests with a revoked token that published | 0 of 1,262 |
| Lists; columns verified; verdicts | 940; 58,184; 23,120 |
| Verdicts on a minority's rounds during the partition | 256, none accepted |

No deadline was missed in any of the 38 runs. The client of 0c6ec55 showed uncertified entries in all four upgrades, as before.

## Not covered

Power loss and failed writes, since a kill keeps tmpfs. `kzg`, slow links, NAT, and chunks between peers. Pruning, expiry and wrong clocks. Registry changes, committees smaller than the registry, and columns with many custodians.
Lying nodes and withholding publishers. The operator's token across a failover, the end of the retry hour, and stores of format 1.
