# The simulator

## Problem

A member at full round size costs about 0.3 core-seconds a round, so one 32-core machine measures
fewer than 100 of them without distortion. The design has to work at 6,000 and 24,000. It also
needs a way to replay a rare fault schedule.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Real quic-go under `testing/synctest` | 1 to 4 minutes a round at 300 nodes (an earlier measurement, not repeated) | Too slow by two orders of magnitude. |
| Message-level links without congestion control | Seconds | It gives lower bounds only. It cannot show queue overflow, a cold window or a probe timeout, which are the effects to tune against. |
| Packet trains: one event per burst | Not built | It needs its own rules for a partly dropped burst and for ACK clocking, and those would need their own validation. |
| One event per packet, with quic-go's algorithms | About 540 core-seconds for 5 rounds at 6,000 members | Chosen. |

The plan was packet trains. An estimate changed that: a round is about 7 million data packets at
6,000 members, and at a few hundred nanoseconds each they cost less than the protocol's own steps.
The profile agrees. At 1,000 members `core.Context.Step` takes 42% of the CPU time and the garbage
collector 10%. No function of the network model is above 3% by itself.

The first test of the model was a 100 KB reply at 25 Mbit/s and a 100 ms round trip. Real quic-go
takes 191 ms on a cold connection and 81 ms on a warm one (measured earlier as 241 and 131 ms with
the request). The model was within 10% of both without tuning.

## Parallel and deterministic

Hosts affect each other only through packets, which take 10 ms or more. So all hosts run a 10 ms
window in parallel, each from its own event queues, and exchange packets at a barrier. Ties are
broken by the sender's index and sequence number, and each host has its own random source, so
neither the worker count nor the order of the workers matters. A test compares whole histories for 1
and 5 workers. It also catches a protocol component that depends on map order.

- A packet carries only stream offsets. Both ends share one linked list of messages, and the barrier orders the sender's write before the receiver's read.
- Columns are slices of one 18 MB random buffer. Real payloads would be 6,000 x 0.8 MB a round in the stores alone.
- The first version started one worker per 200 events of the last window. An event costs about 2.5 µs, mostly in cache misses on a node's state, so idle periods ran on one core. The threshold is now 40.
- Path MTU discovery was modeled and then removed, because the transport turns it off.

## What the sweep found

The first thousand seeds found these faults in the protocol:

1. A node answered `unknown_round` for a round whose header was still in transit, if its clock was behind or it knew no round yet. The horizon now has a margin.
2. Rounds that the publisher released while it was partitioned never spread. With more than 32 peers, a node asked the publisher for headers only if it had no other choice (seed 380).
3. With that fixed, those headers spread by polling, one doubling per 3 s. In a 64-member network the last custodian had the header 15.7 s after the first, which breaks promise 5 (seed 393). A node now pushes a header that two replies lacked to six members. The same spread takes under 1 s.
4. After a restart, a node took its newest header's age from the header's release time. If the publisher's clock was ahead, it answered `unknown_round` for the next round (seed 644).
5. With 64 columns released, no full-custody node and half of the members down, the first two rebuilders of one stripe stalled. Each attempt waited 8 s for each again, and six members accepted after 40 s (seed 405). A rebuilder that timed out is now skipped at first.
6. Seed 835 seemed fixed by that change, but failed again later: a withheld round was accepted 56 s after it was revealed. Members were waiting for one rebuilder after another and did not download meanwhile. Downloads now resume after 8 s, and the round is accepted 3 s after it is revealed.

The flooding members showed another: one 30-byte request for 64 rounds of 128 columns caused 8,192
replies, each with its own custody computation. One seed took 105 core-seconds. Refusals are now paced.

The first run with 24,000 members was stopped after 30 core-minutes. At start-up, 90% of the time
went into one function that walked every custodian of every column in each maintenance pass. It now
counts from the peer table and gives identical results.

Six kinds of report were faults of the simulator or its checks, not of the product:

- Probes read a machine whose clock was that of its last event. The node steps the machine before a read, and the simulator now does too.
- A restarted publisher released its postponed rounds at once, before it had a connection. The real one waits until it has caught up and keeps the interval. Rounds postponed beyond the scenario's end were dropped, and are now released.
- A request for a round that had just been pruned counted as a request before the header. A header on disk at the start now counts as verified.
- The warm-up began 100 ms after the last node's start, not at its readiness as on real processes. A disk image from that moment is an empty disk, yet was expected to remember when the node joined (seeds 281 and 324). The first fix relaxed the check, the independent checker still objected, and the timeline was corrected instead.
- A node that refused to start on a disk both empty and full was never started again.
- A node killed between a verdict's write and its notice had no acceptance in the history (seeds 303, 309 and 992). It is now recorded at the restart.

Seeds 1 to 1,000 at commit 7a41f31 took 2.6 core-hours and left those three and one real miss. In
seed 998, with no full-custody node, 40% of the members dead, a partition, and the publisher losing
power 112 ms after a release, a custodian stored its columns 12.27 s after the first acceptance,
against a limit of 12 s. It does not reproduce on later commits, whose timing differs, but nothing
was changed to fix it.

## Agreement with real processes

The figures are in [simulator-agreement.md](../runs/simulator-agreement.md). No parameter was fitted to them. With the first model, which charged 35 µs a packet:

- A first comparison on a saturated host (96 members, `sha256`, 74 to 100% busy) gave p99 1.57 s against 0.95 s simulated. Its rounds ranged from 0.93 to 1.60 s with the load, so it says nothing about the model.
- On a quieter host, rounds 2 to 5 agreed within a few percent, and round 1 did not: p50 0.889 s against 0.777 s (64 members, `sha256`, scale 8). With `--preload-directory` the real first round took 0.787 s. So the cause is discovery, which the simulator leaves out, and not the network model. Which part of it still acts after a 15 s warm-up is not known.
- CPU time does not agree: 0.19 core-seconds a member and round against 0.03 simulated at scale 8 with `sha256`, and 0.29 against 0.16 at scale 1. The real figure hardly falls with the packet count, so a higher cost per packet cannot match both, and the cost was left alone.

### Closing the gap at 512 and 6,000 members

That model was 17% and 28% too fast at p99. A temporary wrapper around the machine logged every step of a real and
a simulated run of the same plan. With 32 to 80 members, the header, a chunk's transit and the verdict's commit agreed within about 10 ms at
the median. Verification agreed within 20% on one host and took 1.3 to 1.6 times as long on another. Three things did not agree.

**Windows that stop growing.** With 32 and 40 members, real runs had a p50 of 1.13 to 1.35 s and simulated ones 0.75 to 0.80 s. The publisher sent
one hub 130 chunks a second in every round. A log in quic-go showed HyStart ending slow start at 100 to 250 KB during the warm-up,
when all connections send padding and the round trip rises by 6 to 14 ms. Reno then adds one packet per round trip.
The model had HyStart, but started nodes in index order over 2 s, hubs first; real processes start within 0.1 s. Started
within 0.3 s, 5 of 10 simulated runs had the same fault, against 1 of 5. The product now paces its padding, and three real runs had a p50 of 0.81 to 0.92 s.

**CPU time is per write and per wake-up, not per packet.** Four `sha256` runs (32 to 64 members, scales 1 and 8, on a saturated host) counted each process's writes, reads, packets and steps
for 1.3 s after the header. With 15 µs a step, least squares over the 12 means by role gave 65 µs a write, 1.4 µs a packet sent, 223 µs a
read and 12 µs a packet received; predicted CPU time is 0.79 to 1.23 of the measured. The pacer splits a chunk into about 3.3 writes. A real
publisher also received one ACK for 16 packets, not for 2, because one ACK covers a read. A member at scale 8 now costs 0.12 core-seconds
a round, not 0.036; real ones cost 0.14 to 0.18.

**Shared machines.** Nodes of one host now share its cores, so their events run in time order within a window. At 6,000 members that and the new costs
raise p99 after the first round from 0.87 to 1.04 s (real: 1.21 s), with 32,600 queue drops (35,900). The 25 hubs that had only 4 cores are simulated with 8.

None of this explained the 512-member run, whose fastest member took about 0.8 s:

| Change | p50 / p99 |
|---|---|
| First model | 0.730 / 0.811 s |
| The same with 2 ms more delay; with 2 ms of jitter | 0.734 / 0.804 s; 0.740 / 0.830 s |
| The same with verification 1.7 times slower | 0.761 / 0.849 s |
| The same with 70 µs a packet | 0.890 / 0.975 s. Rejected: it doubles the packet cost of a hub that the model already charged 4.1 core-seconds, against 3.3 to 4.1 measured. |
| Measured costs and shared cores | 0.726 / 0.839 s |
| A tunnel of 40 µs a datagram, one thread for both directions (with provisional costs) | 1.71 / 1.94 s, and 0.93 / 1.05 s at 25 µs |
| A tunnel of 40 µs a datagram, one thread for each direction | 0.914 / 1.031 s |
| Processes | 0.908 / 0.988 s |

A hub passes roughly 12,000 datagrams each way in 0.5 s, which is the tunnel's limit. The last variant also matches figures other than the latency: 3.9 core-seconds a hub (real: 3.3 to 4.1),
a CPU peak of 71% to 77% (77% to 85%) and 1.21 copies from the publisher (1.19 to 1.25). That is evidence and not proof. The 40 µs come from the tunnels' stated limit,
the thread per direction was the second structure tried, and 30 µs would show no effect. For commit 8cae1b4, whose hubs send less, it predicts 0.76 / 0.82 s on the same machines.

**The idle tunnel, measured.** Between two idle 4-core machines we sent 3,000-byte UDP datagrams, each answered by 16 bytes. None was lost.

| Mbit/s | 300 | 450 | 600 | 750 | 900 | 1,200 |
|---|---|---|---|---|---|---|
| Median round trip, ms | 1.3 | 1.4 | 1.5 | 1.6 | 2.2 | 2.9 |

1,200 Mbit/s is 50,000 datagrams a second, so an idle tunnel costs at most 20 µs a datagram, which in the model would not slow the 512-member run.
The 40 µs are therefore an assumption that fits the loaded runs, not a measurement, and the cause of that run's latency is not established.

**Handshakes.** Dials now offer only X25519, so the model's first two flights shrank from 2,400 to 1,200 bytes. The figures above were simulated with the larger flights.

Still open: at scale 1, real members receive 6% to 11% more bytes than simulated ones. The 512-member runs had about 700 queue drops, and their simulation has none.
