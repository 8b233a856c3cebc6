# The event loop and the Go runtime

## Problem

The protocol is one state machine, so one goroutine is on the critical path of every chunk. Anything that stops it (a lock, a log
write, the Go scheduler, the garbage collector) delays this node and the subtree below it. A member must also stay under 100 MB.

## The loop

These choices were made by reasoning and were not measured one by one.

- The loop pulls from the transport's queue itself. A forwarding goroutine would add a scheduler hop and hide backpressure from QUIC.
- Finished jobs overtake network events, so a verified chunk is forwarded before the next message is looked at.
- API handlers take an immutable view on the loop and read the disk on their own goroutines.
- Log lines go through a bounded queue. The first version wrote them on the loop, where a full pipe would have stopped the node.
- `GOMAXPROCS` is the worker count plus 2. With every processor inside a pairing, the loop would wait for Go's 10 ms preemption.
  A lightly loaded member later moved to one processor: see [member-cpu.md](member-cpu.md#second-pass).

One member's `colonnade_loop_step_seconds` over 7 rounds of the first run below: 6,122 steps, 63% under 10 µs, 96% under 100 µs,
and 15 over 10 ms. The host was oversubscribed, so the tail includes time off the CPU.

## Garbage collection

Method: `colonnade devnet --members 24 --blobs 48 --dissemination forest`, real processes, `kzg`, unshaped loopback, 26 peers each.
Twelve members were restarted with `GODEBUG=gctrace=1` and different settings, so that the settings of one run shared the same rounds
and host load. Figures are the range over those members in rounds 2 to 7. The 32-core host had a load average of 90 to 150 from other
work, so **latency was not compared**; the counts and sizes do not depend on load.

A member allocates 18 to 30 MB a round, almost all while it confirms. Its live heap is 12 to 19 MB.

| Run | Setting | Collections per round | Of those, triggered by allocation | Peak resident |
|---|---|---|---|---|
| 1 | `GOGC=100` | 2.2 to 2.5 | all | 52 to 60 MB |
| 1 | `GOGC=200` | 0.8 to 1.0 | all | 60 to 74 MB |
| 1 | `GOGC=400` | 0.3 to 0.7 | all | 89 to 105 MB |
| 2 | `GOGC=100` | 2.0 to 2.3 | 77 in 36 member-rounds | 49 to 60 MB |
| 2 | 24 MiB ballast, idle collection | 1.0 to 1.2 | 2 in 36 | 61 to 85 MB |
| 3 | `GOGC=100` | 2.0 to 2.7 | 87 in 36 | 51 to 61 MB |
| 3 | 24 MiB reserve through `GOGC`, idle collection | 1.0 | 0 in 36 | 64 to 71 MB |

- A collection that allocation triggers falls into the confirmation, because that is when a member allocates. A higher `GOGC` only makes it rarer, and 400 breaks the memory target.
- The traffic is periodic, so the node forces a collection half an interval after each new round, and needs only enough headroom for one round. It skips that collection while the next round fits; see [member-cpu.md](member-cpu.md).
- The first attempt got the headroom from an untouched ballast slice. One of six members then peaked at 85 MB with the same heap trace as one at 61 MB. The likely cause is that the runtime zeroed the slice because it reused freed pages; this was not confirmed.
- Chosen: after each collection, set `GOGC` so that the heap may grow by its live size plus 24 MiB. It costs about 13 MB of resident memory.
- CPU per round did not differ beyond the noise: 0.41 to 0.54 core-seconds with `GOGC=100` and 0.45 to 0.49 with the chosen setting in run 3.
- `GOMEMLIMIT` was not tried. A node whose live heap passes the limit, as while it serves `GET /v1/data`, would collect continuously.

`GOGC` in the environment turns the reserve and the idle collection off.

### A limit for members, and a larger reserve for full-custody nodes

A connection holds about 50 KB of heap and 20 KB of stacks, and the program's file 24 MB. With hundreds of connections, doubling the
live heap broke the memory target. A member's budget now ends at 60 MiB of heap and stacks, but is at least a quarter of the live heap.
A lower limit would put a collection into an ordinary member's round.

The measurement is `colonnade-lab run` at scale 8 with `sha256` and `--member-threads 1`, changed so that one member is the only bootstrap node.
It gives that member's peak resident memory in the first 30 s, in three alternating runs. Its directory had at most 523 records.

| Members | Before | After |
|---|---|---|
| 370 | 91 to 93 MB | 91 to 93 MB |
| 520, beyond its limit of 384 connections | 111 to 113 MB | 99 MB |

A full-custody node allocates 70 to 100 MB a round. With a member's reserve it collected twice in each round, and the publisher once
(`GODEBUG=gctrace=1`, 32 members, scale 1, `kzg`, three alternating runs of two rounds). With 256 MiB and a collection after every round, neither did,
and the heap before a collection was 93 to 128 MB instead of 50 to 112 MB. The host had other load, so the p99 shows no difference:
1.16 to 1.75 s before and 1.03 to 1.44 s after.
