# CPU time of real members and hubs

This continues [batch-spacing](batch-spacing.md), with the profiles of [6,000 real members](../runs/where-the-time-goes.md).

## Problem

A member of that network used 0.145 core-seconds in a healthy interval, against a target of 0.09. It computed for 70 ms of a round and waited for a core for 118, and 96% of the slowest 1% were on saturated hosts.
**The two changes below save about 4% of a member's round and 7% of its packets. The target is still missed.**

The profiles are from the end of the cold start, so they overstate connections, records and plans. A member's figures are from the cheaper half of 128 profiles, and a hub's from 12. All are milliseconds per interval, with IFMA, at scale 8.

| Part | Member | Hub | A member's floor, by count with warm caches |
|---|---|---|---|
| KZG | 19 | 60 | 9, for 8 batches that children await |
| Signatures: receipts, certificates, changed records | 15 | 37 | 4 |
| Sending, with encoding and the kernel | 23 | 285 | 3 |
| Reading, with decryption and decoding | 23 | 254 | 2 |
| Scheduler and `epoll` | 18 | 216 | 2 |
| State machine, of which the overlay's maintenance between rounds | 33, 9 | 232, 70 | |
| Collector | 12 | 180 | |
| QUIC, store, HTTP API and the rest | 39 | 258 | |
| Sum | 182 | 1,522 | |

## Method

The shipped binary ran at scale 8 with `kzg` and `GOMAXPROCS=1`, on a shared 32-vCPU Zen 4 without cycle counters. A separate process behind a TUN device gave each node its rate and round trips of 20 to 120 ms.
Times are from `/proc/PID/task/*/schedstat`, for the 2.2 s around a release. Unless stated, groups of 12 to 20 members of **one network ran different builds** on four cores, once, and the figures are medians of 6 to 21 rounds. Differences under 3% are noise.

## Deferred acknowledgments

A member receives about 96 `ChunkControl` messages a round. By the plan's counts, about 60 have no entries: a parent's announcement, or the acceptance of a reservation. A chunk follows on the same connection, so their acknowledgment now waits for that chunk's, for at most 800 ms.

A prototype and the old behavior alternated three times, with 128 members on 16 cores of another machine. The figures are medians of four rounds. In the third pair the hypervisor withheld about 100 core-seconds from each run.

| Real processes | Before | After |
|---|---|---|
| Packets in the round, per member | 541, 536, 610 | 499, 521, 521 |
| A member's CPU time in the round, ms | 95, 89, 124 | 85, 83, 87 |
| p50, s | 0.945, 0.877, 1.367 | 0.840, 0.847, 0.842 |
| p99, s | 1.105, 0.920, 1.533 | 0.881, 0.947, 0.908 |

The CPU time falls by more than the packets explain, and the simulator shows only 1 to 2%, so part of that difference is probably noise. Simulated p99 in seconds, three seeds each, with 200 to 330 members:

| Scenario | Before | After |
|---|---|---|
| `reference` on crowded hosts, 28 members on 8 slow cores | 0.820, 0.896, 0.816 | 0.813, 0.882, 0.811 |
| `reference`, scale 1 | 0.689, 0.718, 0.680 | 0.689, 0.719, 0.680 |
| `asymmetric`, scale 1 | 1.466, 1.515, 1.488 | 1.462, 1.513, 1.467 |
| 0.5% loss in each direction | 0.894, 0.903, 0.887 | 0.890, 0.914, 0.888 |
| 0.05% | 0.853, 0.817, 0.812 | 0.836, 0.827, 0.832 |
| `home-links` | 2.56, 3.00, 2.30 | 2.39, 2.69, 2.43 |
| `mass-failure`, worst round | 0.830, 0.895, 0.841 | 0.827, 0.866, 0.834 |
| `thin-columns`, worst round | 1.442, 1.335, 1.415 | 1.375, 1.397, 1.396 |
| `hostile` | 1.101, 1.111, 1.137 | 1.090, 1.072, 1.080 |

I expected a lost announcement to make its sender suspect too often, and first turned deferral off for a minute after any loss at the node. That gained nothing at these loss rates, so only a connection's own losses of the last 3 s do so.

**Deferring the chunks' acknowledgments too** took the p99 of 500 members on crowded hosts from 0.849 and 0.818 to 0.822 and 0.812, against 0.834 and 0.815 for the messages alone. It was not kept: the link's rate and queueing delay come from those acknowledgments, and at scale 1 they are only 7% of the packets.

## Fewer allocations

A member allocated about 2.1 MB in 9,000 objects per interval. Socket calls no longer allocate closures, a packed chunk is copied once, small messages skip the count of their entries, and KZG reuses its vectors.
By the heap profile that removes about a fifth of the bytes and a third of the objects. A round went from 59.6 to 59.3 ms and the rest of the interval from 18.6 to 17.6, which is within the noise.
The expected gain is fewer collections in a large network, and was not measured.

## Both together

0220b09c and a7facd7b alternated three times, with 128 members on 16 cores as above and no disturbance by the hypervisor. The figures are medians of six rounds, half of which had the short time slice described below.

| Real processes | Before | After |
|---|---|---|
| Packets in the round, per member | 541, 543, 540 | 503, 518, 505 |
| A member's CPU time in the round, ms | 94, 88, 89 | 84, 88, 86 |
| A hub's | 473, 448, 455 | 444, 471, 454 |
| p50, s | 0.903, 0.870, 0.847 | 0.838, 0.846, 0.846 |
| p99, s | 0.981, 0.966, 0.879 | 0.870, 0.887, 0.894 |

Only the packets' ranges do not overlap. The builds were not compared on real processes at scale 1.

## What failed

| Variant | ms in the round, against the same network's unchanged members | Why not |
|---|---|---|
| Profile-guided optimization, from 46 nodes' profiles | 62.9 against 63.6 | No gain. |
| Huge pages for the heap; for the program | 60.0; 59.2 against 63.6 | Members are at 95 of their 100 MB. The program needed a `tmpfs` with `huge=always`. |
| Reads and all timers on one grid of 4 ms | 71.9 against 73.4 | It delays each timer by 2 ms for almost no gain. |
| Of 8 ms | 68.0 | Each hop would take 2 to 4 ms longer, at every scale. |
| Of 16 ms | 62.5 | The same, and the rest of the interval rose from 35 to 59 ms, probably from repeated link probes. |

**A time slice of 0.3 ms** (`sched_setattr`, from Linux 6.12 on) applied to all nodes in every second round of those six runs. It cut the threads' wait for a core from about 255 to 190 ms per interval, and added a sixth to the context switches.
The median round's p99 was 0.89 s with it and 0.90 without, in a range of 0.84 to 1.66, so it was not built. It was not tried beside other programs' long computations, where it should gain more.

These were estimated from the profiles and not built:

- **`sendmmsg`, or a writer thread on hubs.** A hub's loop spends 0.16 s of an interval in flushes, and is not saturated. One call for several peers saves only the entry into the kernel.
- **Caching the voters' decoded keys** would save 0.6 ms. Ed25519 on IFMA might save 3 ms, for new assembly.
- **Fewer inversions, or a weight of 1, in a KZG batch** would each save 2 to 3% of KZG.
- **Skipping a hub's collection** after small rounds would save a tenth of its time, but none of it during a round.

## What stands in the way

The cost is spread over packets and wake-ups, each with cold caches. In a trace of system calls, a member woke 220 times in a round: 142 times to read, and 73 for a timer. The grids above put one wake-up at 70 to 95 µs.
Decoding a message takes about 10 µs there, and outside KZG and the context switch no function has over 1.5% of the samples. A batch of one cell takes 1.1 ms even with warm caches, and a relay cannot wait for a larger one.
So 0.09 needs a third fewer packets, wake-ups and batches, and each known way to that adds delay or weakens the link's measurement.
After a fault, a member uses 0.3 to 0.45 core-seconds per interval for a minute. That mean includes the restarted members, and the profiles of the cold start point to handshakes and record signatures. It was not reduced.
