# A round on busy and slow home links

Figures are from `colonnade-lab simulate`, so host load does not affect them. Rates are not configured. Each is one run with seed 1 and the scenario's own members, scale and scheme, unless a line says otherwise.
The transport and the link estimates changed in the same period. Only figures in one table row, or in adjacent rows that a line says share a build, isolate a change.

## Behind a TCP upload

In `links/household-upload`, 6 of 48 members have an uplink queue that TCP keeps 0.5 to 0.7 s deep. Samples are secret until the header arrives, so one message must cross that queue.
The least wait is therefore about 1.15 s: 0.06 for the header, 0.7 in the queue, one round trip, and 0.28 for the samples. Each further attempt adds 0.8 s.

A log of one member's control messages showed three to five attempts. Its peers' round trips rise by an eighth with each ping, so they stood at 0.13 to 0.64 s, and healthy sources became suspect before their replies could arrive.
Hubs had spent their budgets by then, and declined. The member's own header pushes and relayed chunks overflowed the queue.

| Each step on top of the one before | p99 of all | Median of the 6 | Their waits above 2 s |
|---|---|---|---|
| Before | 3.77 | 2.96 | Most |
| A ping before each round finds the queue. The member then reserves all samples at hubs as last attempts, declines reservations, and relays the header later. | 2.20 | 1.18 | |
| It also gives up its leaves, and hedges at hubs | 2.43 | | |
| 4 copies of a last attempt follow it, 40 ms apart; seeds 1 to 3 | 1.27, 2.11, 1.64 | 1.14 to 1.18 | |
| The copies ignore the shared window, and include earlier messages in flight; seeds 1 to 5 | 1.22 to 1.27 | | 8 rounds of 60 have one |
| **The gaps between copies double, and so span a round trip;** seeds 1 to 5 | 1.22 to 1.43 | | 1 round of 60 has one, of 2.29 s |

In the build of the third row, relaying the header at once gave 2.52, with a wait above 2 s in 10 rounds of 12 instead of 5. Accepting reservations gave 2.32, which is noise. The third row itself showed no gain in the p99,
which lost packets decided. It was kept because 4 of the 72 waits in the row before had ended with a repaired custody chunk, in the two that I traced from a parent behind such a queue.

I first took the losses for independent. But CUBIC overflows the queue for a whole round trip, and five packets within 0.17 s were lost together.
Repeating the reservation in the protocol cannot work, because control messages are delivered in order.

At 54a6d13, seeds 1 to 5 give 1.20 to 1.41 s, and 4 rounds of 60 have a wait above 2 s, of up to 3.3 s.
One run on real processes, with `sha256` on a host that was 68% to 99% busy, gave the 6 members a median of 1.16 s. But 7 of its 12 rounds had a wait above 2 s, the longest 7.0 s in the first round. Those were not traced.

A threshold of 110 ms instead of 250 would also cover cable and VDSL queues. It took `home-links` from 91.6% to 93.6%, and with seed 2 from 92.3% to 92.5%.
It was not kept: the gain is near the noise, and distant members or busy hosts would then all sample at the hubs.

## Slow downlinks

At load 0.7, 5.3 of a member's 8.5 duplicates were custody chunks that both hubs had sent. Only leaves and samples had slots. Each hub sent a relay's chunks at once, paced at the whole downlink,
so the router dropped 200 packets a round, and the relay hedged chunks that were being retransmitted. Slots also followed a chunk's position in the whole release order and the mean size, so they overlapped at random.

| Goodput; bytes per useful byte | Load 0.7 | 1 | 2 | 4 |
|---|---|---|---|---|
| Before | 0.93; 1.20 | 0.64; 1.22 | 0.27; 1.36 | 0.11; 1.60 |
| Every parent derives the same consecutive slots, each of its chunk's size | 1.00; 1.07 | 0.75; 1.07 | 0.38; 1.08 | 0.11; 1.43 |
| Temporary custodians get no reservations or hedges while hubs respond | | | | 0.11; 1.48 |
| **No hedge while a slow downlink delivers, and no pull from a suspect source before its slot** | | | | 0.16; 1.16 |
| At ef7182c, seeds 1 and 2 | 1.00; 1.07 | 0.72, 0.71; 1.07 | 0.38; 1.07 | 0.16; 1.13, 1.14 |

One run each on real processes at 3eda20d gave 1.00 and 1.07 at load 0.7, and 0.16 and 1.14 at load 4.

The third row changed only the p99, from 17.3 to 12.8 s in one build. Slots 15% longer than a chunk instead of 4% cost 0.02 at load 2 and gained nothing at load 4.
Exact slots for every downlink changed nothing with 300 members and 8 hubs (0.858 s against 0.854), and cost a sort for each child. So they apply where a chunk takes over 20 ms.

The price is that slots follow the record. In `links/all-links-fall`, the two rounds after the links return have a p99 of 1.56 s, against 1.11 and 0.90 at e742a7f, probably for that reason. Later rounds have 0.76 s against 0.85 to 0.91.

## Mixed home links

`home-links --members 300 --scale 1 --rounds 5`. The uplinks together need 0.44 s, so the target is 0.86 s for most members. Builds that differ elsewhere move the share by about 2 points.

Most late waits ended with a chunk from a hub, and hubs sent 29 chunks per member where their share is about 23. So I first moved load to the members. That was wrong: those chunks were hedges.
The first source was typically a member with 11 Mbit/s, in a column without fiber custodians, that had to accept every last attempt.

| Change | Within the target | Duplicates per member |
|---|---|---|
| None | 85.0%; 85.9% with seed 2 | 3.3 |
| Fewer samples at hubs for a leaf that a hub serves | 83.5% | 3.8 |
| The same, with member budgets of 1.3 shares and a smaller share for hubs | 75.5% | 4.4 |
| A larger share for hubs | 84.2% | 3.3 |
| No margin for the uplinks before a hedge | 85.2% | 5.3 |
| Custody chunks are hedged by their own lateness | 85.3% | 5.2 |
| **A: last attempts go to a hub** | 89.1% | 3.6 |
| A and **B: once the uplinks have had time for the round, the tail is hedged whatever the earlier lateness** | 92.7% | 4.9 |
| A, B and **C: fast members offer a quarter more** | 90.1%; 93.0% with seed 2 | 4.5 |
| A, B and C, with a smaller share for hubs | 94.5% | 3.8 |
| As built: A, C, and B at 1.3 times the uplinks' time | 92.9%, later 91.6%; 93.0%, later 92.3% with seed 2 | 3.6 to 3.8 |

C has no measurable effect on the share by itself. It saves 6 of a member's 95 control messages. The smaller share for hubs was one run, and would exceed the members' budgets where all uplinks are equal.
At 54a6d13, seeds 1 to 3 give 79.3%, 93.0% and 92.0%. Seed 1 has 33% and 83% in its first two rounds, which was not traced.
With 1,000 members the share is 90.6% at 3eda20d, against 88% before. In `asymmetric` with 300 members, the p99 went from 2.01 to 1.85 s, and the duplicates from 5.0 to 7.1.

| The member's own link during the round, seeds 1 and 2 | Waits | Late |
|---|---|---|
| Idle, or bursts on the uplink | 2,263 | 37 |
| Bursts on the downlink | 476 | 38 |
| Burst loss | 45 | 9 |
| A TCP upload | 54 | 29 |
| A TCP download | 162 | 129 |

**The target of 99% is missed.** TCP downloads alone make 4.3% of the waits late. Such a flow keeps a queue of 150 ms nearly full, and yields only a round trip after a loss.
So a round's first packets overflow it, and each repair takes 0.22 s, where the target leaves 0.12 s beyond the median. Redundant packets could avoid the repairs, at the household's cost, and were not tried.

The household's ping rises by 2 to 3 ms at p95 over all members, but by 106 to 112 ms on ADSL. Excluding those members as header sources changed nothing.

## Custody after all links fall

Some sweep seeds from 1,000,000 on cut every member's link to a quarter, which is 750 kbit/s at scale 8, one second before a release. Members then missed the deadline for one to three custody columns.
A list of each missing chunk's messages showed chunks that five peers had announced, and that were never requested. A full downlink forbade hedges while the first source was open, and the samples kept it full.
At 12 s the round passed to backfill, which first yields to the next round.

A custody chunk is now due a quarter of the interval after its expected time, or half on a full downlink. It is then pulled in any case, preferably from the publisher, until half an interval after the round's deadline.

At load 4, that made one seed in three fall behind for three rounds, with waits of up to 23 s against 12. So the delay is also at least the round's download time.

| Eight failing seeds at 002acf1 | Seeds that fail | Violations | Rounds stored later than 8 s, of 2,222 |
|---|---|---|---|
| The rule is off | 5 | 9 | 267 |
| It is on | 6 | 10 | 222 |

So the rule removes that cause, as in seed 1,301,154 (48 late rounds against 3), but **the class still fails**. Samples now also wait until backfill has the earlier custody, and not only the earlier samples. Of ten seeds that failed before that, eight still do.

| Remaining cause | Seeds |
|---|---|
| A restarted member accepts 40 to 60 connections in 6 s, whose handshakes take a third to a half of its downlink | 1,401,279, 1,401,189 |
| The next round's custody is pulled before backfill may fetch the earlier round's | 1,401,870 |
| Backfill downloads whole columns of which most chunks are in memory | 1,400,673 |
| Without hubs, and with 28 columns withheld, the traced members each download about 90 columns or more | 1,300,245, 1,300,609 |

## Figures that duplicates do not explain

- **`reference`, 1.13 bytes per useful byte** with 300 members at scale 1. Duplicates are 0.005 of that, and the link probes of the first minute 0.047. With `warm_up = "180s"` it is 1.08.
  At scale 8 it is 1.25 with 0.2 duplicates in 96 chunks, because headers and control messages do not shrink.
- **`links/hot-column`, p99 1.8 s, and 2.2 s at 54a6d13.** The late members are the column's six custodians. Each refuses about 950 handshakes a round, and receives 1.8 MB where its link carries 4.7. Handshakes do not shrink with the scale: with `--scale 1 --rounds 4` the p99 is 0.78 s.
- **`fast-links`, p99 0.47 s** with 1,000 members at scale 1. The last sample has a p99 of 0.387 s. The median member has stored its custody at 0.312 s, and the seal follows 0.118 s later, after four network hops and one batch delay of 10 ms.
  No column is complete early, by design of the release order, so 0.40 s needs a shorter path for attestations and seals. None was built.
