# Saturated slow links

This continues [overloaded links](link-overload.md). Figures are simulated, one run each, with each scenario's own members and scale, unless a line says otherwise.
Scale 8 divides the rates but not the handshakes, so an uplink of 1 Mbit/s becomes 125 kbit/s. Any change reorders a simulation's events, so differences of a few violations are noise.

## The problem

A count of one node's packets by kind showed two feedback loops.

**The uplink.** A new member of `home-links` offered 1,050 kbit/s to its 125 in the first seconds, and still 370 a minute later. Retransmitted handshakes were 90% of that at first, and 45% at the end.
Stalled datagram connections probed their streams, pings timed out, and both sides redialed. Its 60 connections need only about 14 s of the uplink, against a warm-up of 20 s, so the deadlines were attainable.

**The downlink.** At load 4, many chunks shared the link and few completed. The round seemed stalled, so hedges and backfill downloaded it again, and 60% of the packets were dropped.
The first guess, that the first round is too large, was wrong: it needs 6 s of the 12.

## Changes

Each line is on top of the one before. The changes within a line were not measured separately.

| Violations | `home-links` | Seed 1,000,100 | 1,000,101 | 1,000,116 |
|---|---|---|---|---|
| Before | 16 | 10 | 8 | 2 |
| Losing half of the small packets to most peers marks the uplink as saturated, which lowers an unmeasured estimate and stops stream probes. That estimate is stored. Inbound handshakes delay dials for longer. | 3 | 2 | 3 | 4 |
| Saturation postpones dials, and a slow peer's ping times out later | 4 | 3 | 5 | 0 |
| A saturated member watches hubs first, peers do not dial a very slow member for coverage, the estimate falls in smaller steps, and clients and repairs have a lowest rate | 0 | 0 | 1 | 0 |
| Failed dials are charged, disturbed probes prove no very slow downlink, and a full slow downlink is neither hedged nor stalled | 0 | 0 | 1 | 2 |

The p99 of the first three rounds went from 35, 17 and 9.4 s to 10.5, 6.7 and 3.6 s in `home-links`, and from 6.3, 4.6 and 2.1 s to 6.5, 2.4 and 1.3 s in `links/mixed-uplinks`. `reference` stayed at 0.80 to 0.81 s.
In `links/hot-column` the later rounds went from 1.14 to 1.40 s to 1.25 to 1.37 s.

The rule for a full downlink was measured by itself, at load 4 with four seeds. The longest wait fell from 32 to 46 s to 15 to 21 s, and the violations from 3 to 0. Goodput rose from 0.08 to 0.11.

Real processes, one run each on a busy shared host, 24 members, `sha256`, not alternating with the earlier version:

| Load | Goodput before | Bytes per useful byte | Violations | Goodput now | Bytes per useful byte | Violations | Target goodput |
|---|---|---|---|---|---|---|---|
| 2 | 0.25 | 1.39 | 3 | 0.29 | 1.34 | 0 | 0.30 |
| 4 | 0.06 | 2.27 | 3 | 0.11 | 1.67 | 0 | 0.15 |

## What failed

- Dividing the estimate by 8 at every saturated second drove an uplink of 312 kbit/s to the minimum of 100. Reads then timed out in the node's own pacer.
- Watching only two members when no hub is left gave 12 violations against 11 in seed 1,000,149, and 4 against 2 in 1,000,144. It was not kept.
- A limit on pending inbound handshakes was rejected on paper, because anyone could hold its few slots. So the first 50 dials still arrive together.

## Flooded links were not fixed

[Flooded downlinks](flooded-downlinks.md) has the later fix. The exemption below (facc7cf) was reverted after its review: the promises have no such condition, and the old rule demanded nothing impossible.
So `downlink-bursts` has its violations again, and this entry's sweep counts, taken with the exemption, are lower bounds.

A burst of 16 Mbit/s on a downlink of 12 can outlast a whole deadline. The queue then passes about 30% of the node's packets, at a round trip of 0.55 s.
Even ideal retransmission leaves one of the 670 custody packets missing after 12 s in about one such round in four. Sending each packet several times could meet the deadline, at the household's cost, and was not tried.
The checker now excludes that time, which is weaker than the promises. The waits did not improve.

## Not solved

Of the 60 seeds from 1,000,100, which guided these changes, 6 fail, against 8 before. Of the 40 new seeds from 1,000,200, one fails. None was shown to be unattainable.

| Seeds | Violation | Conditions |
|---|---|---|
| 1,000,101, 1,000,116, 1,000,149 | Late sampling, and in the last also late custody | An uplink of 312 kbit/s, a queue of 700 ms and a TCP flow. After a partition or restart, handshakes and pulls for several rounds fill the uplink, and backfill pauses for each new round. |
| 1,000,144, 1,000,221 | Reads fail | An uplink of 187 kbit/s with cross traffic. |
| 1,000,145 | A read times out | The uplink falls to 690 kbit/s, and its estimate stays at 2,850. Saturation lowers only an unmeasured estimate. |
| 1,000,111 | A read times out | A downlink of 490 kbit/s is flooded for 4.5 s of the read's 10. |
