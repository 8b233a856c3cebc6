# Repair after a hub, a parent or a region fails

This supersedes "What remains" in [stragglers](stragglers.md), and the fault rows of [tree-plan](tree-plan.md).

Figures are p99 in seconds from `colonnade-lab simulate`, scale 1, `kzg` costs, default rates, seed 1, one run each.
That seed was also used for tuning. The host was overloaded, which does not affect virtual time. The results at the end are of other seeds.

## First steps

| Problem, from the timelines | Change | Before | After |
|---|---|---|---|
| Leaves of one dead parent are near each other, and hedged at each other in cycles | Prefer relays and lower ranks; hedge a suspect parent at once. Measured with an exclusion instead of the final penalty | `mass-failure`: 1.02 (300 members), 0.88 (1,000) | 0.84, 0.89 |
| A dead hub's chunks left the publisher again only on request | The publisher pings hubs while it seeds, and seeds again. Measured together with the row above | One of 7 hubs killed at 0 and 70 ms: 0.84, 0.86 (300); 0.85, 0.86 (1,000) | 0.82, 0.82; 0.82, 0.87 |
| The same | The same | `thin-columns`, 1,000: 1.54, then 1.06 and 1.09 | 1.47, then 1.02 and 1.06 |
| Late custody overflows the router's queue, and the dropped samples were hedged at about 0.85 | Hedge once the downlink has drained | 600 members: hub killed 0.85, 0.85; mass failure 0.92 | 0.84, 0.84; 0.87 |
| A hub that dies after accepting reservations is never suspected | Ping the source of a straggler | The row above | 0.82, 0.84; 0.88 |
| Without a hub, stripes were requested only after backfill had failed | Confirmation requests each stripe, and its rebuilder gathers at urgent priority | `rebuild`, round 5, 300 members: 10.0 | 5.17, in a two-round variant whose baseline was not run |

What failed:

- Excluding higher ranks left a leaf of a late hub without any substitute (healthy maximum 0.81 to 1.02). It is a penalty now.
- The publisher's announcement counted as a source, so most requesters never asked (7.2 to 8.2).
- One refusal discarded all six stripes of a request, with no retry. Stripes are now requested separately.

## Two seeds

Both were traced message by message, and neither depends on the changes above, which only moved the timing.

- **8800005.** A wiped member learned from a peer, 1.5 s into a round, that it had promised 24 columns instead of 8. Confirmation kept the 8, and backfill leaves a live round alone, so the other 16 were requested after 14 s. A live round now takes recovered columns on.
- **973481.** A member joined 1 s before a release, in which both of its bootstrap peers died. It had the directory only after 9.9 s, and then dialed 60 members. Each handshake was charged to the pacer of its backfill, which sent nothing from 10.1 s until the next round paused it. Due custody is now exempt, since it leaves a quarter of the link free.
  Not changed: that member sent its `RegistryRequest` to the two dead peers until 9.6 s, although a third had answered since 5.0 s.

## Regional failures were not the cause

Real members had waited 2 to 3.5 s after whole machines died, and I expected that trees of near members were the reason. Events can now select the nodes `near` a position (`scenarios/regions/`).
With 1,000 members at scale 8, where a healthy round took 0.84, the undisturbed members had 0.89 to 0.96 when a region's tenth died, 1.02 to 1.09 when its links fell to a fifth, and 1.02 when a quarter was cut off.
A random quarter gave 1.04, so nearness costs nothing measurable. Real members on hosts with spare CPU then had 1.09 and 1.51, so crowded hosts had caused the rest.

## Outage reports

A failure between rounds was noticed only in the next round, because kept-alive peers are pinged after 10 s of silence. And a member knows only its own few hubs, so no two plans could drop the same ones.

| Option | |
|---|---|
| Every member pings its peers before each release | Rejected by counting: about 440 packets, beside the 580 of a healthy round at scale 8. |
| The failed hubs in the publisher's record | Rejected by reasoning: a stored format changes, and the directory takes seconds. |
| **The publisher polls the hubs and 32 members, and floods a signed report** | Chosen. A healthy round costs only its pings, about 700 with 40 hubs. A report affects time only, and expires. |

| 1,000 members | Before | With reports |
|---|---|---|
| A random quarter and 2 of 7 hubs are cut off 3 s before a release, scale 8 | 1.04 | 0.92 |
| 6 of 7 hubs and the custodians of four columns die 0.5 s before it, scale 8: that round; the next | 1.63; 1.10 | 1.47; 0.95 |
| `thin-columns`, the next round | 1.07 | 0.89 to 0.93 |

Tests found four mistakes in the first version:

- A publisher that was cut off polled only the peers that still answered, took them for a majority, and reported every hub.
- Each poll found further members of one outage, so all nodes checked their peers three times.
- A pending timeout of 1.4 s for a keep-alive ping hid the check's 130 ms. A much shorter timeout now replaces a long one.
- A slow hub that was still receiving the last round missed a poll, and its exclusion erased the members' backoff. Early polls now have longer margins.

## Within a round

I printed the requests for the last chunk of the slowest 3% of the members. In `mass-failure` there were two patterns. A second request went to a second dead peer, because a peer without pending chunks looked the least loaded.
Or repaired custody arrived in the slots of the samples, the router's queue overflowed, and a dropped chunk took 300 to 400 ms.

| `mass-failure`, 1,000 members | p99 | Queue drops |
|---|---|---|
| Before | 0.891 | 664 |
| Prefer peers that were heard, and ping the others | 0.886 | 1,091 |
| The same, and a dead source's sample moves to the end of the schedule | 0.881 | 466 |
| Any sample moves to the end for each repaired custody chunk, without the preference | 0.814 | 40 |
| **All** | **0.777** | 0 |

| Further change | Case | Before | After |
|---|---|---|---|
| Samplers of a failed column dial and watch at once, and the publisher seeds relays before leaves | `thin-columns`, p99; maximum | 1.46; 2.05 | 1.46; 1.65 |
| A temporary custodian serves that column first. Measured with the two rejected orders below | The same, p99 | 1.49 to 1.51 | 1.34 |
| A tree's root asks a hub as soon as the publisher is late | `rebuild`, one hub | 2.56 | 1.49 |
| Stripes are requested after 1.5 usual durations instead of 2 | `rebuild`, no hub, seed 978901 | 5.04 | 4.52 |
| Backfill defers samples only after a missed round or a fetched chunk | `2mb-faults`, 100 members, the rounds after the withheld one | 1.92 | 0.58 |
| Where uplinks are the limit, a hub takes a reserved chunk from the publisher | `asymmetric`, two rounds | 1.548, 1.500 | 1.547, 1.479 |

The last row raises the publisher's upload in that scenario from 16 to about 28 MB a round.
The round with one hub had been 1.90 at a6211bf. Since the tree plan, one hub feeds only a sixth of the trees, and the other roots waited for the publisher until the whole round was overdue.

What did not help:

| Attempt | Result |
|---|---|
| The publisher seeds members before the last hub; serves temporary custodians first; pings all members | `thin-columns`: medians within 8 ms, p99 1.42 to 1.51 |
| A silent hub is suspect 100 ms sooner | `thin-columns` 1.342 to 1.324, for more false hedges at any busy hub |
| Ping all sources once three chunks are late, with shorter extensions of the timeout | A tenth dies 0.2 s into a round, scale 8: 0.947 to 0.918. A paused hub: no gain. A tenth of the members also pinged in a healthy round. |
| Stop deferring samples after a streak of refusals | It left the p99 at 1.87: a deferred round pauses the backfill that would be refused. |
| Plan slow members for 95% of their share | 10 ms in `asymmetric`, and most hedges went to members, which an existing test forbids |
| Members end custody after 72% of their work instead of 80% | `asymmetric`: the median gains 20 to 50 ms, and the p99 loses 8 to 18 |
| The publisher sends the second half to far hubs first | `fast-links` 0.423 to 0.423 and 0.429. A far hub's uplink is its limit, not its input. |

## Results

Each cell has three seeds from 978901 to 978905, with 1,000 members, scale 1 and default flags, and no run had a violation. The builds are from just before 9faf3858 up to 0e8e8952, and differ only in what concerns `asymmetric` and `rebuild`; those rows are of the last.

| Row | p99 | Target |
|---|---|---|
| `reference`, three rounds. The target is for 6,000 members. | **0.708, 0.692, 0.690** | 0.68 |
| The publisher's upload there, in MB | 15.7, 15.6, 15.6 | 16 |
| Release to acknowledgement, the slowest of those rounds | **0.838, 0.820, 0.815** | 0.78 |
| `fast-links`, three rounds | **0.451, 0.435, 0.434** | 0.40 |
| `asymmetric`, three rounds | 1.480, 1.483, 1.482; the first rounds alone 1.49 to 1.51 | 1.5 |
| `mass-failure` | 0.778, 0.773, 0.765 | 0.82 |
| `thin-columns`, that round | **1.39, 1.29, 1.30** | 1.25 |
| The worse of the next two | 0.862, 0.849, 0.851 | 0.88 |
| `rebuild`, one hub | 1.46, 1.48, 1.47 | 1.6 |
| `rebuild`, none | 4.56, 4.73, 4.64 | 5 |

One run each with new seeds: when 36 of 40 hubs die 70 ms into a release to 3,000 members, that round takes 1.63 and the next 0.85, against 1.87 and 1.07 before.
A quarter that is cut off in one corner leaves the others at 0.79 at scale 8, as in a healthy round.

With 200 members and one seed, the worst rounds of `hostile` and `home-publisher` took 1.21 and 3.69, against 1.25 and 4.21 at 27a3015f. Two of five `hostile` rounds were slower (1.04 against 1.01, and 1.00 against 0.77). In `home-links` most p99s fell, but the medians of the first four rounds rose by 35 to 90 ms. Other work landed in between, and I did not find the cause.

## The limits of the rows that are missed

- **`reference`.** The chunks take 549 ms and the end 7, so the downlink must be full from 124 ms. At p99 the header arrives at 88 ms and the first chunk at 140. The slowest members' links are then busy until their last chunk. Only shorter first paths would help, and [tree-plan](tree-plan.md) has those attempts.
- **`fast-links`.** The publisher needs 107 ms for one copy, and the last chunk three more hops, so the median custody ends at 274 ms. The receipts then take about 50 ms to the publisher, up to 88 back, and 15 to verify and store: about 0.42.
  The remaining 25 ms would need fewer trees at far hubs. An outage report could carry their round trips. I estimate 15 to 20 ms for that, and did not build it.
- **`thin-columns`.** The header takes 120 ms without hubs, and a silent hub is suspect at about 330. Members' uplinks then need 0.55 s for the round, 0.09 for 15 duplicates, and about three hops of pulls: the median is 1.2, and the seal's p99 already 1.25.
  A new plan within the round would need dials, which take as long as the pulls. The rest is the thin columns' samplers, who must first dial temporary custodians.

## What remains

- With one surviving hub, real members at scale 8 waited 1.14 to 1.33 s in later rounds, against 0.91 to 0.95 simulated. The publisher accepted at 0.76 to 0.91, and the median member 0.15 to 0.37 s later.
  My guess is the burst of receipt sets to the roots of the trees, which bypasses the publisher's scheduler. It is not verified.
- Hubs that answer pings but withhold chunks are not reported. If they are the majority, members blame none, and each round takes seconds. The publisher could count the requests for a hub's chunks, but one member could then get honest hubs excluded.
- A hub that fails and returns repeatedly changes the plan each time, without a backoff.
- Slow-link seed 8978020, one of 30, missed a storage deadline by a member with an uplink of 312 kbit/s and a competing TCP flow. I did not trace it to its cause.
