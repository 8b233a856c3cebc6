# Spacing verification batches, and what else a member's round costs

This continues [member-cpu](member-cpu.md) and [small-rounds](small-rounds.md).

## Problem

Among 1,000 real members at scale 8, a member used 0.155 core-seconds a round against a target of 0.09, and the slowest machines made the p99. **The target is still missed.**
Two changes should shorten that tail: the one below, and [P340](../bugs/bug-p340-new-hub-is-sized-as-a-member.md), which had made hubs collect garbage in every round.

The profile is flat. These are milliseconds per round, from `pprof` of 21 of those members, with IFMA and about eight members per machine. The floors are rough estimates from counts, with warm caches.

| Part | Measured | Floor |
|---|---|---|
| KZG: 96 cells in about 13 batches | 36 | 12 |
| Sending about 480 packets | 15 | 3 |
| Scheduler and `epoll` | 18 | 2 |
| Reading, decrypting and decoding about 600 packets, 270 kB | 16 | 2 |
| State machine | 18 | |
| The receipt set and other signatures | 10 | 5 |
| Store, HTTP API, QUIC, collector and the rest | 39 | |

Encryption is about 1 ms, and the fsyncs are 1 to 2. Most of the distance to the floors is probably cold caches on shared cores: KZG alone takes three times as long as in a benchmark.

## Batches

A trace of 1,000 simulated members showed about eight batches of one to six chunks between 90 and 300 ms, each for a delivery that had become due. Members of one machine all do that at once.
A fixed gap between batches had been [rejected](small-rounds.md), because it delays idle machines. Now the gap is a multiple of the last batch's own duration, which includes its wait for a core.
A flush and a full batch still start at once.

Simulated `reference` with 416 members, seed 979011, three rounds. Shared hosts are `--host-count 30 --host-cores 2 --dedicated 4 --host-slowdown 1.3 --host-deviation 0.25 --single-threaded-members`.

| Gap, in fixed parts of the last batch | p99 on shared hosts, scale 8 | Own machines, scale 8 | Own machines, scale 1 | Certificate there, p50 |
|---|---|---|---|---|
| None | 1.251 s | 0.808 s | 0.701 s | 0.644 s |
| **8, at most 60 ms** | 1.032 s | Not run | 0.703 s | 0.645 s |
| 16, at most 80 ms | 1.016 s | 0.807 s | 0.705 s | 0.655 s |
| 8, and 2 on hubs | 1.032 s | 0.807 s | 0.703 s | 0.653 s |

The last row saves a hub 11% at scale 8 and 3% at scale 1, but delays every certificate, so hubs have no gap. Other seeds, with 300 members at scale 8:

| Scenario | Before | After |
|---|---|---|
| Shared hosts, p99, seeds 979021 to 979023 | 1.143, 1.165, 0.953 s | 0.989, 0.970, 0.931 s |
| A member's core-seconds there | 0.110, 0.106, 0.104 | 0.103, 0.099, 0.099 |
| `mass-failure`, worst round, seeds 979020 to 979023 | 0.856, 0.861, 0.936, 0.877 s | 0.891, 0.884, 0.864, 0.850 s |
| `thin-columns`; `hostile`, worst round, seed 979020 | 1.608; 1.132 s | 1.593; 1.157 s |

Exempting the chunks that a peer watches changed nothing. A gap that follows `Load.GetLag` could not be compared, because the simulated lag was always 0. 30 sweep seeds from 979100 had no violation.
`asymmetric` at this size and scale has a median of 17 s and over 200 violations, with and without the gap.

## Real processes, and what failed

One network of 120 members of the shipped binary ran at scale 8 behind the queues of `scripts/field`, without delays, on a 32-vCPU Zen 3. Groups of 24 ran different variants, once. The figures are medians of eight rounds.

| Variant | ms in a round's 2 s | In the other 10 s | Context switches in the 2 s |
|---|---|---|---|
| Unchanged, and with `perf` attached for two of the rounds | 171 | 25 | 433 |
| **The gap** | 162 | 24 | 421 |
| The loop's timer waits for the socket's next read | 167 | 23 | 412 |
| That, and reads 8 ms apart after 250 ms | 169 | 24 | 397 |
| A timer slack of 5 ms | 166 | 22 | 378 |

The last three are within 3% of the first, which also paid for the profiler, and each would add delay. They were dropped. I had expected 6 ms from sharing the timers' wake-ups.

**About 78 ms of each figure is `sendmsg`,** against 17 in a local run on 12 cores. All queues of a host hang from one HTB, and the likely cause is contention for its lock. So `scripts/field` overstates a member's CPU time on a large machine.

## The first minutes

They were said to cost more than in a6211bf. The [reports](../runs/field-runs) show 0.21 for both builds, so there is no regression. In local runs, the round itself cost the same from the third on.
The time between rounds cost 120 to 190 ms in the first 50 s, and mostly 20 to 45 afterwards. The field's traffic shows link probes and directory summaries in that period.
