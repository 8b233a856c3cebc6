# One tree plan by capacity, with near relays

This supersedes the parts of [capacity-overlay](capacity-overlay.md) and [dissemination](dissemination.md) on the relay share, the ranks, the release order and the header's sources.

Figures are in seconds and simulated, with `--scale 1`, `kzg`, default flags and seed 1, one run each, unless a line says otherwise. The host was overloaded, which does not affect virtual time.
Seals, receipts and link estimates changed during this work, so only figures in one row are comparable. No real processes were measured.

## The problem

- `reference` with 6,000 members had a p99 of 0.743, of which the downlink waited 105 ms for its first byte and then idled for 80.
- Hubs had one plan and members another. With 4 hubs every member connected to all of them, and p99 was 1.56 (at a6211bf, with configured rates). Without hubs it was 0.964, because a tree's root had to ask the publisher for the header.
- Each member sorted all custodians of 48 trees whenever any record changed.

## The limit

The 96 chunks take 549 ms and the last verification and fsync 7. So a target of 0.68 needs a downlink that is full from 124 ms at p99. Call that time the **lag**: the arrival of the k-th chunk less k chunk times.
In the simulator the lag is settled by the 12th chunk, so only the first 150 ms of a round matter.

Forty hubs give each member one chunk every 21 ms. A member's uplink can start with its first relayed chunk, at about 103 ms: 44 to the hub, 11 in its queue, 36 to the member, 6 on the downlink and 6 for reading and verifying.
Until those uplinks' chunks arrive, downlinks get only the hubs' 27%. The bound of 0.64 in the findings ignores that.

[`tree-plan-model.go`](tree-plan-model.go) computes the lag of the custody chunks alone, in a second (`go run FILE -seed 3 FLAGS`, 6,000 members, 40 hubs):

| Change, each on top of the previous | Lag in ms, p50 | p99 |
|---|---|---|
| None | 129 | 153 |
| Hubs get equal shares of each wave | 126 | 150 |
| A member relays every sixth chunk in release order | 119 | 140 |
| Relays serve the earliest slot first | 119 | 135 |
| A leaf takes the nearest of 8 relays | 109 | 123 |
| The nearest of all | 104 | 120 |

Receipts, headers and read coalescing add about 8 ms to the last row. So this design ends near 0.68 only if everything is ideal.
The earlier prototypes of evenly spread and of nearest relays had gained nothing at 1,000 members. My explanation, which I did not test, is that the release order changed with each header, and that a tree there has only 10 relays.

Options that the model rejected:

| Option | Lag in ms, p50; p99 |
|---|---|
| A member relays the first chunk of its nearest hub ("first chunks from a near hub"), without near leaves | 113; 135, against 118; 140 |
| The same with near leaves. The relays then cluster at the hub, far from most leaves. | 106; 126, against 104; 124 |
| It relays the chunk with the shortest path from the publisher, which overloads the hubs there | 124; 151, against 118; 140 |
| 6 or 10 relayed chunks instead of 8 | 119; 142 and 123; 143, against 119; 140 |

### Tiers

| Hubs at 6,000 members | Plan | Lag in ms, p50; p99 |
|---|---|---|
| 0 | Fanout 4; 8; 16 among relays | 214; 236, **199; 220**, 206; 233 |
| 1 | It feeds all trees with 2 relays each; a fifth of them with 8 | 259; 283, **198; 218** |
| 4 | All trees with 8; three quarters with 8 | 204; 223, **191; 211** |
| 10 | One tier with fanout 15; two tiers, the first with 8 or 16 relays | 173; 203, **170; 189**, 175; 194 |
| 20 | One tier with fanout 9; two tiers | **140; 154**, 154; 175 |

A hub that serves few relays costs a hop and gains little, which is why a few hubs were worse than none. So a hub feeds only as many trees as it can serve with 6 relays, and one tier is kept down to a relay share of 1/12.

## Finding near relays

Coordinates in records would change every record after a start, and could be false. A list from the nearest hub needs hubs. Instead a leaf asks its 12 nearest peers for their 16 nearest that share a column with it, and dials those that relay its trees.
It changes its parent only for a round trip that it has measured, and only after the new one has accepted. That converges within 4 s of a cold start.

| Search, 3,000 members | Mean round trip to parents | Peers after the start | p50 |
|---|---|---|---|
| None (computed) | 72 ms | 113 | |
| A relay must be 20% nearer | 49 ms | 141 | 0.680 |
| 10% nearer, with optimistic estimates (kept) | 42 ms | 175 | 0.676 |
| The same, and relays admit 40% over the mean instead of 20% | 39 ms | 164 | 0.678, with later custody |

The surplus connections close within 32 s. At 24,000 members the search reached 209 peers, and 347 at most, so it now dials at most 32 members in half an hour.
Sample sources are mostly parents and children, so they are near too. The cost is that a regional outage takes more of a member's sources at once; that was not measured.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Fixed release order, even relays and hubs, earliest slot first (measured together) | `reference`, 1,000, p50; p99 | 0.697; 0.726 | 0.691; 0.713 |
| Near relays | The same, round 2 | 0.690; 0.710 | 0.684; 0.706 |
| Both | `reference`, 6,000, round 1 | 0.702; 0.743 | 0.684; 0.710 |
| Tiers, and headers from the earliest parents | 6,000 without hubs, p99 | 0.964 | 0.868 |
| The last slots start 25 ms earlier | `reference`, 3,000, p99 | 0.703 | 0.698 |
| A custodian declines a slot that it cannot keep | The same | 0.698 | 0.695 |
| A retried reservation allows for its round trip | Round trips to 300 ms, p99 | 1.06 at 2,000 | 0.92 at 1,000 |
| Members' uplinks end custody after 80% of their work | `asymmetric`, 1,000, p99 of two rounds | 1.62, 1.59 | 1.57, 1.50 |

On long paths, the tail was a sample that two far custodians had declined, each after 290 ms.

**What did not help:**

- Taking the last three samples from any hub: 0.705 to 0.737 at 3,000 members, presumably because a hub gets the other hubs' trees last.
- Omitting a hub's announcements to its 870 children: no change.
- One hub as a header source instead of two: 1 to 2 ms at the median, not worth the second path.
- Later slots on long paths: fewer duplicates, and the same p99.
- Planning members for 95% of their share in `asymmetric`: 8 ms in one round, and none in the other.
- A first tier that is 20% smaller or 30% larger in `fast-links`: 7 to 20 ms worse.

**A wrong guess.** The first run with 24,000 members had a p50 of 0.784 and a p99 of 1.40. I suspected the planner. But changes of link rates were batched for 48 s at that size, so nodes still took the
publisher and the hubs for 25 Mbit/s. Copies between hubs had slots over 4.5 s, and members awaited a slow publisher for 3 s before they hedged. A full-custody node's rates are now announced at once.

## The cost of planning

A column's six trees are laid out in one pass over its custodians, which keeps only the tiers' bounds and the lowest 64 ranks. A new directory keeps the layouts of all columns whose custodians have kept their roles.
A member plans about 16,000 records in a step. With 50,000 members, the longest such step took 12 ms, with the assignment of 40 hubs (`BenchmarkPlanStep`, on the overloaded host).

## Results

These are the first round after a cold start, from `scenarios/scale/`, with the checker on and no violation. The seeds were not used for tuning. Rows with seed 5 are of c139c6f1, and those with seed 11 of the same plan a few commits earlier.

| Members; hubs | Seed | p50 | p99 | Last chunk, p99 | Target |
|---|---|---|---|---|---|
| 6,000; 40 | 5 | 0.687 | **0.709** | 0.702 | 0.68 |
| 6,000; 10 | 5 | 0.794 | 0.855 | 0.848 | |
| 6,000; 4 | 5 | 0.816 | 0.871 | 0.864 | 0.88 |
| 6,000; 1 | 5 | 0.811 | 0.875 | 0.868 | |
| 6,000; none | 5 | 0.810 | 0.870 | 0.863 | 0.88 |
| 6,000; 40, round trips to 300 ms | 5 | 0.864 | 0.966 | 0.959 | 1.0 |
| 24,000; 160 | 11 | 0.687 | 0.708 | 0.701 | 0.74 |
| 24,000; 40 | 11 | 0.788 | 0.849 | 0.842 | 0.88 |
| `fast-links`, 1,000, three rounds | 5 | 0.419 | **0.445** | 0.360 | 0.40 |
| `asymmetric`, 1,000, three rounds | 5 | 1.42 to 1.48 | **1.51 to 1.56** | 1.53 | 1.5 |

One and four hubs gain nothing, and were 1 to 6 ms slower than none with both seeds 1 and 5. The single hub had 2,184 connections, because its children come on top of the members that keep it as a source.

`reference` is 29 ms short. Its lag was 123 ms at the median and 142 at p99, against the 124 that the target allows; receipts and the last sample add 9.
`fast-links` waits for the seal, which follows the median member's custody by 130 ms. That custody ends at 0.279: the publisher needs 110 ms, and a far hub sends its share from 65 to 175 ms. Giving far hubs fewer trees would need their round trips in the plan.

| Faults, 1,000 members, p99 of each round | Before | c139c6f1 |
|---|---|---|
| `mass-failure`: that round; the next | 0.891; 0.712 | 0.872; 0.696 |
| `thin-columns`: that round; the next | 1.53; 1.064 | 1.46; 1.075 |
| `hostile` | 1.16, 1.15, 1.14 | 1.09, 1.13, 1.12 |
| `home-links` | 2.26, 1.82, 1.76, 1.95 | 2.12, 1.82, 1.66, 2.05 |

The share of `home-links` within its target fell from 92.0% to 90.3%, and its medians rose by 3 to 35 ms. Disabling near relays, declined slots or the earlier last slots gave about 91.0% each, so no single cause was found.
When 36 of 40 hubs die during a release to 3,000 members, p99 is 1.87 in that round and 1.07 in the next, because the plan still counts the dead hubs.

**Not run:** 50,000 members, and the loss of hubs at 24,000. One round of 24,000 takes 50 core-minutes and 37 GB, most of it before the release.

## Three new seeds

At b2768dbf, `reference` with 6,000 members, scale 1, default flags and three rounds had a p99 of 0.707, 0.696 and 0.710 s on seeds 21 to 23, with no violation. The publisher uploaded 16.1, 15.9 and 15.9 MB a round, and acknowledged after 1.01, 0.93 and 1.02 s. [On real machines](../runs/field-run-of-the-planner.md) the gain did not appear.
