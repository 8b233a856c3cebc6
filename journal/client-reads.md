# How a client reads

## Problem

A client knows neither its downlink nor which custodians are alive. It should fill 80% of its
downlink on a whole round, read at most 1.5 times a small range, and not wait for dead or slow peers.

Cells and proofs are 1.056 times the payload, and packet headers make that 1.11, so payload can
be at most 90% of the link: 2.17 s for a round at 25 Mbit/s. A new client also needs about six round
trips (dial, registry, records, header, first request) before data flows.

## Method

`go test ./internal/reader -run '^$' -bench Shaped -benchtime 5x`: 64 members at 25 Mbit/s, 2
full-custody nodes and the publisher at 1 Gbit/s, as real nodes in one process behind emulated links
(round trips of 20 to 120 ms, 100 ms queues), `kzg`, 48 rows. "Cold" is a new client, "warm" its second
fetch. The shared 32-core host was overloaded throughout (load average 45 to over 100), so the times
are upper bounds, and differences below 0.2 s are noise.

## Request window

The first version requested all 64 columns at once. Means of three fetches of a round:

| | No window | 1.6 MB or 600 ms of deliveries |
|---|---|---|
| 25 Mbit/s, cold | 3.02 s, 30 connections | 3.00 s, 21 connections |
| 25 Mbit/s, warm | 2.64 s | 2.66 s |
| 5 Mbit/s, cold | 15.3 s, 1.40 chunk bytes per byte | 11.8 s, 1.06 |

On the slow link, requests that shared the bottleneck looked stalled and were hedged, which slowed
the rest further. The window ended that, but did nothing at 25 Mbit/s. A trace at 100 ms showed why:
the link was full until the last 0.3 to 0.5 s, after 200 to 500 packets had been dropped, while a few
connections finished slowly. A sweep, alternating, three runs each, in seconds:

| Rows per request | Window | 25 Mbit/s cold | 25 Mbit/s warm | 100 Mbit/s cold |
|---|---|---|---|---|
| 48 | 1.6 MB, 600 ms | 2.64, 3.24, 3.67 | 2.50, 2.54, 2.88 | 1.14, 1.32, 1.50 |
| **48** | **0.8 MB, 300 ms** | 2.87, 2.95, 2.96 | 2.32, 2.33, 2.43 | 1.29, 1.47, 1.82 |
| 16 | 1.6 MB, 600 ms | 2.73, 2.94, 2.96 | 2.41, 2.46, 2.90 | 1.23, 1.30, 1.72 |
| 16 | 0.8 MB, 300 ms | 2.77, 2.82, 3.08 | 2.38, 2.39, 2.41 | 1.42, 1.45, 1.46 |
| 16 | 0.55 MB, 220 ms | 2.67, 2.74, 3.13 | 2.30, 2.36, 2.36 | 1.58, 1.59, 1.82 |
| 8 | 0.55 MB, 220 ms | 2.87, 2.97, 3.13 | 2.36, 2.56, 2.57 | 1.56, 1.99, 2.23 |

Smaller requests were expected to shorten the tail and did not; they also make the custodian read
and checksum a whole column several times. The narrow window costs a fast link about 0.15 s at the start.

## Dead peers

Dials that time out one after another took 4.0 s for one byte on a loopback network with 15 of 27
nodes killed. Now three bootstrap nodes are dialed at once, and each unanswered dial shortens the wait
before the next, down to a quarter. With half of the members silent, 100 KB went from 2.41 s to
1.65 s (both changes and the window together; they were not measured separately). The cost is two
more handshakes, and decoding starts sooner: 2.4 chunk bytes per byte instead of 1.4 in that case.

## Result

Means of five, with the slowest run:

| Read | Time | Payload share of the downlink | Chunk bytes per byte |
|---|---|---|---|
| Round, warm | 2.43 s (2.53) | 80% | 1.07 |
| Round, cold | 2.79 s (2.86) | 70% | 1.07 |
| Two rounds, cold | 5.07 s (5.40) | 77% | 1.07 |
| Round, cold, 5 Mbit/s | 11.7 s (12.2) | 83% | 1.06 |
| Round, cold, 100 Mbit/s | 1.58 s (1.76) | 31% | 1.06 |
| Round, cold, members only | 3.02 s (3.19) | 65% | 1.07 |
| Round, cold, half of the members only | 3.63 s (4.11) | 54% | 1.07 |
| 100 KB, cold | 0.66 s (0.85) | | 1.09 |
| 100 KB, warm | 0.22 s (0.25) | | 1.09 |

One whole column from one member, 100 reads: p99 0.25 s alone, 0.33 s beside four clients that read
from it without pause (0.33 s with one read of 0.59 s in an earlier run).

A new client misses 80% on one round: its start-up alone is more than the 0.27 s that the target
leaves. At 6,000 members the directory adds about 1.5 MB to that. Caching it on disk is the next step.

## Other choices

- A range is split into whole rows and parts of single rows, so that all columns of a segment cover
  the same rows and what was already read counts toward decoding.
- Verification batches form by themselves: chunks that wait for a core are verified together. A
  small read would otherwise pay the fixed cost of a KZG batch for each of its 51 cells.
- "Unknown" stalls a rollup, so no single node's claim produces it while others answer, and expiry
  is derived from the newest signed header, not from a node's stated range.
