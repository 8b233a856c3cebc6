# Connections and the cold start

## Problem

With 6,000 real members at scale 8, a member held 380 connections, a hub 4,152 and the publisher over 750. A cold start cost each member 8 MB and 6 core-seconds.
With configured rates, a simulated member needed only 114 connections. So the surplus came from planning with the guess of 25 Mbit/s, which is 8 times too high at that scale:
leaves were rejected and dialed again, and samples then kept every connection open.

Unless stated otherwise, figures are from single simulations of `reference` (scale 8, 6 rows, `kzg`, rates not configured).
Cold starts used a modified simulator with empty directories, the real directory exchange, and 187 members per bootstrap node.

## Typical rates, and sources that are kept alive

A first record cannot wait for the measurement, because probes need peers, and peers are found through records. That option was not built.
A record can instead stand for the median of a sample of members. Most members never replace it, and their roles are the same before and after they measure.
Hubs' and members' weights are powers of two, with a wider class around the usual rate. Samples go to parents, children and the few further custodians that coverage needs.

| 600 members | Peers (median, most) | Publisher's peers | p99 of round 1; later | Bytes per useful byte |
|---|---|---|---|---|
| Before | 264, 297 | 600 | 1.03; 0.85 | 1.30 |
| After | 107, 120 | 287 | 0.82; 0.81 | 1.24 |

The second row includes the estimator of `link-overload.md`. The two changes here were measured separately only as prototypes: from 269 peers, ignoring guesses gave 134 at once, and restricting samples gave 138 after eight rounds.
With the same estimator on both sides, the round of the fault went from 1.03 to 1.01 s in `mass-failure`, and from 1.58 to 1.61 s in `thin-columns`. The first round of `mixed-uplinks` went from 40 to 10 s.
Fewer spare connections cost more handshakes after a fault: 6.8 instead of 4.2 a round in `mass-failure`. In `simultaneous-restarts`, the rounds in which members die were up to 0.06 s slower.

With 2,400 members there are 113 peers (at most 132), 1,016 at a hub and 308 at the publisher. With 1,500 real members there were 121 (216), 1,000 and 340, and a start cost 1.1 MB and 1.1 core-seconds.

## Bootstrap nodes

| Change | Members | Result |
|---|---|---|
| Typical rates alone, 94 members per bootstrap node | 3,000 | 73% of the records after 18 s; 45,000 drops at one member |
| One dial at a time, spread over 9 s | 2,000 | Worse: 88% after 33 s; 69,000 drops |
| No probes or bulk pulls at bootstrap nodes, comparisons before listed changes, slower and shorter lists (measured together) | 1,500 | All records after 15 s, trees after 18 s, 1.3 MB |
| The same | 4,000 | 95% after 27 s; 21,000 drops |
| First records without bucket digests, and lists only to neighbors and to peers that poll | 4,000 | All records after 27 s, 99% of the parents, 2.15 MB, 1.13 records per member; 1,800 drops |

The slope is 0.3 MB per 1,000 members, which gives about 2.8 MB at 6,000. That size was not simulated.

Two guesses about the stall at 4,000 were wrong. Dialing a second bootstrap node after a late answer raised the start on 200 kbit/s links from 20 to over 30 s, and was removed.
The bootstrap node's own polls were not the cause either. Counting the bytes sent *to* it found the cause: a joiner that had polled it once announced every change to it for 24 s.

`go.mod` has no batch verifier for Ed25519, so records are still verified one by one.

## The publisher's peers after the loss of hubs

When 36 of 40 hubs died among 1,500 members (configured rates), the publisher went from 292 to 422 peers, nine seconds later. At that size, two changes gained nothing: roots that dial further hubs, and hubs that always admit roots.
A dead hub had stopped counting as lost between the end of its connection and the first failed dial. The survivors then planned for 40 hubs again and rejected their children, whose roots went to the publisher.
A hub now stays lost until it reconnects. The publisher has at most 353 peers. The round of the fault went from 1.72 to 1.79 s and the next from 1.04 to 1.08 s, with other commits in between.

That was too small a test: with 6,000 members the survivors' budgets really are full, and the publisher had 785 peers. So both changes for roots were added after all.
With 3,000 members, they together take the most peers from 586 to 395, and the next round's p99 from 1.16 to 1.17 s. They were not measured apart at that size.
With 6,000, the publisher has at most 441 peers, and over the target of 400 for about ten seconds. The round after the fault takes 1.32 instead of 1.23 s. In that run the fault was in round 1 instead of 2.

## Periodic work

Parents no longer announce a round without rows, since pings already show that they are alive. One member of 96 had sent 27 such messages in that round.

Overlay maintenance runs twice an interval once it finds nothing to do, instead of 17 times. The auditor's reports visit every record, so their lifetime now grows with the directory.
The gain of each was not measured by itself.

Storing the peers for a restart was not built. The stored directory already gives the plan, and a member of a 128-member network at 25 Mbit/s has all its parents within 2 s.
At scale 8, the 48 handshakes alone need 1.5 s. A restart of a tenth of 600 members costs each of the others 31 handshakes.

Pings remain for peers that send nothing in a round, about 23 per member. The transport's acknowledgements could replace them, but the protocol does not see those.
