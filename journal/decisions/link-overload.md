# Overloaded links

Load 1 means that a full round needs the whole interval on every member's link. Goodput is the share of the rows of full rounds that are accepted within one interval.
Figures are simulated, one run each, unless a line says otherwise. Seals, back-pressure, hedging and the overlay changed in the same period, so only the figures that name one change isolate it.

## The problem

At load 0.5, goodput was a third and promises broke. The node-wide datagram window shrank whenever half of the peers lost packets, also in their own queues, so a hub throttled itself to 8 kB in flight.
Failed probes lowered an assumed uplink, and with it the assumed downlink. Probes were skipped behind any queue, so a fall beside a TCP flow was never seen. Reordering counted as congestion.

## Result

Real processes: `colonnade-lab run scenarios/links/load-1.toml --member-threads 1`, and likewise for the other loads. 24 members, 48 rows, 12 rounds, `sha256`, rates not configured.
The shared host was mostly over 85% busy. The two versions did not run alternately.

| Load | 0c6ec55: goodput | Bytes per useful byte | Violations | Now: goodput | Bytes per useful byte | Violations | Target goodput |
|---|---|---|---|---|---|---|---|
| 0.25 | 1.00 | 1.13 | 0 | 1.00 | 1.26 | 0 | 0.95 |
| 0.5 | 0.32 | 1.45 | 17 | 1.00 | 1.30 | 0 | 0.95 |
| 0.7 | 0.01 | 1.36 | 494 | 0.84 | 1.30 | 0 | 0.95 |
| 1 | 0.01 | 1.19 | 633 | 0.58 | 1.29 | 0 | 0.60 |
| 2 | 0.03 | 1.69 | 17 | 0.25 | 1.39 | 3 | 0.30 |
| 4 | 0.00 | 1.14 | 578 | 0.06 | 2.27 | 3 | 0.15 |

**The collapse is gone, and the targets from load 0.7 on are missed.** Two earlier builds gave 0.88, 0.50, 0.19, 0.05 and 0.77, 0.62, 0.24, 0.08 at loads 0.7 to 4.
With 64 simulated members, where two hubs supply less of a round, those loads give 0.99, 0.64, 0.29 and 0.10, the last with 14 violations. Most of the waste is duplicates from hedges.

| p99 in seconds, and violations | 0c6ec55 | Now |
|---|---|---|
| `reference` | 0.93 | 0.82 |
| `mass-failure`, the round of the failure | 0.91 | 0.88 |
| `asymmetric` | 7.2 | 1.9 (6.2 with the windows and the estimate alone) |
| `hostile` | 1.34 | 1.15 |
| `links/all-links-fall`, worst round | 34, and 4 | 11, and 0 |
| `links/household-upload` | 9.3 | 3.7 (5 rounds) |
| `links/hot-column` | 4.0, and 1,998 timeouts | 1.7, and none |
| `home-links` at scale 8 | 11.2, and 23 | 7.5, and 17 |

## The shared window

The node must tell an overflow of its own uplink from overflows at all its receivers.

| Option | Result |
|---|---|
| No shared window | Not kept. Retransmissions are not paced, and the smallest windows of 60 peers overflow a slow uplink together. |
| A packet with a short round trip refutes an overflow | Rejected on paper. With every receiver saturated there is no such packet, and a policer adds no delay. |
| **Undo a reduction that lowers the delivery rate** | Kept. Behind its own bottleneck, a node delivers as fast with less in flight. By itself it raised goodput at load 0.5 from 0.12 to 1.00. |
| **Apply it only to peers that have lost packets** | Kept. At first a peer was exempt again after 3 s, and the exempt peers starved the others: 11% loss behind a bottleneck, against 3% once the mark lasted until the window opened. |

One period with a low rate does not undo a reduction, because losses that are not yet detected keep the link idle after each.

A spurious loss raises the path's thresholds by a quarter of the round trip and takes back its reduction. With every packet delayed by 0 to 3 ms, 128 members at full size have a p99 of 0.83 s.

## One estimate

Delivered datagrams give a lower bound, an overflow gives an upper bound, and probes refine the rate between them. The upper bound doubles every two minutes, so that it ends without a probe too.

- **The second highest of four results** replaced the mean of the agreeing ones, because disturbances only lower a result. The median of `reference` went from 0.766 to 0.752 s.
- **"A failed probe lowers nothing" alone made `home-links` far worse** (139 violations against 23). Inbound handshakes fill an uplink of 125 kbit/s, so no ping returns and the guess of 25 Mbit/s stays.
  Unanswered pings now count as an overflow of an unmeasured uplink, if other packets arrive and the core is not late. Those members still miss the first three rounds: their handshakes alone need longer than the warm-up.
- **Disturbed probes never lowered an uplink beside a TCP download,** although all of them showed 4 Mbit/s. Three bursts of different sizes that agree now prove a rate. Delays spread every size by the same time, so they cannot do that.
- **A queue of 10 ms cut every burst short,** and 15% of the downlink estimates were within 30%. Counting short runs that agree gave 99%.
- **An overflow sample omits QUIC.** A member that served clients took 0.56 Mbit/s for its uplink of 3.1. Overflows now count only while no chunks move on streams.
- **Records.** In a cold start of 1,000 members, 1,005 of 1,008 nodes advertised once, after a median of 8.5 s. A node's own probes were 0.33 MB in the first 100 s, hubs included.
  The downlink's error was -8%, 0% and +3% at the 1st, 50th and 99th percentile, and the uplink's -6%, +1% and +10%. With 64 real members on a saturated host, every node advertised once, and the 1st percentiles were -6% and -9%.

## Slow links

A chunk of 17 kB left as one burst, and a queue of 100 ms holds 8 kB at load 2. Goodput with 64 members, each line on top of the one before:

| Change | Load 0.7 | 1 | 2 | 4 |
|---|---|---|---|---|
| Windows, estimate and back-pressure | 0.83 | 0.43 | 0.17 | 0.05 |
| Chunks are paced at the slower link's rate | 1.00 | 0.53 | 0.18 | 0.07 |
| A partial stripe is planned at its size, and the idle time before a hedge grows with a chunk's time | | 0.67 | 0.29 | 0.10 |

Pacing at 0.8, 1 and 1.25 times the receiver's rate gave 0.89, 0.92 and 0.89 at load 0.7 with 24 members.

## Clients on one column

128 clients asked a member for more than its uplink carries, so fair queueing alone cannot prevent timeouts. A node now admits 48 while its clients use half of the uplink, which left 134 of 1,998 timeouts.
Those were in the first round, whose traffic delayed the handshakes until 85 clients were in. On a slow uplink the lower limit therefore also applies during a round, which left none.
Applying it there at all times turned away clients that the node can serve.

The p99 still rises, to 1.1 to 1.4 s after the first round. The likely cause is that the simulated clients redial at once: at scale 8, their first packets take a quarter of a custodian's downlink.

## Not solved

- Unresponsive traffic at 133% of a downlink still causes 4 missed deadlines, which the checker now exempts. Its bursts last up to 25 s, and drop most of the node's packets. A smallest window that grows with the round trip took the count from 7 to 3 in one build.
- Beside a TCP upload, requests for samples are lost or wait in the full queue, and other members with such an upload are slow sources.
- In `home-links`, 62% of the waits are within the target, against 76% at full size before. The figure was 80% with these changes and before the repair of late chunks inside their trees.
- Some sweep seeds from 1,000,000 on, which add slow links, fail. [Saturated slow links](saturated-links.md) has them, and later figures for `home-links` and loads 2 and 4. The 40 seeds from 770,000 pass.

## The curve at a4e8a66

This includes the changes of [busy links](busy-links.md) and [congested downlinks](congested-downlinks.md). The scenarios are those above, on real processes, with seeds 1 to 3.
All 36 runs took place at the same time, each on a 4-core machine of its own. [overload.csv](../runs/overload.csv) has the medians.

| Load | 0c6ec55: goodput | Bytes per useful byte | Violations | a4e8a66: goodput | Bytes per useful byte | Violations |
|---|---|---|---|---|---|---|
| 0.25 | 1.00, 1.00, 1.00 | 1.14, 1.15, 1.16 | 0, 0, 0 | 1.00, 1.00, 1.00 | 1.07, 1.12, 1.08 | 0, 0, 0 |
| 0.5 | 0.17, 0.23, 0.18 | 1.74, 1.56, 1.69 | 170, 183, 164 | 1.00, 1.00, 1.00 | 1.07, 1.07, 1.07 | 0, 0, 0 |
| 0.7 | 0.06, 0.02, 0.04 | 1.53, 1.74, 1.22 | 354, 405, 364 | 1.00, 1.00, 1.00 | 1.07, 1.07, 1.07 | 0, 0, 0 |
| 1 | 0.01, 0.12, 0.00 | 1.13, 1.57, 1.22 | 583, 33, 693 | 0.70, 0.67, 0.72 | 1.07, 1.08, 1.07 | 0, 0, 0 |
| 2 | 0.04, 0.00, 0.04 | 1.70, 1.11, 1.66 | 22, 679, 24 | 0.38, 0.37, 0.38 | 1.08, 1.08, 1.08 | 0, 0, 0 |
| 4 | 0.01, 0.00, 0.00 | 1.90, 1.08, 1.27 | 114, 679, 697 | 0.17, 0.18, 0.16 | 1.13, 1.15, 1.19 | 0, 0, 19 |

Every run meets its goodput target. The 19 violations of one run at load 4 were not traced, and its history was not kept.
