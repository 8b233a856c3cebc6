# Home links in the lab

The lab gave every node its true, constant link rate, an empty queue and a public address. No volunteer has these.

## One model

The simulator and the link emulator each had a copy of the shaper. `lab/link/access` replaces both.

- **The plan holds each link's whole schedule.** Drawing it inside the model would need no memory, but the report needs the
  rates in force for each floor, and a restarted process must continue the same schedule. A plan has at most 10 million changes.
- **Cross traffic is replayed at the next packet of the node,** so it needs no socket, goroutine or simulator event.
  Subtracting a rate would be simpler, but gives no standing queue and no drops, which are what a rate estimator reacts to.
  The CUBIC flow keeps a 100 ms queue at a mean between 60 and 100 ms at 1, 12 and 300 Mbit/s.
- **A second queue carries only the cross traffic.** A ping's rise is its wait in the shared queue minus that in the second.
  The difference of two 95th percentiles would hide the node whenever TCP runs for 5% of the time. The cost is an
  overestimate while a flow runs, because the two copies of it drift out of phase.

Not modeled: the flow's acknowledgments and its reaction to random loss, queues of a fixed byte size, and active queue management.

## NAT

The product ignores loopback and private addresses for NAT traversal, and namespaces need root. So a network with NAT gets virtual
IPv6 addresses that embed the real socket's address, and the emulator translates ports and filters.

The simulator charges 13 one-way trips through a relay, a count estimated from the protocol's steps. In `ci/links`, one run each,
a client's reads above 0.9 s, which include the relayed dials, took 0.9 to 3.4 s (median 1.4) on processes, with the host up to 88% busy,
and 1.0 to 2.1 s (median 1.4) in the simulator. That run also showed that a public client timed out on a member behind
symmetric NAT. The simulator assumes that this dial succeeds.

The sweep found no violation in seeds 1 to 40 with link conditions. In seed 3705 a member behind symmetric NAT never accepted an
obtainable round; without symmetric NAT the seed passes. That schedule is `scenarios/holdout/symmetric-nat.toml`.
[Relayed sessions](nat-traversal.md) have since fixed both, and replaced that exchange.

## The floor

An overhead of 6.4% gives 0.55 s at 25 Mbit/s and 1.37 s at 10. The total uplink omits the publisher's, which does not shrink with the member
count. With 256 members that gives 1.17 s for 25/5 and 0.51 s for 100/20; with the publisher's 1 Gbit/s they would be 0.88 s and 0.45 s.

## Before nodes measured their links

Simulated at 51336b2, with 256 members, 5 rounds and configured rates, one run each.

| Scenario | Scale | Floor p50 (s) | p99 (s) | Within 1.5 floors + 0.2 s | Ping p95, all / worst node (ms) |
|---|---|---|---|---|---|
| `home-links` | 1 | 0.44 | 2.47 | 65% | 2 / 294 |
| `home-links`, at 890ac19 | 8 | 0.44 | 5.35 | 46% | 37 / 409 |
| `fast-links` | 8 | 0.14 | 0.48 | 36% | 0 / 0 |
| `links/cable` | 8 | 0.51 | 0.84 | 100% | 0 / 2 |
| `links/slow-downlinks` | 8 | 0.55 | 2.07 | 99.5% | 13 / 73 |
| `links/slow-uplinks` | 8 | 1.17 | 1.73 | 100% | 27 / 72 |
| `links/mixed-uplinks` | 8 | 0.62 | 2.82 | 0.4% | 70 / 248 |
| `links/rate-change` | 8 | 0.55 | 3.89 | 61% | 15 / 141 |

Scale 8 turns a 1 Mbit/s uplink into 125 kbit/s, while control traffic stays the same.

## Sources of `home-links`

The scenario file says which values are assumptions. Only the opening part of each page was read.

| Figure | Page |
|---|---|
| Shares of fiber, cable and DSL | A third party's copy of the OECD broadband portal, http://shunyuansuye.com/index-1615.html |
| ADSL2+, VDSL and the UK median | https://www.ispreview.co.uk/index.php/2023/09/ofcom-2023-study-finds-average-uk-broadband-isp-speeds-hit-69-4mbps.html |
| Fiber's variation | https://www.connectivityuk.org/2020/05/13/home-broadband-performance-report/ |
| Mobile median | DataReportal on Ookla's data, https://papaya-avocado-9tgy.squarespace.com/reports/digital-2022-internet-connection-speeds |
| Peers behind NAT | Halkes and Pouwelse, "UDP NAT and Firewall Puncturing in the Wild", Delft report PDS-2010-007, abstract |
| NATs that allow hole punching | Ford, Srisuresh and Kegel, "Peer-to-Peer Communication Across Network Address Translators", abstract, https://tomesphere.com/paper/cs/0603074 |
