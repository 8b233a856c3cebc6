# Test of tags, samples, forwarding, the IFMA code and consent

A model tester that had written none of this code read it and tried the faults below. The host had 32 shared cores and a load of 10 to 95. Real processes used `sha256` rounds on loopback.

## Finds

| Bug | Shown by | State |
|---|---|---|
| [S240](../bugs/bug-s240-reset-precedes-the-intact-voter.md): a confirmed revocation was lost, which was the lead of S70 | Simulation | Fixed, apart from a publisher's restart during the wait |
| [W242](../bugs/bug-w242-consent-from-one-directory.md): one stale node lowered a consent | Processes | Fixed |
| [W244](../bugs/bug-w244-base-takes-a-forged-index.md): a base took a forged index | Unit test | Fixed |
| [H241](../bugs/bug-h241-forwarders-feign-progress.md): forwarders reduced the durability | Simulation | Fixed |
| [S243](../bugs/bug-s243-sample-with-chosen-records.md): a sample's source biased a client's polls | Unit test | Fixed |

## Tags and receipt sets: read only

- A tag's key binds the network, the member and the publisher key, and the tag binds the round number, the header hash and the columns. It needs no term, since it states only what is stored. A restart derives the same key. The existing tests cover each binding, and a hub's forgery.
- Tags that the thief of a publisher key forged before a rotation stay counted after it. That gains nothing, because the old key can seal the same rounds.
- A second ID with the same 8-byte prefix hides one member's short attestations, and counts for nobody. It costs about 2^48 keys at 50,000 members.
- Each weight of a half-aggregate depends on every R, key and message, so no signer can cancel another's term. A signer without a record makes a set invalid, and a missing record never lowers the quorum.

## Samples and stored directories

Every caller of the sample was read against 3494c699's parent. Absence, `not_certified`, a lost round and an unconfirmed configuration all come only after the whole directory. Two things need less than before. The audit checks a sample, by design. And three nodes with an older registry can replace a sample's newer one, whereas a downloaded registry is never replaced; one first source could always do the same.

Networks of eight nodes of 0246dc9, 0c6ec55, 81e0f60 and a6211bf each registered 2,100 further members that never started, and were upgraded. A member that started alone had all eight records after the upgrade, after the first paged registry, and after a rotation of the registry key. Publishing, `list`, `fetch`, `certificate`, `verify` and `sample` worked each time. Two earlier attempts with 0246dc9 failed in the script, which expected an election and then omitted the documented reseat. Those samples lack most records, so the clients fell back to the directory. No released binary stored a directory of over 512 records here; `segments_test.go` starts from one with 1,200.

## Forwarding

A publisher capped at 40 Mbit/s had 44 holders and 4 hubs, which by calculation makes it use 7 forwarders. In four rounds the hubs stayed up, were paused twice, or were killed, within 250 ms of the release. At the reply, the publisher, all hubs and 20 random members were killed. Each time durability was full, and a new client listed, fetched and verified the entry.

## The IFMA code

The bound of each unreduced value in `curve_amd64.s` was derived again, and holds. These runs on a CPU with IFMA found no difference. The first three were temporary tests.

| Compared with | Inputs |
|---|---|
| `gnark-crypto` | 1.2 million lanes of one to five doublings and additions. Coordinates had edge limbs in the stored form, in the working form, or after a squaring. An exceptional addition had to give z = 0. |
| `gnark-crypto` | About 1.6 million batched additions, with infinity, equal and opposite points. |
| `gnark-crypto` | 40,000 batches to decode, with sums of torsion points, edge values of x, and flipped bits. A quarter also ran on the AVX2 and the portable code. |
| `c-kzg-4844` | The 1,488 batches of `-mutation-passes 6`, and the reference vectors. |

The floating-point AVX2 code of 9b33e641 passed the same runs with `GODEBUG=cpu.avx512f=off`. It also agreed with `gnark-crypto` on 6 million steps of a random program, with long chains of additions and limbs at ±2^47, in which each result was stored and compared. Its column bound, its comparison and the sign in its store were checked by reading.

## Elections and procedures

`readmission.go`, `write_counter.go` and the fix of S53 were read without a find, the last against 0.5.0's `ages.go`.

| Faults, with a publishing customer | Result |
|---|---|
| Four times, two members were added and the committee reseated with full disks at two old voters, at all old ordinary ones, at the new ones, or at most of both. Both publishers and those voters were then killed and restarted, still full. | Rounds stopped only while most voters were full, with `not_acknowledging`. No change was lost, and all 61 acknowledged entries were listed once. |
| Two runs of 14 rotations of either key or both. Each followed a change of the committee, and got SIGKILL during or shortly before its suspension or update. Three random nodes were killed too. The command was then repeated, or run without a change. | Publishing resumed each time. All 140 acknowledged entries were listed once, no registry change was lost, and a revoked token stayed revoked. |

`downloadSuccessor` still has no test. Sweep seeds 976000 to 976059 had no violation.

## The tree planner

No position is advertised, and a false referral only causes a dial. 1,500 directories with claimed rates from 0 to 2^63 − 1 gave no panic and no cycle. One had a tree without relays, because all 17 custodians claimed about a quarter of the mean uplink.

These are simulated waits in seconds, with 300 members, 2 honest hubs, scale 8, seed 976100 and one run of four or five rounds each, before the repair changes of db0823b2. No run had a violation.

| Dishonest members | p50; p99 | a6211bf |
|---|---|---|
| None | 0.77; 0.89 | |
| A fifth claim 1 Gbit/s | 0.84; 0.97 | |
| Six home links claim that and full custody | 0.78; 1.90 | |
| A fifth have fast links and send no chunk | 1.81; 2.67 | 1.73; 2.23 |
| Six hubs send no chunk | 2.40; 3.36 | 2.18; 2.60 |
| Twenty hubs send no chunk | 4.61; 5.84 | |

The last three do not improve from round to round. The cause was not traced.

## Consent

Only W242 was run. A re-added member, a former publisher without consent and a rise during a lowering are as `decisions/claimed-custody.md` says. A revoked publisher key still exempts a record from consent, so its thief can give colluders full custody until they are removed.

## Later changes: read only

- **Abbreviated pushes and one receipt path.** An expansion is verified like a whole copy, and a committee's hash covers its whole encoding, so no honest publisher is banned. Pushes become whole only after a stall. If most holders cannot expand them and dishonest ones also feign progress as in H241, durability could be reduced. That was not run.
- **Batches of seals and certificates.** Each round falls to the batches or to the old searches, whenever the boundary moves. No fault was found. The packed catalogs were not read.
- **The namespace index,** before voters checked it: the list's traversal and the indexer gave no find but W244.

## Review of changed tests

| Change | Finding |
|---|---|
| The checker, 64c9d06b | It only extends the credit that a dishonest member's first columns had, which is right for one that attests. But a silent member gets that credit too, although it attests nothing. So the checker cannot see a seal that ignores silent custodians, as in L260. That was so before this commit. |
| Tags, 991b8c85 | As strict or stricter. The assertion that an attestation is no receipt is gone, since their sizes and domains now differ. |
| Links, 71c7a84f and d2339882 | Stricter. The lower ping count is a change of policy, and the ping after a failure is still required. |
| Entries, 4e9881e1 and 8c8c9009 | Stricter, and as strict. |
| The write counter, cb5a0dcc | Stricter for restores, with the same cycles and error rate. Two cases now count as restored, which is the safe side. |
| The reproducers W13 and W45, c254fcd7 | The same faults and assertions, aimed at the new queue's files. W45's retry needs its key by design. |
| The keep-alive test, da94698a | As strict. |
