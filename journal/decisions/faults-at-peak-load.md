# Failovers and restarts at peak load

[The runs](../runs/faults-at-peak-load.md) show where the time went, and the results. This supersedes the rule under "Room to catch up" in [peak-load](peak-load.md).

Figures are the worst round's p99 in seconds, from `colonnade-lab simulate` with seed 601 and one run each. Each row adds to the last kept one. Other work landed in between, and equal builds differ by about 0.1 s between seeds.

## The failover

I expected a half-sent round, trees with the dead node in them, or a burst of the new leader. It was none of them: [the standby had never measured its link](../bugs/bug-p745-standby-seeds-at-the-initial-rate.md).

| Option | |
|---|---|
| Size the rounds by the leader's own estimate | Rejected by counting: 25 Mbit/s carry 9 rows a second, and the standby would still lag before the failover. |
| Give a standby the hubs' typical rates | Rejected by reasoning: it would help only the senders to it, and a network may have no hubs. |
| **Assume the rate that the configured rounds need** | Chosen. No operator can run 8 MB/s from 25 Mbit/s, so that guess was certainly wrong. |

| `8mb-failover` | 340 members | 1,000 members | Mean rows |
|---|---|---|---|
| Before | 10.28 | 13.66 | 44 |
| The raised initial rate | 4.38, and later rounds up to 1.64 | | 63.2 |
| Such a leader does not pause its seeds for a probe | 4.08, and 1.11 | 4.81 | 63.2 |
| The old term's receipts take the new term's paths, and the standby dials before its first measurement | | 3.70 | |
| **Instead of the latter, it dials without a window after 7 s** | | 3.27 | |

**A result that was not kept.** Without any window, the standby connected within its first second and won the network's first term, because the publisher had been idle. The scenario then had no failover, and showed 1.10.
Another such run took 9.5 s, since one retransmitted probe took the new leader to 44 Mbit/s. It takes 0.88 with that fixed. I blamed an evenly spaced burst and then an overflow before I found that branch of `addProbe`. The first guard stayed, as another run had dipped to 287 Mbit/s.

**Why 2.0 s is out of reach.** The only slow round is the dead publisher's last. Members have its data after 0.88 s, but it is final only once a quorum stores a round of the next term.

| Step | Ends at |
|---|---|
| The publisher dies | 0.30 |
| The voters' lease of 1.25 s ends, and the standby polls | 1.45 |
| The poll and the claim | 1.69 |
| The term's first checkpoint is committed and distributed | 2.08 |
| The first round waits for submitters and encoders | 2.58 |
| The voters store it, and both rounds are sealed | 3.16 |
| The seal reaches the members | 3.27 |

An empty first round would end at about 2.5, by estimate. It was not built: it still misses the target, and at the default interval it gains 1.5 of 18 s while it either delays the submitters by an interval or adds a round off the schedule. Less needs a shorter lease, which overloaded networks cannot afford.

## Restarts

A restarted member's first chunk arrives after 0.25 s, and its downlink needs 0.73 s. The next round's custody starts at 1.1 s, and is pushed at the full rate. Whatever is left by then overflows the router's queue.

| 340 members | `8mb-restarts` | The restarts of `2mb-faults` |
|---|---|---|
| Before. At a short interval every link counted as slow, so samples waited for backfill. | 2.33 | 2.22 with 1,000 members |
| Not kept: nothing is deferred. Samples then met the late custody, and duplicates doubled the backlog. | 4.38 | |
| Samples take the slots after the awaited chunks, and backfill waits for them | 2.07 | 1.04 |
| [New parents are asked](../bugs/bug-p746-late-subscription-gets-no-chunks.md) | 1.89 | 0.98 |
| Reservations 5 hops ahead instead of 3; the seal's sender supplies the receipts; no temporary custody after a start. Not measured apart. | 1.60 | |
| A short pause does not release the samples | 1.53; 1.59 with seed 602 | |
| Not kept: all those samples at hubs. I suspect that one loss then stalls many chunks of a connection. | 1.92; 1.90 | |
| Not kept: senders serve a late round's samples with the next round's leaves | 1.48; 1.59, and the next round up to 0.07 later | |
| Not kept: the slots start one hop later | 1.61; 1.57 | |
| **A fixed lead of 250 ms, since a starting member's hop estimate is 10 ms** | 1.55; 1.45 | |

Asking the next round's parents to postpone their leaves' chunks would avoid the remaining overflow. It was not tried, because those leaves serve other members' samples.

## Rows during a catch-up

Four missed rounds are 256 rows, which the member's link must carry beside the new ones. So the only choice is how much of that the whole network gives up.

| Rule | Rows lost | The last missed round is accepted after |
|---|---|---|
| Half of the usual link, until 4 s after the last missed round | 423 | 15.1 s |
| Until two are left, which the spare fifth carries within 12 s, and for 1.5 intervals more | 203 | 13.4 s |
| **Two thirds of the link** | 163 | 16.5 s |

The second row first ignored members without a spare fifth. On 23 Mbit/s they then took 1.7 s for every later round. A member whose rounds overlap now reports until it lacks nothing, and is back at 1.0 s after four rounds.
With 160 members, the round in which such members returned took 16.2 s against 12.3 before, since it is left to backfill. On 17 Mbit/s, which cannot carry these rounds, members fall behind by 25 s as before: a tenth of them does not shrink the rounds.
