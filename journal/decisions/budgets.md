# A volunteer's traffic and disk budgets

## Problem

A trial as a volunteer found rate caps, but no monthly total, forecast or limit, although a member moves about 700 GB a month and fills 87% of a 120 GB disk. The only counters were message bytes since the start.

## What is optional

| Work | Decision |
|---|---|
| Custody, samples, backfill, answers to any request, rebuilding, votes | Promises 1 to 6 name them. Throttling clients is out too: promise 3 allows it only above the documented limits. |
| Temporary custody | Required. A thin column's samplers have no other source. So nothing on the disk is optional. |
| NAT relaying | Kept. It is how another member keeps promise 3, and public members cannot tell whether they are its last relay. It can reach a quarter of the uplink, and the warning covers that. |
| Leaves of the trees, and reservations | Optional. The protocol already lets a member behind a deep queue refuse both, and a request is still answered. The budget reuses that path and its condition that hubs can replace the member. |
| Spot checks | Optional, 0.8% of the download. |
| Link probes | Kept. They are at most 6 MB a day after the start, and a wrong rate delays acceptance. |

Two options were rejected without being built. A cap on the uplink would slow the promised answers. A lower advertised uplink would move the member out of the plan, but it would need a new record, downloaded by every node, at each change.

## Cost to the others

Simulation (`protocoltest`, seed 1), 300 members on 25 Mbit/s, KZG costs, three rounds of 48 rows after four for settling. One run each. All 900 verdicts were accepted in every run.

| Hubs | Limited | p50, p99 (s) | Upload a round: limited member | Other member | Hub | Publisher (MB) |
|---|---|---|---|---|---|---|
| 2 | 0 | 0.686, 0.704 | | 1.35 | 65 | 14.4 |
| 2 | 10% | 0.691, 0.711 | 0.05 | 1.41 | 77 | 14.3 |
| 2 | 30% | 0.731, 0.785 | 0.24 | 1.66 | 88 | 15.1 |
| 2 | All | 0.829, 0.880 | 1.18 | | 102 | 26.7 |
| 8 | 0 | 0.662, 0.692 | | 0.97 | 41 | 14.1 |
| 8 | 10% | 0.663, 0.688 | 0.05 | 1.01 | 43 | 14.1 |
| 8 | 30% | 0.659, 0.683 | 0.06 | 1.02 | 50 | 14.0 |
| 8 | All | 0.668, 0.696 | 0.48 | | 60 | 18.1 |

A member downloads 1.73 MB a round, which gives the overhead of 1.08. When too many are limited, the declined work returns as requests, so the saving shrinks and the rounds stay whole. That does cost time, up to 0.18 s here. Larger networks were not measured.
Without a budget, a round gains one atomic addition for each packet or burst, and no timer or write: the count is saved between rounds.

## Counting

The count is at the socket, with IP and UDP headers. The host's interface counters would include other programs, and the message counters omit acknowledgments, retransmissions and relayed packets.
Five real processes published 18 MB in a network namespace without segmentation offload. An nftables counter saw 167.63 MB of UDP packets, and the nodes' totals rose by 167.08 MB received and 167.60 MB sent.
Private addresses count, because a VPN's do reach the provider, and an overcount only limits optional work early.

## Forecast and limit

The limit is on while the forecast from the mean rate exceeds 97% of the budget. That mean falls while the node is limited, so it alternates, and needs no model of how much a limit saves. A second mean covers only the limited time, and decides the warning.
Limiting only once the budget is used would be too late, because the required work of the remaining days would then exceed it.

- Resuming at 95% gave 703 changes in 91 simulated days, each of which moves leaves. It is now 92%.
- I first averaged over at least an hour. On loopback, the link probes of a start moved about 160 MB, which added about 80 GB to the forecast. It is now six hours, filled up by the model.
- An offer is checked at full rounds, not at the recent size, because it binds the node for a window in which it does not control the rounds.

## Clock

A total that is reset at the month's end would be erased by one wrong date. The ledger keeps days instead, and sums those of the current month. Days with an impossible date count toward the month in which they were written. Rates use the uptime, and the date is the publisher's once three headers have arrived.
Until then, a node with a wrong clock shows another month, and may do optional work that it should not. Bytes counted while the clock was in the previous month stay there.
