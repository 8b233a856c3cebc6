# Slow-link seeds, traced

A model replayed each failing seed, read all its violations, and logged the first late node's messages, packets and fetch queues.
**Every violation of a slow-link seed is a missed deadline, an unanswered read or, in [9911039](#the-second-500-seeds), a round that stays `pending`. None is a loss or a wrong answer**, and no run ended with missing columns.
All runs are simulated at scale 8, where a column has about 13 kB and control traffic has its full size. Any change reorders a run, so a seed that passes later proves nothing.

| Code | Seeds | Fail |
|---|---|---|
| b9d9c555 | 9860000 to 9860199 | 10 of 200 |
| b1ec476a, with [the retransmission budget](../decisions/retransmission-budget.md) | 9910000 to 9910499 | 13 of 500 |
| 9c812ea0 | 9911000 to 9911499 | [10 of 500](#the-second-500-seeds) |

a6211bf failed 2.5%, and builds between it and b9d9c555 failed 2 of 160, 2 of 160 and 6 of 200. I found no cause that is new since a6211bf, but did not replay these seeds there. **The 1,000 new seeds fail at 2.3%, which is not measurably better than that release.**

## Causes

Rates are in kbit/s. "Fits" says whether the link could have carried the bytes that were due.

| Cause | Seeds | Fits | State |
|---|---|---|---|
| Retransmissions sustain the congestion of an uplink of 187. | 9860030, 9860074 | Yes | [Fixed](../decisions/retransmission-budget.md) |
| A node without stored rates dials too much, and asks rebuilders for available columns. In 9910068 that delayed a registry by 13 s, during which the node stored no new round. | 9860071, 9910068 | Yes | [Reduced](../decisions/slow-handshakes.md) |
| One probe lowers a downlink estimate from 830 to 100. This seed also has an unreachable member, which was not traced. | 9860115 | Yes | [Fixed](../decisions/slow-handshakes.md#a-backlog-on-a-fallen-downlink) |
| On an uplink of 187, dials for a round that nobody can supply take the slots of the record check, so sampled rounds stay `pending`. | 9860073, 9910331 | Yes | [P35](../bugs/bug-p35-starved-record-check.md) |
| A restarted member with an uplink of 187 has three to five rounds to fetch, mostly with 16 or 24 columns. It reconnects for 20 s or more, its requests stall, and each new round pauses them. | 9860023, 9860032, 9910064, 9910314, 9910347, 9910434 | Yes, but the whole backlog needs half of the time or more | [P2](../bugs/bug-p2-slow-link-deadlines.md) |
| A member has a backlog on a downlink that has fallen to 450 to 750, of which half carries first copies. | 9860104, 9860112, 9910153, 9910320 | Yes in the first; the others also have floods or slow sources | P2, with [four failed attempts](../decisions/slow-handshakes.md#a-backlog-on-a-fallen-downlink) |
| After a partition with a publisher on each side, two terms' live rounds pause the backfill of a due round for 5 s. The wiped hub also estimates 2,000 to 12,000 for its downlink of 125,000. | 9860056 | Yes | P2 |
| Other traffic floods the downlink for most of the deadline. | 9910124, 9910405 | Barely: the node got 0 to 700 | P2 |
| All links have 750, there is no hub, and columns are withheld or have lost their custodians. Each late member then gathers 64 columns, between late rounds that pause it. These two seeds have 116 of the 135 violations in the 500. | 9910122, 9910257 | Its own columns do; a gathering needs 9 s of an idle link | [P5](../bugs/bug-p5-publisher-dies-without-hubs.md) |
| A read times out at an uplink of 187 that relays for peers behind NAT, which takes a quarter of it. | 9910480 | Yes | [P1](../bugs/bug-p1-reads-on-slow-links.md) |

## The second 500 seeds

These were classified from their violations, faults and one node's queues, in less depth than those above.

| Cause | Seeds | State |
|---|---|---|
| A member with an uplink of 187 to 310 has a backlog after a restart or partition. | 9911056, 9911163, 9911233, 9911307 | P2 |
| A restored or new member has a backlog on a link that has fallen to 750. | 9911066, 9911406 | P2 |
| A member's downlink has fallen to 750, has bursts of other traffic, and drops much of a live round. | 9911464 | P2 |
| A member with an uplink of 187 restarts while its count rises to 24, and a sampled round stays `pending`. | 9911469 | Probably P35 |
| A starved round without hubs is gathered on downlinks of 750, just after 40% of the members restart. | 9911084 | P5 |
| **42 members never accept a sealed round that they have sampled.** All disks are new on an existing chain, and 10 members are silent, so the record checks still wait. Within 10 s of the first round, 32 of 96 members leave for good and the publisher restarts, which then cannot be elected. The traced member's check still runs after 7 minutes. No link is the cause. b9d9c555 stalls likewise, with 41 violations. | 9911039 | [P262](../bugs/bug-p262-total-restore-on-slow-uplinks.md) |

## Three ordinary seeds at b9d9c555

| Seed | Cause |
|---|---|
| 983371 | No round is accepted. The publisher loses power 138 ms after its first release, and 34 of 96 members then leave for good. Only 58 voters answer afterwards, which is under the three fifths that an election needs. |
| 986566 | No round is released. Until the publisher is wiped, only 55 voters answer, because 30 members have not joined and others are silent. Then the new chain needs a launch, which the lab confirms only if every voter answers. |
| 986054 | A member rises to 32 columns just before four rounds become fetchable together, on 1,900 with other traffic. It needs 2.2 MB in 18 s, and is 0.6 s late. The next round had paused those requests for about 5 s. |

In the first two the network waits as documented, and the checker correctly calls the run insufficient. Its exemption covers only dead publishers and too few custodians, and I left it so.

## Ordinary seed 996329

It is the only failure of seeds 996000 to 996399 at b7a57d38, and fails at b9d9c555 too. The lab reports that member-56 advertises 8 columns after it had promised 12. **This is a false alarm of the lab, and is not fixed.**
The member rose to 12 at 44 s, was removed from the registry at 68 s and was wiped at 75 s. Its restart at 89 s registered it again, and it advertised 8 from 92 s until its rise completed at 95 s.
Removal ends a member's custody ([promises](../../docs/promises.md)), and its peers had dropped its record. The simulator keeps `promised` and `advertised` across `ActionUnregister`, so `checkAdvertisement` compares the new member with the removed one. Resetting them changes a fault test, which needs an independent review.

## The known delays

At 72776409 the expected-failure tests of P1, P2, P5, P35 and P48 still find their delays, so no row of the known issues was removed.
