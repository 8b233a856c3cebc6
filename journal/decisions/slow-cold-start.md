# A cold start on slow uplinks

Once nodes measured their links, three scenarios broke promises at scale 8, where
uplinks have 125 to 625 kbit/s and control traffic is not scaled. At scale 1,
`asymmetric` had a p99 of 1.66 s and no violation.

Simulated with 256 members, seed 1, one run each. Times are p50 / p99 in seconds.

| Scenario | Before | Violations | After | Last round | Violations |
|---|---|---|---|---|---|
| `asymmetric` | 4.73 / 8.83 | 4 | 2.26 / 6.99 | 1.80 / 2.35 | 0 |
| `links/mixed-uplinks` | 3.78 / 12.9 | 7 | 1.24 / 8.25 | 1.21 / 1.53 | 0 |
| `home-links` | 1.01 / 230 | 139 | 0.81 / 10.4 | 0.78 / 2.43 | 14 |

## Causes

- **No way out.** A node assumed 25 Mbit/s, filled its queue, and skipped every probe
  because of the queue. Each failed probe after the third now halves the assumed rate,
  down to what bursts showed. A busy CPU also delays pings, so six skipped probes force a burst.
- **Probes grew to 80 KB on 625 kbit/s.** Small segments share packets, so the median gap
  was 0, every packet was its own run, and the probe looked too small.
- **Handshakes lowered the first results.** 140 of them take 11 s at 625 kbit/s. An
  unmeasured node now stops dialing at 8 peers, for at most 7 s or until a burst shows 2 Mbit/s.
  Without this wait, the fourth round's p50 was 3.28 s instead of 1.89.
- **Each node signed four records in 20 s,** and sent each to all peers at once. A record
  now waits for the end of the series unless it is far off, and takes 1/32 of the uplink.
- **A hub measured 1% of its downlink,** because a small probe used four slow peers. The
  p50 then stayed at 3.3 s. A downlink below an eighth of the uplink now gets a larger probe.

Not kept: postponing downlink probes behind uplink ones changed nothing. Treating unmeasured
peers as slow helped little, and delayed a client's read on a 1 Mbit/s link.

## Costs and limits

- The first round of `reference` at scale 8 has a p99 of 0.93 s; it was 0.83 s before the dial
  wait and the later records. At scale 1 it is unchanged at 0.72 s.
- `home-links` at scale 8 still fails. Its ADSL uplinks have 125 kbit/s, and the inbound
  handshakes alone fill them: peers dial before the slow node's record reaches them.
