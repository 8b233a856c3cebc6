# Overloaded hubs among 2,100 real members

Commit d820ea81, `sha256` at scale 8 (6 rows, members at 3.125 Mbit/s), 12 hubs with 2 cores and a publisher with 4. The interval was lowered from 4 s to 2 s and then to 1 s.
The figures are differences of `/metrics` on the leader, one hub and one member, over 45, 70 and 109 s. [The decision](../decisions/busy-hubs.md) has the remedy. The run was not repeated with it.

## Where the bytes and the CPU time go

| | 4 s | 2 s | 1 s |
|---|---|---|---|
| Rounds per second | 0.27 | 0.47 | 0.76 |
| One copy of all columns, as the hub received it, kB/s | 435 | 506 | 498 |
| **Leader**, cores | 0.29 | 0.80 | 0.96 |
| Chunks sent, kB/s | 769 | **2,298** | **2,481** |
| Certificates and checkpoints pushed | 434 | 1,315 | 1,257 |
| Receipt sets sent | 15 | 314 | 623 |
| Headers sent | 13 | 130 | 200 |
| Outage reports sent | 6 | 90 | 173 |
| Probes, both directions | 88 | 570 | 513 |
| **Hub**, cores | 0.23 | 0.58 | 0.51 |
| Share of the time in steps of the event loop | 11% | 59% | 40% |
| Chunks sent, kB/s | 1,346 | **723** | **878** |
| Receipt sets sent | 313 | 307 | 590 |
| Certificates and checkpoints pushed | 113 | 189 | 380 |
| The same, sent on request | 2 | 88 | 177 |
| Chunk controls, both directions | 12 | 86 | 70 |
| Outage reports sent | 7 | 52 | 53 |
| Probes, both directions | 153 | 742 | 381 |
| Its estimate of its downlink, Mbit/s | 138 | **7 to 58** | **8 to 31** |
| **Member**, cores | 0.034 | 0.079 | 0.104 |
| Chunks received, kB/s | 57 | 52 | 55 |
| Receipt sets received | 1.9 | 4.3 | 7.1 |
| Chunk controls, both directions | 1.0 | 3.4 | 3.0 |
| Probes, both directions | 1.0 | 4.7 | 2.8 |

Profiles of 10 s exist only for the interval of 1 s. The rows overlap.

| Share of the samples | Leader, 9.4 s | Hub, 3.4 s | Member, 0.75 s |
|---|---|---|---|
| System calls | 23% | 25% | 19% |
| Steps of the protocol | 20% | 22% | 27% |
| Package `confirmation` | 3% | 10% | 11% |
| QUIC connections | 14% | 6% | 5% |
| Signature checks | 3% | 11% | 8% |
| Garbage collection | 7% | 0 | 0 |

No function of the product stands out. The cost is the number of packets.

## Live hubs were taken for failed

For about the same data, the leader sent 3.2 times as many chunks, and the hub a third fewer. In periods of 5 s, the hub's chunks fell to 30, 59 and 53 kB/s while the leader's reached 6,690.
For the last 20 s at the interval of 1 s and 15 s beyond, it sent almost no chunks or headers, although it was receiving the rounds. The run did not record the reports' contents, but an exclusion looks like that.
Each change of the plan makes relays dial other hubs, and the trees' roots the publisher. That fits the hub's 2,050 peers instead of 1,120, and the leader's 1,475 instead of 385.

## In the simulator

200 members and 6 hubs with 2 cores, scale 8, `sha256`, 30 rounds at 2 s, and a host for each node. A temporary patch multiplied the CPU time of the hubs' hosts alone, and logged the reports. No hub fails. Each cell is before → after.

| Factor, seed | Outage reports | Copies from the publisher | p99, s | Rows per second, of 3 | Violations |
|---|---|---|---|---|---|
| 12, 1 | 51 → 0 | 2.42 → 1.56 | 1.96 → 1.13 | 3.00 → 3.00 | 0 → 0 |
| 12, 7301 | 46 → 1 | 3.09 → 1.65 | 2.44 → 1.17 | 2.95 → 3.00 | 0 → 0 |
| 16, 7302 | 9 → 0 | 4.83 → 4.41 | 2.82 → 2.27 | 2.14 → 2.38 | **1 → 3** |
| 20, 1, with the first version | 52 → 7 | 7.61 → 8.48 | 3.33 → 2.77 | 1.45 → 1.57 | 45 → 33 |
| 20, 7303 | 54 → 0 | 7.75 → 6.29 | 2.50 → 2.60 | **2.24 → 1.33** | 49 → 9 |

At factor 12 the hubs are about 80% busy, like the real ones, and at 20 they are saturated. The violations that I read were hubs that stored their columns late.
The last row had more throughput before, because the publisher excluded all six hubs and fed the members itself.

With the change, hubs counted as busy at no release of `throughput/2mb` (p99 0.53), `8mb` (0.88), `8mb-failover` or the six scenarios in `hubs/`, and none had a violation.
