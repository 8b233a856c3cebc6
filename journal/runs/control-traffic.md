# Control traffic with slow CPUs and with a backlog

These runs belong to [control-retries](../decisions/control-retries.md). All are simulated with `protocoltest`, `sha256` costs and 25 Mbit/s members, once per seed, in virtual time. A test driver releases the rounds, so nothing bounds the open ones. Counts are the messages that all nodes received. "Before" is cf7e2472, and "after" is that commit with 1a407ace to 4fdd3700. The first counts were taken after the first version of the remedies had been written, which came from reading the code and the field run's counters.

## Slow CPUs

96 members share one core per 16, which is 3.3 times slower than the model's. Three hubs and the publisher have their own. 30 rounds of one row are released at 1 s, and the run ends when all members have accepted all, or 60 s later. Seed 2, with seed 3 in parentheses.

| | Before | Sealing alone | Receipts alone | Certification alone | All |
|---|---|---|---|---|---|
| Verdicts pending at the end, of 2,880 | 1,676 (1,837) | 1,549 | 0 after 53 s | 1,966 | **0 after 44 s** (43.5 s) |
| `AttestationRequest` | 42,579 (42,402) | 19,503 | 38,418 | 44,321 | 15,959 (16,549) |
| Its MB | 20.2 (20.9) | 4.5 | 13.5 | 18.5 | 3.6 (3.9) |
| `Attestations` | 17,336 (19,121) | 8,452 | 16,828 | 16,999 | 9,561 (9,807) |
| `SealRequest` | 3,764 (3,505) | 2,889 | 7,031 | 4,171 | 4,567 (3,995) |
| Of those, at the publisher | 723 (723) | 67 | 1,740 | 838 | 125 (95) |
| `ReceiptSetRequest` at the publisher | 6,499 (7,509) | 20,042 | 267 | 21,633 | 243 (302) |
| `CertificateReply`, MB | 163 (161) | 309 | 32 | 214 | 30 (37) |
| `ReceiptSet`, MB | 29 (32) | 68 | 17 | 83 | 17 (19) |
| `CertificatePush`, MB | 9.3 (8.7) | 18.8 | 11.2 | 7.9 | 4.8 (7.8) |
| `ReceiptRequest` | 4,127 (3,973) | 3,244 | 3,239 | 3,856 | 2,580 (2,570) |

The receipt searches are the amplifier that keeps this network down. The columns are not independent: a run that seals more rounds starts more searches, and one that samples more sends more polls. The changes to certification show no gain by themselves here.

With a slowdown of 2, the network keeps up, and every count is the same before and after. With 3.5 (seed 1), the first complete version drained in 59 s and the old had 2,313 verdicts pending. **With 5, neither accepted anything**, so cheaper retries do not replace [the bound on open rounds](../decisions/open-rounds.md).

Link probes were about half of all bytes in these runs. The simulator gives a node no lag, so the budget that limits probes on a real starved node was not in effect.

## A backlog

60% of the members are killed, rounds are released, and then those members return with a socket lag of 150 ms, which makes them starved. Seed 1.

| 400 members, 40 rounds of one row in 40 s | Before | After |
|---|---|---|
| During the outage: `SealRequest`; at the publisher | 16,773; 3,364 | 2,523; 1 |
| `Attestations` | 88,085 | 36,300 |
| `AttestationRequest`, MB | 10.8 | 2.3 |
| After the return: all sealed; all accepted | 9 s; 16 s | 9 s; **18 s** |
| `CertificateReply`; `ReceiptSet`, MB | 291; 93 | 191; 94 |

| 6,000 members, 40 hubs, 64 empty rounds in 6.4 s | Before | After |
|---|---|---|
| During the outage: `SealRequest`; its MB | 61,025; 50 | 12,205; 5.9 |
| `Attestations`, MB | 108 | 75 |
| Sealed after the return | 27 in 55 s, when the run was stopped | **64 in 5 s** |
| Steady rate, rounds a second | 0.32 | 18 |
| A day's 7,200 rounds at that rate, computed | 6.2 h | 7 minutes |

A round can be sealed for 6.75 hours after it was given up. The requests are paced by their answers, so slower members lower the rate: with 3 s for each request of 4 rounds, a day takes 1.5 hours. The members must also download the rounds that have rows, which this run leaves out. With the bound on open rounds, a day's outage leaves far fewer than 7,200.

In that run 4,050 members were connected to the publisher after the return, each got its own copy of every request, and the publisher received 125,327 of its own seals back. 9c0fa4df ends both, and was not measured at this size.

## The voters' poll of ages

6,000 members, 40 hubs, 255 voters, rounds of one row every 12 s. The window is the default one. A patch made each restarted voter poll, as it does after 100 minutes of uptime. CPU time is the model's, which omits the few milliseconds for combining the reports.

| | 16 dials a second | One dial in 1.5 s |
|---|---|---|
| Cold start and steady state: requests | 0 | 0 |
| **All nodes restart**, the next two rounds: requests | 64,770 | 10,306 |
| Handshakes beyond those of a cold start | 32,258 | 5,218 |
| A voter's connections at their peak; 138 when steady | 387 | 173 |
| A voter's CPU time, s | 1.03 | 0.56 |
| **A third of the voters return**, the next two rounds: requests | 21,336 | 9,006 |
| Handshakes in the network | 26,223 | 14,051 |
| A voter's connections at their peak | 371 | 185 |
| A voter's CPU time, s | 0.52 | 0.26 |

The rounds' p99 was 0.3 to 0.4 s in both, at a resolution of 0.1 s. The slower poll sends the same requests in all, over 6 minutes. It can need up to twice the handshakes, because an idle connection closes before the other voter asks.

## The search for a source

`BenchmarkBlockedQueries` in package `fetch` has 250 holders, of which 16 are connected and busy. On busy cores, three runs each, a query took 236 to 303 µs before, and 17 to 24 µs after.
