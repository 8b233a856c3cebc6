# A member's CPU time

## Problem

A member at full round size with `kzg` should use at most 0.3 core-seconds a round. In the lab it used 0.6.
**It now uses 0.39 to 0.43, so the target is not met.** Its resident memory is at most 63 MB with 99 peers.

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
