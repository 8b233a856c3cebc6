# The link emulator

Hundreds of node processes need a home link each, without root, on one host or many, at little CPU.

## Design

The direct design waits twice per packet, in the sender's uplink and the receiver's downlink, and makes one system call
per packet. `internal/lab/link` computes the uplink in virtual time and sends at once, with the hold time in the datagram,
so only the receiver waits, inside quic-go's own read call. It accepts quic-go's segmentation offload and sends a whole
burst as one datagram. Position and partition travel in the datagram, so there is no address table. Hold times are relative
to the kernel's receive timestamp, so hosts need no common clock, and a process that is scheduled late does not see its
packets as one burst that overflows the downlink.

Consequences: every endpoint must use the emulator; the real network's delay adds to the emulated one; a datagram
can have 20 KB, so a real network with an MTU of 1,500 fragments it; and jitter never reorders packets.

## Against `tc tbf`

This kernel has no `netem`, so delay, jitter and loss are checked only by unit tests. `tbf` ran on both ends of each veth
pair with a queue of 100 ms, and counts 14 more bytes per packet (1.1%).

Transport only (`BenchmarkRound`, 1.6 MB between a member and 16 peers at 25 Mbit/s, mean of 5). The emulator's times
include 10 ms of propagation.

| Pattern | Emulator | `tbf` |
|---|---|---|
| Paced download | 598 ms | 596 ms |
| Download, all at once | 604 ms | 595 ms |
| Upload, all at once | 614 ms | 603 ms |

Whole network (`e2e/testdata/shaped.toml`: 24 members at 25 Mbit/s, 3 nodes at 100 Mbit/s, no propagation delay, 48 rows,
`sha256`, `forest`, 4 rounds, the same identities). `colonnade-lab run` alternated with the product binary in namespaces
(`go test ./e2e -run '^$' -bench Shaped -benchtime 1x`). Other work kept the host 62% to 100% busy.

| Run | Emulator p50 | `tbf` p50 | Emulator p99 | `tbf` p99 |
|---|---|---|---|---|
| 1 | 1.53 s | 1.68 s | 1.71 s | 1.83 s |
| 2 | 1.64 s | 1.66 s | 3.43 s | 1.82 s |
| 3 | 1.59 s | 1.59 s | 1.72 s | 1.77 s |

The emulator is 0% to 9% lower at p50, and 3% to 7% lower at p99, apart from run 2, where the load average went from 700
to 2,000. Part of the difference may be the measurement: the lab counts from the first byte sent, and the
benchmark from the header's release time.

## CPU

`BenchmarkRound` costs 110 to 148 ms of CPU per round on the emulator and 234 to 264 ms on `tbf`, for both ends.

I expected a large gain from delivering packets in batches, with fewer wake-ups and acknowledgments. With 24 member
processes (48 rows, `sha256`, saturated host), core-seconds per member and round in three runs were:

| Least time between batches | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| None (Go's timers round to about 1 ms) | 0.252 | 0.238 | 0.293 |
| 2 ms | 0.239 | 0.244 | 0.271 |
| 4 ms | 0.238 | 0.290 | 0.295 |

In one process, 4 ms saved 4% to 11%. That does not justify distorting the delay, so it was removed.
The runtime still woke for every datagram then. With a socket outside its poller, 2 ms returned as part of the product; see
[member-cpu.md](member-cpu.md).
