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

## First result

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
leaves. At 6,000 members the directory adds about 1.5 MB to that.

## Starting without the directory

A disk cache would help only the second run of the CLI. The reader needs a few custodians per column,
not all, and it verifies what they send. So it now asks for the header and 30 KB of unverified records
in the same round trip, and keeps the signed directory for failures and for claims of absence. It also
dials all custodians of a segment at once, because the window had been paying for handshakes. Together
they took a cold round from 2.83 s to about 2.66 s and, at 100 Mbit/s, from 1.61 s to 1.24 s; they were
not measured separately. The saving at 6,000 members follows from the record size and was not measured.

Handshakes of over 500 ms with all bootstrap nodes counted as such a failure, although the directory comes from the same nodes.
A test on a starved core showed it in 4 of 23 runs. A header survey now starts the download only once a node has connected.
A stall of a column's only known custodian still starts it, because the directory may name others.

Sweeps on a saturated host, each figure a mean of three fetches of a round at 25 Mbit/s:

| Window | Other change | Cold | Warm |
|---|---|---|---|
| 0.8 MB, 300 ms | | 2.63, 2.65, 2.67, 2.69, 2.73 | 2.53, 2.55, 2.55 |
| 0.8 MB, 300 ms | 8 bootstrap dials instead of 3 | 2.64, 2.65 | |
| 1.1 MB, 300 ms | 8 bootstrap dials | 2.62, 2.68 | |
| 0.6 MB, 220 ms | | 2.60, 2.68, 2.76 | 2.43, 2.45, 2.47 |
| **0.6 MB, 220 ms** | **planned load divided by 4** | 2.56, 2.64, 2.73 | 2.42, 2.50, 2.61 |

More bootstrap dials gained nothing. Dividing the planned load was expected to gain time through
warmer connections, and only cut them from 30 to 20. The narrow window costs about 0.15 s at 100 Mbit/s.

## Small reads with dead custodians

The earlier 2.4 bytes per byte were blamed on columns without a live custodian, but it was still 2.2
when every column kept half of its custodians. Decoding started once the dials to a column's custodians
had stalled, which can be before a live one answers. Chunk bytes per byte for 100 KB, by the wait before
decoding a partial row, in three networks:

| Wait | Bytes per byte | Seconds |
|---|---|---|
| 0 | 1.37, 2.55, 2.61 | 1.38, 1.41, 1.41 |
| 300 ms | 1.10, 1.25, 1.47 | 1.40, 1.59, 1.78 |
| **600 ms** | 1.10, 1.10, 1.25 | 1.45, 1.52, 1.68 |
| 1 s | 1.10, 1.10, 1.10 | 1.41, 1.62, 1.89 |

The final run below still had 1.64, so the target of 1.5 does not always hold with half of the custodians
silent. A read of a column that is really lost takes the 600 ms longer.

## Result

Means of five. The host was 91% busy before and 56% after, so small differences mean nothing; a run
of an intermediate version beside the old one gave 2.60 s for the cold round.

| Read | Before | After (slowest) | Payload share | Chunk bytes per byte |
|---|---|---|---|---|
| Round, cold | 2.83 s | 2.58 s (2.71) | 76% | 1.06 |
| Round, warm | 2.44 s | 2.43 s (2.50) | 80% | 1.06 |
| Two rounds, cold | 5.21 s | 4.85 s (5.13) | 80% | 1.06 |
| Round, cold, 5 Mbit/s | 11.6 s | 11.7 s (12.4) | 84% | 1.09 |
| Round, cold, 100 Mbit/s | 1.52 s | 1.29 s (1.39) | 38% | 1.06 |
| Round, cold, half of the custodians | 3.35 s | 3.08 s (3.44) | 63% | 1.06 |
| 100 KB, cold | 0.60 s | 0.45 s (0.67) | | 1.09 |
| 100 KB, half of the custodians | 1.62 s | 1.73 s (2.18) | | 1.64, from 2.17 |
| 100 KB, lost columns | 1.58 s | 2.05 s (2.84) | | 1.94 |

A cold round still misses 80%: 4.5 round trips pass before the first cell, and the target leaves 0.27 s
for them and for the tail. At 100 Mbit/s the transfer itself is 0.54 s, so start-up alone limits it to about 65%.

`go test ./e2e -run '^$' -bench ReadInterfaces -benchtime 5x` runs 50 processes of the product on `tbf` links
without delay. A round reaches 82% of the downlink through the CLI, 87% through HTTP and 85% through a new Go client.
100 KB costs 1.41, 1.18 and 1.42 times its size on the link, with handshakes and packet headers.

## Other choices

- A range is split into whole rows and parts of single rows, so that all columns of a segment cover
  the same rows and what was already read counts toward decoding.
- Verification batches form by themselves: chunks that wait for a core are verified together. A
  small read would otherwise pay the fixed cost of a KZG batch for each of its 51 cells.
- "Unknown" stalls a rollup, so no single node's claim produces it while others answer, and expiry
  is derived from the newest signed header, not from a node's stated range.
- A reference names only its first header. If a later round has two variants, only the digest tells
  them apart, so the reader tries the branches before it writes past the fork. It cannot do so if the
  node that it asked for headers knows only the other variant; that read fails as unknown.

## Memory under 256 concurrent reads

Beyond the shared budget of 288 rows, each read buffered four rows, which is 1,024 more. Waiting for the budget instead would let two slow consumers block all others.
A node now shares 144 rows, and 48 among the small parts, of which six are requested at a time. Beyond that a part is one row.

With 256 reads of 6 MB from one member (real processes, loopback, `sha256`, host load 180 to 280 on 32 cores, alternating runs), the peak resident size fell from 219–230 to 94–98 MB.
The changes were not measured separately. Consumers that stop reading still hold one row each, up to 32 MB by computation.
