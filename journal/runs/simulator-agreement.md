# How well the simulator agrees with real processes

The model and the comparisons below are those of commit 0246dc9.

## The model

**QUIC** follows quic-go 0.64: 1,280-byte packets, an initial window of 32 packets, slow start with
HyStart, growth only while the window limits the sender, Reno with a factor of 0.7, the pacer, an
ACK after each read that brings two packets or after 25 ms, and the loss detection and probe timeout of RFC 9002. A
connection is one ordered stream. A handshake is 4.8 KB and two round trips. A dial times out after
5 s and a silent connection after 30 s. A restarted node resets old connections. The transport's
limits on inbound connections and unsent bytes apply.

**Sockets.** Up to 16 packets that a connection sends at once are one write. Reads follow the
product's own schedule, up to 2 ms apart, and each takes every packet that is due.

**Start.** Nodes start in random order within 0.1 s, so their connections warm up at the same time.

**CPU and disk.** A node has the scenario's core count, shared in slices of 3 ms by packets, steps
and the job pools. Jobs run their real code against an in-memory store and a model of the
commitment scheme, which charge these times:

| Work | `kzg` | `sha256` |
|---|---|---|
| Verify a batch | 2.3 ms, plus 0.05 ms a column and 0.12 ms a cell | 2.9 µs a cell |
| Recover a row with m cells missing | the lower of 3 + 1.58 m and 50 + 0.26 m ms | 0.5 ms |

| Work | Time |
|---|---|
| Write to the socket | 65 µs, plus 2 µs a packet |
| Wake up and read the socket | 220 µs, plus 12 µs a packet |
| One step of the machine | 15 µs |
| One side of a handshake | 1 ms |
| Commit | 4 ms, plus the bytes at 500 MB/s |
| Read a column | 0.1 ms, plus the bytes at 500 MB/s |

The scheme's times are fitted to benchmarks of `internal/commitment`. The socket's are fitted to the
CPU time of real processes in 12 combinations of role and load, each within 23%, and include QUIC, the
kernel, the Go runtime and the link emulator. The step is a measured mean, and the others are estimates.
All describe a vCPU of a busy AMD EPYC host; on an idle one, verification takes 70% to 90% as long.
A member's simulated CPU time is 60% to 90% of the real one, which includes the lab's requests and garbage collection.

Every column is a slice of one shared buffer, selected by the header hash and the column index. So
nodes hold no payload, and a wrong byte, round, column or row still fails verification.

## Speed and agreement with real processes

`reference` with 6,000 members at scale 1 takes 77 s for 5 rounds with `--workers 6` (470
core-seconds, 6.3 GB, on a busy AMD EPYC host). A schedule of the sweep takes about 8 core-seconds.

The tables compare p50 / p99 in seconds for the same plan, with `forest`, one run each. Only the tunnel's cost was chosen with these latencies known.
The simulations modeled the 7.2 KB handshake of ML-KEM.

**One machine** with 32 otherwise idle vCPUs, at most 82% busy: `reference` with `--rounds 3` at commit e9005d6,
simulated with `--host-count 1 --host-cores 32`.

| Members | Scale | Scheme | Other flags | Processes | Simulation | Difference |
|---|---|---|---|---|---|---|
| 32 | 1 | `kzg` | `--seed 3` | 0.814 / 1.013 | 0.820 / 0.971 | +1% / -4% |
| 40 | 1 | `kzg` | | 0.819 / 0.990 | 0.843 / 1.002 | +3% / +1% |
| 40 | 1 | `kzg` | `--seed 2` | 0.916 / 1.178 | 0.803 / 1.011 | -12% / -14% |
| 64 | 1 | `sha256` | | 0.842 / 0.955 | 0.814 / 0.906 | -3% / -5% |
| 128 | 8 | `sha256` | One thread per member | 0.858 / 1.002 | 0.860 / 0.951 | 0% / -5% |

**Many machines,** simulated with `--host-cores 8 --host-delay 1ms --tunnel-cpu 40us`, and at scale 8 with
`--single-threaded-members`. The simulations ran this model on the protocol of commit b354381, and the processes ran commits shortly before that.

| Scenario | Members | Scale | Scheme | Hosts, dedicated | Processes | Simulation | Difference |
|---|---|---|---|---|---|---|---|
| `reference` | 512 | 1 | `kzg` | 85, 5 | 0.908 / 0.988 | 0.914 / 1.031 | +1% / +4% |
| `reference` | 256 | 8 | `sha256` | 13, 0 | 0.82 / 1.10 | 0.816 / 1.034 | 0% / -6% |
| `reference` | 384 | 8 | `sha256` | 16, 4 | 0.849 / 1.136 | 0.820 / 0.976 | -3% / -14% |
| `reference` | 6,000 | 8 | `sha256` | 211, 41 | 0.94 / 1.44 | 0.858 / 1.275 | -9% / -11% |
| The same, after round 1 | | | | | 0.92 / 1.21 | 0.85 / 1.04 | -8% / -14% |
| `asymmetric` | 256 | 8 | `kzg` | 16, 3 | 1.543 / 2.745 | 1.486 / 2.751 | -4% / 0% |
| `home-publisher` | 256 | 8 | `kzg` | 16, 3 | 3.692 / 4.193 | 3.591 / 3.733 | -3% / -11% |
| `large-round` | 256 | 8 | `kzg` | 25, 3 | 2.770 / 3.375 | 2.722 / 3.210 | -2% / -5% |
| `hostile` | 256 | 8 | `sha256` | 13, 0 | 1.088 / 1.662 | 1.083 / 1.612 | 0% / -3% |
| `reference` | 80 | 1 | `kzg` | 16, 3 | 0.768 / 0.918 and 0.930 / 1.104 | 1.460 / 1.587 | **+44% to +90%** |

- **The 512-member row depends on the tunnel's cost, and 40 µs is an assumption that fits the loaded runs, not a measurement.** An idle tunnel costs
  at most 20 µs a datagram: between two idle 4-core machines, 3,000-byte UDP datagrams, each answered by 16 bytes, had no loss and a median round trip of
  1.3 ms at 300 Mbit/s, rising to 2.9 ms at 1,200 Mbit/s. The cost on a loaded machine was not measured.
  The result is 0.73 / 0.79 s at 30 µs, 0.80 / 0.91 s at 35 µs and 0.95 / 1.09 s at 50 µs. Without the host flags it is 0.72 / 0.76 s.
- **A prediction.** For the 512-member run of `reference`, at d9afb15 on 133 machines, the same flags give 0.766 / 0.834 s against a real
  0.781 / 0.916 s: -2% / -9%. Without the host flags the p99 is 16% low.
- With 80 members, that protocol's hub connections left slow start early by chance. Seeds 1 to 5 give a p50 of 0.84 to 1.51 s, so the simulator overstates how often.
- At scale 1, real members receive 1.12 to 1.20 bytes per useful byte, and simulated ones 1.08 to 1.11.

**Saturated machines.** The 6,000 members of [scale.md](scale.md), at 12 nodes per core, used about twice the modeled CPU time. With
`--host-count 101 --host-cores 5 --host-delay 1ms --tunnel-cpu 40us --single-threaded-members --host-slowdown 2`, at commit 72842eb, the simulation is still too fast:

| Scenario | Processes, p99 | Simulation, p99 | Difference |
|---|---|---|---|
| `reference`, round 1; rounds 2 to 4 | 4.02; 2.26 to 2.47 | 2.24; 1.74 to 1.89 | **-44%**; -16% to -30% |
| `mass-failure`, that round; two rounds later | 2.84; 1.63 | 2.82; 1.61 | -1%; -1% |
| `thin-columns`, that round; the next | 10.5; 5.92 | 8.92; 4.15 | -15%; -30% |
| `restart-churn`, the other members | 3.25, with machine faults | 2.31, without | -29% |

Without `--host-slowdown`, the p99 of all `reference` rounds is 60% low, and with it 42%.
