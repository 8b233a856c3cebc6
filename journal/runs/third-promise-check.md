# Third promise check

This check covers what [the earlier ones](final-promise-check.md#still-unchecked) left out. Its author is a model that wrote none of the product.

## Method

Every run was at d69894d, with real processes on 14 cores of a shared 32-core host, and up to four runs at a time. Each ran once.
The scenarios in `scenarios/holdout/` have new seeds and no skipped event, and none was changed after its run.

    colonnade-lab run scenarios/holdout/NAME.toml --history NAME.jsonl

For what the lab cannot do, a client that is not in the repository drove nodes that `colonnade devnet` created, with SIGKILL and SIGSTOP.
It used the Go client, the CLI, HTTP and the wire protocol, recorded each answer, and verified each served column against its header with
its own Merkle code or `go-eth-kzg`. Loopback was not shaped, and members were configured for 25 Mbit/s unless stated. The client was written
after reading the transport, serving and keep-alive code.

| Run | Members, scheme, scale | Interval | Column reads | Host CPU peak | Result |
|---|---|---|---|---|---|
| `many-clients` | 32, `sha256`, 8 | 12 s | 27,883 | 89% | No violation; 28 recoveries |
| `pull-under-faults` | 112, `sha256`, 12 | 12 s | 52,076 | 96% | No violation; 31 recoveries |
| `late-rebuild` | 48, `kzg`, 8 | 12 s | 39,898 | 79% | No violation; 33 recoveries, and 4 failures for the withheld round before its rebuild |
| Its first version, not committed | 48, `kzg`, 8 | 12 s | 42,635 | 94% | No violation, but it tested no old round: finding 4 |
| Devnet: limits | 24, `sha256`, 1 | 12 s | 7,411 | 92% | **Findings 1 and 3** |
| Devnet: long read | 3, `sha256`, 1 | 12 s | 360 | 61% | **Finding 1** |
| Devnet: short-lived clients | 32, `sha256`, 1 | 4 s | 12,634 | 86% | No violation |
| Devnet: file damage and audits | 44, `sha256`, 1 | 1 s | 122,147 | 96% | **Finding 2** |
| Devnet: copied store | 6, `sha256`, 1 | 1 s | 16 | 86% | **Finding 2** |
| Devnet: old rounds, `forest`, publisher down | 24, `kzg`, 1 | 12 s | 2,528 | 92% | No violation |
| Devnet: old rounds, `pull`, publisher up | 24, `kzg`, 1 | 12 s | 3,040 | 96% | No violation |
| Devnet: alt-DA | 24, `kzg`, 1 | 3 s | 8 | 92% | No violation |

## Findings

1. **A client within the limits is disconnected in the middle of its answer (promise 3).** One client sent 180 requests to a member with a 2 Mbit/s
   uplink and read continuously. After 61 s the member closed the connection as idle, with 51 requests unanswered. At 25 Mbit/s, 32 clients with 64 requests
   each lost 485 of 2,048. The keep-alive monitor measures idleness from the peer's last message, and ignores unfinished requests. A client that also sent pings got all 180 in 85 s.
2. **A node reports another node's verdicts as its own (promise 1).** A member missed a round and was started, without any peer, on a copy of another member's
   `store/segments`. It reported the round as `accepted` while all 8 of its columns were `backfilling`. With peers, the columns were repaired, but the verdicts kept the other member's
   `custody_columns`. Replacing one log under a running node had the same effect. A segment's checksums bind it to the network, not to the node. A copy of the whole `store` is refused.
3. **A killed, idle client holds its connection for up to 45 s, not 30 s.** Capacity returned 44 s after 127 idle clients stopped sending packets, and 34 s after 127 busy ones did.
   QUIC restarts its idle timer at the first keep-alive that it sends, 15 s into the silence.
4. **The lab ignores `to_class` if no such node is up at the release.** The list of recipients is then empty, which means every node, and nothing is reported.
   Members accepted after 7 s a round that only the stopped full-custody node should have received. In `late-rebuild`, that node loses power 5 ms after the release instead.

## Promises

| Promise | Evidence | Result |
|---|---|---|
| 3: connection limits | A member admitted exactly 128 clients and a full-custody node 1,024, and served them all. Each refused and counted 40 more. | Held |
| 3: capacity for members | With 128 reading clients at each of 23 members and no full-custody node, a wiped member connected and was complete in 5.7 s. | Held |
| 3: capacity returns | 1 s after clients closed, after 61 s if they stayed idle, and after pauses of 8 and 40 s. After the short-lived clients, all 32 members admitted 128. | Held, later than documented for killed clients |
| 3: only the excess is throttled | 256 requests were served, also after 5,120 canceled ones. Of 500, 244 were throttled. 700 caused a ban. Another client waited at most 0.4 s. | Held |
| 3: the column or `backfilling` | Under 75 kills and pauses, all 11,704 reads by new clients at healthy nodes got one of the two, and all 2,006 fetches and 452 samples succeeded. | **Broken** for an answer that takes over 60 s |
| 4: rebuilding an old round | With exactly 64 columns of rounds 1 to 4 left after round 13, every node was complete about 4 s after the last holder started, without reads. In `late-rebuild`, all members accepted within 11 s of the full-custody node's return. | Held |
| 2: swapped, stale, foreign, deleted and bit-flipped files | 13 kinds of damage, each under a running node with and without reads, and across a kill. No wrong byte was served. | Held |
| The scrub | Without client reads, all 13 kinds were repaired within 75 intervals, and the repairs survived a kill. Other nodes' spot checks may have found some. | Held |
| 1: a verdict is the node's own | Finding 2 | **Broken** |
| Audits | `audit` named exactly two killed members, a wiped and a paused one. Its counts and margin equaled an independent count. Neither it nor `/v1/coverage` called an honest member `refused` or `invalid`. | Held |
| alt-DA | All 68 acknowledged inputs were read back across 3 kills of the publisher. None gave 404 before its expiry, not even at 8 members that had missed the round and reached only each other. Every documented status but 413 was checked. | Held |
| All five with `pull` and 112 members | Checker | Held |

## Sentences that were false at d69894d

| Page | Sentence | Finding |
|---|---|---|
| `custody.md`, `promises.md` | "Load never causes a refusal", "Load is queued, not refused" | 1 |
| `confirmation.md` | "A connection that neither side uses" is closed after 1 minute | 1: so is one on which the node is sending. |
| `api.md`, `promises.md` | `accepted` means "The node verified its custody and sampled columns" | 2 |
| `storage.md` | "A missing or swapped log" loses "The segment" | 2: another member's verdicts are kept. |
| `transport.md` | "Silence, with a keep-alive every 15 s": 30 s | 3 |
| `scenarios.md` | "`to_class` and `to_count` send them only to those nodes" | 4 |

## Still unchecked

- The limits per public address, on handshakes, on members' connections and on 16,384 columns; clients that stay connected but stop reading; the length of a ban.
- `audit` against modified software, and how soon `/v1/coverage` finds or clears a failure.
- Rebuilding of a round that is more than about 20 rounds old, and a scrub of more segments than stay in memory.
- A real OP Stack client, NAT traversal, `gossipsub`, speed figures, and more than 112 members.
- From the earlier lists: the secrecy of samples, the sampling probabilities, the real 18 days, links below 1 Mbit/s, and the witness sample with more than 64 members.

## Follow-up at 9e32510

This section covers part of the list above. Its author is another model that wrote none of the product. The tests are not in the repository.
They ran in the simulator with `kzg` costs and 25 Mbit/s members, with one seed unless stated. The scrub used two in-process `sha256` nodes with real files.

| Check | Evidence | Result |
|---|---|---|
| Rebuilding a round that is 3,010 rounds old | 24 members were complete 5.6 s after the holder of the 64th column started, and 5.9 s without a full-custody node. A joiner backfilled all rounds in 20 s. | Held |
| The same behind newer, withheld rounds | Behind 200, under 8 s. Behind 600, 35 s. Behind 4,000, some member was incomplete after 190 s, when the run timed out. The full-custody node had all 128 columns within 6 s in these runs. | **Broken**: finding 7 |
| A scrub of about 40 segments | A flipped bit and a truncated log were repaired. A deleted log was not, in 180 intervals. | **Broken**: finding 5 |
| Samples, in `forest` and `pull` | A forged header caused no request. After the real one, a member asked for its custody, its draw and one covered column, and later for all columns, as a rebuilder does. The verdict had the same draw after two minutes of withholding and a restart with 40 groups. | Held |
| Witnesses among 200 members, 5 seeds each | A publisher that reached only a stale 25% or 40% waited for all 3 minutes, and had the newest header 0.4 s after the others returned. A stale 70% passed, as documented. | Held |
| The length of a ban | A client that retried every 10 s was served again after 60 min 10 s. | Held |
| 127 paused clients with unfinished reads | Another client waited at most 4.9 s, and their state was freed. | Held |
| 128 clients that read continuously | None was disconnected at an uplink of 25 or 2 Mbit/s, but 3 at 1 Mbit/s, 9 at 0.5 and 43 at 0.25. With a setting of 25, 20 were on a link of 10 Mbit/s, and 74 on one of 5. | **Broken**: finding 6 |
| Outages of 15, 30 and 130 rounds, with a window of 20 | After a kill, a pause, a full disk, a partition of one or of half of 20 members, and a publisher's pause three times as long, all had custody and verdicts within 5 rounds. | Held |

5. **The scrub misses a segment that was lost while it was not in memory.** It loads as empty, without an error, so `missing_column_count` stays 0
   until a read of one of its rounds or a restart. With the default window, 16 of 507 segments stay in memory.
6. **A node takes its own congested uplink for a reader's stall (promise 3).** Retransmissions are not paced, so connections block for more than the 2 s that
   a reader gets while the budget is used up. The 60 s timeout also runs while a reply only waits for the uplink.
7. **With more than 256 failing rounds, a rebuilt older round reaches its custodians late (promise 4).** Keeping the announcements for rounds that are not loaded
   reduced 35 s only to 33 s, so the cause is not established.

Retries of unrecoverable rounds stay costly: after 4 minutes, ten full rounds with 63 columns each took 2.3 Mbit/s of the mean downlink of 24 members. One such round took 20 kbit/s.

The other items of the list remain unchecked. So do a client that acknowledges packets without reading its stream, and a client's fetch that outlasts its timeout.

## Repeated at 7987578

The author of this section is another model that wrote none of the product. The runs used real processes on 14 cores of a shared 32-core host,
up to six at a time. Each ran once, unchanged. The table has all 11 that finished. Five were killed before their end and have no result:
`combined-faults`, `unavailable-deadlines`, `many-clients` and both devnet runs with old rounds. The others never started.

| Run | Column reads | Host CPU peak | Result |
|---|---|---|---|
| `late-rebuild` | 39,897 | 86% | No violation; 33 recoveries, and 4 failures for the withheld round before its rebuild |
| `equivocation-races` | 45,934 | 95% | No violation; 33 recoveries |
| `slow-link-outages` | 23,129 | 96% | No violation; 13 recoveries |
| `missed-equivocation` | 10,347 | 90% | No violation; 2 recoveries |
| `rebuild-and-join` | 43,353 | 93% | No violation; 34 recoveries |
| `partitions-and-publisher` | 49,639 | 91% | No violation; 35 recoveries; 2 skipped events, as before |
| Devnet: limits, long read, short-lived clients, copied store, alt-DA | | 91 to 95% | No failed check; findings 1 and 2 did not recur |

Separate queries over the six histories found no changed verdict, invalid draw, conflicting digest, shrunken advertisement, acceptance after an equivocation report,
or timeout outside a fault. No node answered `unknown_round` while its disk was full. Members rebuilt from 72 columns in medians of 7.6 and 9.3 s.

**Correcting the documentation was right for finding 3.** No promise depends on 30 s, the 45 s follow from QUIC's idle timer, and a shorter timeout would end
more sessions of paused nodes. Capacity returned 44.1 s after 127 idle clients were killed.

8. **After two consecutive late headers, a node with a slow clock calls a released round unknown (promise 3).** `checkLateness` measures a header's delay from the
   previous header's arrival, so the second of two equally late headers counts as punctual. Two of 16 members had clocks 1 h behind, were paused for 7 s from 0.5 s before
   rounds 2 and 3, and were partitioned from 1 s before round 4. Both answered `unknown_round` over HTTP for an advertised column for 5 s after its release, 90 times each.
   In the simulator a clock that is 5 s behind suffices, and neither one late header nor a correct clock shows it.
9. **With real processes, the lab's `[[clients]]` read only rounds that are half an interval old.** `run` therefore reported no violation for finding 8, which a separate
   HTTP client recorded in a second run. `simulate` reports it.

| Page | Sentence that is false at 7987578 | Observed |
|---|---|---|
| `custody.md` | "A header that came late counts from when it was due", "The round cannot have been released yet" | Finding 8 |
| `api.md` | "the only answers are the column and `backfilling`", "No such round has been released" | Finding 8 |
| `promises.md` | A missed variant is unknown "for about 2 s after a restart or a partition" | Incomplete: over HTTP also throughout the partition, here 27 s. Afterwards it took at most 2.3 s. |

## Repeated at 6fddea8

This commit addresses finding 8. The author of this section is another model that wrote none of the product. The host and the method were the same,
with `--scale 48` for `combined-faults`. All 24 runs finished, each once and unchanged. None had a violation, but a variation of one does: finding 10.

| Run | Column reads | Successful recoveries | Host CPU peak |
|---|---|---|---|
| `combined-faults` | 29,962 | 32 | 90% |
| `consecutive-late-headers` | 6,685 | 2 | 95% |
| `equivocation-races` | 45,931 | 33 | 96% |
| `kzg-full-node-loss` | 34,461 | 35 | 90% |
| `late-rebuild` | 39,789 | 33 | 91% |
| `many-clients` | 27,881 | 28 | 86% |
| `missed-equivocation` | 10,345 | 2 | 72% |
| `old-disks-short-window` | 37,916 | 30 | 91% |
| `partitions-and-publisher` | 49,635 | 35 | 94% |
| `publisher-disk-loss` | 37,403 | 39 | 96% |
| `pull-under-faults` | 52,162 | 31 | 95% |
| `rebuild-and-join` | 43,279 | 34 | 87% |
| `repeated-disk-faults` | 43,742 | 32 | 85% |
| `slow-link-outages` | 23,146 | 13 | 96% |
| `thin-columns-churn` | 43,168 | 21 | 90% |
| `unavailable-deadlines` | 45,268 | 33 | 95% |
| The eight devnet runs, with 131 checks | 153,304 | | 85 to 95% |
| Total | 724,077 | 433 | |

As before, four recoveries of the withheld round in `late-rebuild` failed while only the publisher had accepted it, and the lab skipped
two events of `partitions-and-publisher` and one of `repeated-disk-faults`.

Separate queries over the 16 lab histories found no changed verdict, invalid draw, conflicting digest, acceptance after an equivocation report, crash,
ban of an honest node, or timeout outside a fault. One advertisement shrank, 100 s after its count fell, with a window of 72 s. At the end, only equivocated rounds
and two with 63 released columns were unaccepted. After a release, `unknown_round` occurred only for a variant of an equivocated round, 403 times:
throughout a partition, for up to 2.3 s after a partition or restart, and for 0.06 s while the second header was in transit. `promises.md` still mentions only the 2 s.

**Finding 8's case is fixed.** `simulate` reports no violation, and with real processes the separate HTTP client got 236 `backfilling` answers after the release, then the column.
Finding 9 stands: `run` reported no violation for finding 10 either.

10. **Finding 8 remains if the clock is behind by the second header's delay, to within 1.5 s (promise 3).** That header then looks punctual by the wall clock, so the previous
    delay is discarded. With `clock_error = "-6500ms"` in `consecutive-late-headers` and real processes, both members answered `unknown_round` for an advertised column
    for 5 s after the release, 85 times each. The two delays need not be equal, and a restart or a partition can cause them too: in the simulator, a pause of 4 s and a partition
    of 10 s sufficed with a clock 10.5 s behind. Of 96 simulated combinations of delays and clock errors, 10 failed, all of this kind. None failed with a clock that was
    correct, ahead, 1 s behind or 1 h behind.

The sentences "The round cannot have been released yet" in `custody.md`, and the two quoted above from `api.md`, are false in that case.
The known gaps in `promises.md` do not list it.
