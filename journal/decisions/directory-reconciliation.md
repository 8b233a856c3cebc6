# Directory reconciliation

## Problem

Every node keeps every member's record: about 1 MB at 6,000 members, plus a 240 KB registry. Members have
25 Mbit/s and 100 to 150 connections. Idle traffic should stay under 1 KB/s, a cold start should converge
in seconds, and a signature check costs 74 µs against 2.1 µs to decode a record (`BenchmarkLoadRecord`,
one core of a loaded shared host). So each record should be downloaded and verified once, and not again
after a restart: that would add 0.44 s to each start at 6,000 members.

## Options

Only the last was built. The figures for the others are arithmetic, not measurements.

| Option | Why not |
|---|---|
| Flood each new record to 8 peers | Up to 8 copies: about 8 MB per node at a cold start of 6,000. It still needs a repair mechanism for nodes that were down. |
| Compare 256 bucket digests, send whole buckets | One change moves 23 records. During a cold start nearly all buckets differ in every exchange, so the directory is sent repeatedly. |
| Announce changes on all connections | About 18 KB sent per node and change. |
| Invertible Bloom filter | Smallest for one change, but needs a size estimate and a fallback for a cold start. |
| **Summaries, then a pull by buckets and fingerprints** | Chosen: one mechanism for joining, repair and news, and no duplicate records. |

## Measurements

`go test ./internal/protocol/discovery -run xxx -bench . -benchtime 1x`. The real component and real
signatures in virtual time: 70 ms round trips, a 25 Mbit/s upload scheduler, no downlink limit, loss or
rounds, and a fixed 4 ms per job, so verification time is **not** included. Bytes are frames received,
without QUIC overhead or handshakes. The runs are deterministic.

| Members, 32 bootstrap nodes | Cold start of all | Bytes per node | Idle | One change reaches all | Bytes per node |
|---|---|---|---|---|---|
| 100 | 2.5 s | 50 KB | 119 B/s | 0.55 s | 3.2 KB |
| 1,000 | 3.45 s | 257 KB | 126 B/s | 0.75 s | 3.1 KB |

One empty node joining 6,000 records takes 1.9 s and 1.21 MB, and 24,000 records 5.15 s and 4.86 MB.
A cold start of 6,000 was not run here: it is 36 million signature checks in one process.

Two thirds of the cost of one change are the 2 KB of bucket digests. A second level of digests would cut
that and add a round trip. Records change only with addresses and custody, not on restarts, so it was left.

## A cold start on slow links

The same harness with temporary changes: uplinks of 1.56 Mbit/s (scale 16) except 62.5 Mbit/s at 3 of the 32 bootstrap nodes,
starts spread over 3 s, at most 25 handshakes a second and 384 connections at a slow node, and 0.6 ms charged for each
signature in place of checking it, as on a core shared by 10 busy members. Downlinks are not limited. Each figure is one deterministic run.

| Members | Variant | Half have all records | 99% | All |
|---|---|---|---|---|
| 6,000 | Before | 36 s | 55 s | Not within 70 s |
| 6,000 | After | 20 s | 22 s | 23 s |
| 2,000 | Before | | | 28 s |
| 2,000 | Busy sources (300 ms) decline; no dials to unknown bootstrap nodes while records arrive | | | 13 s |
| 2,000 | Also pulls from peers with fewer records | | | 13 s |
| 2,000 | Also no bootstrap nodes as neighbors, and 200 ms | | | 13 s |

The last two steps show in the distribution: the median node had 1,738, 1,950 and 1,997 records at 10 s in those three rows.
A node receives 1.34 MB instead of 1.23 MB at 6,000, mostly fingerprints of the additional pulls, and verifies each record once in both.

Directories grew by a constant 250 records a second, a fifth of the link's rate. Early joiners become many nodes' neighbors, a node pulls from one
source at a time, and so everyone waited for the same few uplinks: one node in 100 sent 5 times the median.

- **Wrong guess: the rule that skips peers with fewer records.** Relaxing it alone changed nothing (17 to 19 s against 18 s).
- **Asking bootstrap nodes only for doubling seeds** gave 18 s at 2,000. It left the other busy sources, and would slow a join in an idle network.
- A requester allows a decline only while it makes progress, so sources that always decline delay it by 3 s a pull and cannot starve it.
- **Shortening every member's answer** slowed members of the first release, which stay with their source. With their puller and the new responder,
  cold starts in virtual time took 95, 26 and 42 s instead of 51, 19 and 24 s (250 members at 0.2 and 0.5 Mbit/s, 400 at 1.56 Mbit/s).
  A request must now allow it, which restores those times. Current members take 23, 12 and 9 s either way.

## Signature checks

They cost a member about 0.35 core-seconds at 6,000, once in its life. The rest of a cold start is 0.36 core-seconds with 100 peers
(`perf`, 250 processes), of which TLS is 18%. Provisioning 6,000 members costs a lab host 1.3 core-seconds.

| 256 signatures, one run | Per signature |
|---|---|
| `crypto/ed25519` | 53 µs |
| `curve25519-voi`, with the same acceptance rule | 36 µs |
| `ed25519consensus`, batch | 25 µs |
| `curve25519-voi`, batch | 17 µs |

Batches were rejected. They need the cofactored equation, which accepts signatures that released nodes reject, so one member could sign a record for
which those nodes ban every honest forwarder. The second row saves 0.1 core-seconds, too little for a cryptographic dependency last changed in 2023.

## What failed

- **Remembering a pulled digest for all peers.** It saved repeated pulls, but one peer that answered with
  no records made the node ignore every honest peer with the same digest, for good in a quiet network.
  `TestOnlyProofCausesABan` found it. The memory is now per peer.
- **Counting a peer's answer only on arrival.** A bootstrap node that started without a registry did not yet
  know that the peer was a member, dropped the answer, and never signed its record. Every virtual-time test
  had given the bootstrap nodes a registry; the test with the real commands found it.
