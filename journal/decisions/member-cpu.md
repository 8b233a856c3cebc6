# A member's CPU time

## Problem

A member at full round size with `kzg` used 0.6 core-seconds a round in the lab, against a target of 0.3. The first pass, below,
reached 0.39 to 0.43 at commit 0246dc9. The target then became 0.20, and 40% of that commit.
**The [second pass](#second-pass) reached 0.22, or 55%, so the target is not met.**

## Method

Real processes on an otherwise idle 32-vCPU AMD EPYC virtual machine, old and new builds alternating, three runs each:

    sed 's/^rounds = 5/rounds = 3\nwarm_up = "5s"\nsettle = "3s"/' scenarios/reference.toml > short.toml
    TMPDIR=/dev/shm colonnade-lab run short.toml --members 48 --scale 1

Comparisons of batch delays used this file. The others used 2 rounds and a `settle` of 8 or 11 s. Each run had a second
network on the machine, with its rounds about 5 s apart. The figure is the report's "Member CPU", which includes the link
emulator and the lab's probes. During a round, 48 members keep the host 85% to 96% busy and 120 members saturate it, so the
latencies compare builds and are no headline figures. Profiles are `perf record -g` on a shared, saturated machine.

## Roofline

| Work in one round | Core-seconds | Source |
|---|---|---|
| 768 cells: decompression, subgroup check, weighted sum | 0.08 to 0.09 | [kzg-verification.md](kzg-verification.md) |
| 27 batches: fixed sum and pairing, 1.7 to 2.3 ms each | 0.05 to 0.06 | The same, and the simulator's CPU time |
| 1.6 MB received and sent over QUIC, unshaped, in one process | 0.07 | `BenchmarkRound/loopback/paced` |
| Sum | 0.20 to 0.22 | |

The rest is wake-ups, and arithmetic that runs slower while all vCPUs are busy. In the first profile (`sha256`, 66 peers)
a member made 5,700 context switches and 16,000 system calls a round, for about 2,600 data packets. The kernel's context switch
was 25% of the samples, the runtime's monitor thread 15%, and the protocol's state machine 3%.

## Changes

| Change | Network | Before | After |
|---|---|---|---|
| `internal/udp`, and fewer idle collections | 48 members | 0.600 (0.544 to 0.623) | 0.438 (0.435 to 0.447) |
| Longer batch delays | 48 members | 0.440 (0.431 to 0.453) | 0.388 (0.386 to 0.388) |
| Everything | 120 members, 99 peers | 0.592 (0.547 to 0.777) | 0.425 (0.405 to 0.431) |
| Everything | 32 members | 0.591 (0.589 to 0.593) | 0.432 (0.381 to 0.451) |

The last two rows also contain unrelated commits of the same period. The last round's p99 went from 1.14 to 1.24 s
to 0.85 to 0.90 s in the first row, and from 0.91 to 1.02 s to 0.82 to 0.91 s in the second. With 32 members, which did
not saturate the host, it went from 0.94 to 0.99 s to 0.97 to 1.24 s; later runs of one build there spread from 0.79 to 1.02 s.

**The socket.** A `net.UDPConn` wakes a thread for each packet received, and for each packet sent, because the runtime
always polls for `EPOLLOUT`. Each ordinary system call also wakes the monitor thread. `internal/udp` has its own epoll instance
and timerfd, makes raw non-blocking calls, and reads closely spaced packets at most 2 ms apart. Context switches fell from
3,900 to 2,300 a round (20 members, `sha256`). The three parts were not measured separately.

**The emulator** uses the same socket and the same read schedule. It no longer watches the socket while its next delivery
precedes anything that could still arrive, which needs `net.core.rmem_max` of at least 2 MiB. Its own code is 4% of a `sha256`
member's samples, about 7 ms a round, not counting its extra wake-up for each isolated packet. **The table's gain is that of the
product and the emulator together.** Without the emulator, 24 `devnet` members used 0.446 core-seconds before and 0.455 after,
in one run each at load averages of 500 and 1,600. That shows no gain, and needs repeating on an idle machine.

**Batch delays.** A chunk that no peer awaits is held for a larger batch. Simulated, 1,000 members, 4 rounds:

| Kept, sample delay | Batch limit | Tail chunks | Core-seconds | p99 |
|---|---|---|---|---|
| 20, 50 ms | 12 | 6 | 0.313 | 0.830 s |
| 60, 150 ms | 12 | 6 | 0.295 | 0.832 s |
| 60, 150 ms | 12 | 1 | 0.284 | 0.837 s |
| **100, 200 ms** | 12 | 3 | 0.287 | 0.832 s |
| 150, 300 ms | 8 | 2 | 0.293 | 0.840 s |

With the chosen row, the p99 of `mass-failure`, `asymmetric`, `large-round`, `thin-columns` and `pull` moved by at most 14 ms.
The worst round of `thin-columns` went from 1.42 to 1.49 s.

**Idle collections** are skipped while the next round fits in the heap. At scale 48 they were 13% of the samples, counting
the stacks that shrink and grow again. At full size a member still collects every round.

**Gathering table entries** before adding them took a batch of 3 chunks with cold caches from 3.45 to 3.69 ms to 3.40 to
3.41 ms (10th percentile of 101, three runs).

## Full-custody nodes

`go test ./internal/transport -run '^$' -bench FanOut -benchtime 2x` sends one column to each of 1,200 peers in one process.

| Link | Before, payload Mbit/s | After |
|---|---|---|
| Loopback | 2,703 to 3,165 | 5,941 to 7,157 |
| Emulated 1 Gbit/s | 927 to 933 | 935 to 937 |

## Rejected, and what remains

- `GOMAXPROCS=1` (`--member-threads 1`) saves another 0.06 core-seconds, but verification then blocks the network: the last
  round's p99 was 0.92 to 1.08 s, not 0.85 to 0.90 s. It suits large `sha256` runs, where a member at scale 48 with 130 peers
  used 0.107 on a saturated host. `GOMAXPROCS=2` gained nothing in one run.
- Raising `GOMAXPROCS` only while a job runs could get most of that saving. Each change stops the world; it was not tried.
- A cold start has no dominant cost: TLS is 11% of the samples and record signatures 2%. The rest is per packet, as in a round.
  Dropping the post-quantum key exchange would save a few percent. It was dropped later, for its size: see [slow-links.md](slow-links.md).
- Between rounds a member uses about 55 ms, mostly timer wake-ups; the scrub is 13% of that.
- quic-go's pacer sends the last 4 packets of a chunk from timers, and has no setting for its burst size.
- Verification is over half of the profile. Reducing it further needs custom curve arithmetic.
- At scale 16 with `sha256`, a member's round has no dominant cost either: system calls are 27% of the samples, and the state machine 7%.
- A full-custody node's round (48 members, scale 1, `kzg`) took 2.7 to 3.7 core-seconds, with QUIC under 10%. Small batches and rebuilds of a healthy
  round were most of it, so the remedy lies in when it verifies, and not in the transport.

## Second pass

Real processes with the link emulator, on a 32-vCPU AMD EPYC virtual machine that ran nothing else. Builds alternate, three runs each.

    sed 's/^rounds = 5/rounds = 3\nwarm_up = "25s"\nsettle = "12s"/' scenarios/reference.toml > short.toml
    TMPDIR=/dev/shm colonnade-lab run short.toml --members 128 --scale 1

| Commit, 95 peers | Core-seconds | p99 | Bytes per useful byte | Host CPU peak |
|---|---|---|---|---|
| 0246dc9 | 0.492, 0.387, 0.407 | 2.10, 1.55, 1.61 s | 1.21 to 1.27 | 100% |
| 4af177e | 0.223, 0.218, 0.227 | 0.93, 0.92, 0.97 s | 1.08 to 1.09 | 98% |

Both saturate the host, so the latencies only compare the builds. 120 peers would need over 256 members, which do not fit.

### Each change by itself

64 members and 2 rounds, with three networks at once, 3.5 s apart. The first series has a `warm_up` of 14 s and a `settle` of 10 s.

| Series | Build | Core-seconds | p50 |
|---|---|---|---|
| 1 | QUIC, 3 processors | 0.366, 0.344, 0.330 | 0.854, 0.819, 0.774 s |
| | QUIC, 1 processor | 0.327, 0.291, 0.281 | 0.850, 0.777, 0.756 s |
| | [Datagrams](datagram-path.md), 3 processors | 0.310, 0.276, 0.258 | 0.778, 0.744, 0.724 s |
| | Datagrams, 1 processor | 0.252, 0.254, 0.244 | 0.744, 0.739, 0.733 s |
| | **And reads every 4 ms** | 0.244, 0.245, 0.233 | 0.738, 0.735, 0.728 s |
| | And periodic timers on one grid (rejected) | 0.244, 0.242, 0.236 | 0.743, 0.740, 0.730 s |
| 2 | The bold row, at fcdda68 | 0.285, 0.405, 0.242 | |
| | And KZG's yield by a raw system call | 0.282, 0.374, 0.229 | |
| | **And persistent job workers** | 0.446, 0.254, 0.234 | |
| | And huge pages for the heap (rejected) | 0.479, 0.240, 0.227 | |
| | The bold row with QUIC | 0.339, 0.489, 0.277 | |
| | The bold row with `sha256` | 0.163, 0.094, 0.095 | |

Other tenants of the host disturbed the first two runs of series 2, so only its last column compares the builds. It shows no gain for
persistent workers; they stay because growing new stacks was 1.5 to 8 ms in the profiles. The update to quic-go 0.67 was not measured by itself.

**Everything but KZG now costs 0.095, and KZG 0.14** on this host, where the budget for it was 0.08. In profiles on another host with
AVX-512 IFMA it cost 0.07 to 0.08. A round has about 25 batches with a fixed cost of 1.8 ms each, so fewer batches are the next gain.

**One processor.** A member runs with `GOMAXPROCS=1` until it uses 40% of a core in some second, and then with all its
processors for 30 s. A slow machine and a backfilling member therefore keep their cores. One risk is unmeasured, because these runs
used a memory file system: an fsync holds the only processor until the runtime's monitor takes it away, which can last 20 ms.

**Reads.** A chunk takes 5.4 ms at 25 Mbit/s, so most reads at 2 ms completed no message. The first 100 ms of a transfer keep
2 ms, for link probes and for the first hops of the trees.

**Timers.** An idle member has about 50 timer events and 30 packets per interval. Aligning the periodic timers gained nothing measurable.
QUIC's keep-alives are replaced by one check of all sessions every 5 s.

### Profile

`perf record -e cpu-clock -g` of 12 of 64 members for one interval, at load average 70, before series 2. Milliseconds per member:

| Part | During the round | Between rounds |
|---|---|---|
| KZG | 70 | 1 |
| Scheduler and context switches | 5 (16 with `sha256`) | 11 |
| The runtime's monitor thread | 5 | 8 |
| Socket and timer system calls | 10 | 4 |
| Datagram code, with encryption and decoding | 10 | 1 |
| State machine and loop | 7 | 8 |
| Store and scrub | 2 | 3 |
| QUIC and sessions | 1 | 2 |
| Link emulator, the lab's probes, stack growth | 7 | 5 |

A round has about 330 reads, 1,400 received and 1,100 sent packets, 330 writes and 390 steps. The simulator's costs are the
profile's times divided by these counts: 55, 6, 3, 18 and 22 µs. It leaves out the idle wake-ups, which delay no chunk.

## An interval without data

An idle member's cost is its wake-ups, at 100 to 170 µs each with cold caches. Counts are per interval, for 64 members in the lab before the first round.

| Change | Before | After |
|---|---|---|
| Periodic timers expire on one grid of 700 ms, and the driver's on whole seconds. | 66 wake-ups for the machine's timers | 24 |
| A silent peer is pinged after two empty rounds instead of every 16 s, and all nodes do so right after the round. | 23 pings sent | 11 to 15, in a build that also did so before the first round |
| The overlay does not run its maintenance for a column whose custodians are all connected. | 3 ms in a small network | Not measured by itself |

A node that has found no NAT or firewall sends the transport's keep-alive after 25 to 30 s, so the ping replaces it. The others still send one after 15 to 20 s and gain nothing from rarer pings.
The simulator keeps 15 s for every node, so it notices a restarted silent peer sooner than the product can.

Pinging after two rounds with data too saved 0.005 bytes per useful byte. But in simulated `mass-failure` with 400 members at scale 8, the failure's round was slower in six of eight seeds,
with a mean p99 of 0.955 s against 0.932. The cause was not found, so only starved nodes do that.
Directory summaries still have their own messages: all of QUIC was 1.5 of 37 ms, and a summary outside the stream would lose its order.

`colonnade devnet --members 128 --blobs 0` measures the product without the lab. Each network had two cores and a memory file system, both ran at the same time, and the times
are the kernel's for ten intervals after the first 150 s. In three runs, a member of 0c6ec55 used 44, 47 and 49 ms with about 640 context switches, and one of e9d857d
**28, 30 and 32 ms** with about 350. The target is 30. It was not measured on separate machines, where 0c6ec55 used 100.

A healthy round gains little. With 64 members at scale 8 with `kzg` on seven cores, the lab reported 0.100, 0.106, 0.102 core-seconds at 875f754, and 0.100, 0.099, 0.093 at 8248f18.
