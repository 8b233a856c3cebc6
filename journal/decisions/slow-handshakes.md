# A new node on a slow link

All figures are simulated at scale 8 without configured rates, and none is from real processes. The method and the columns are those of [the retransmission budget](retransmission-budget.md).

## The problem

A node without stored rates assumes 25 Mbit/s. Only `HasDialCapacity` limited its pending dials until the first measurement. `HasSpareDialCapacity`, which backfill, the record check and the certificate surveys use, did not.
So a joiner on 187 kbit/s had 30 dials pending, and offered 700 to 860 kbit/s of handshakes. Those then took 2 to 4 s, where the fetch engine allows 0.4 s.
It took the custodians for dead, and asked rebuilders: one member sent 189 `StripeRequest`s in 19 s for rounds whose custodians were up. The queueing delay that stretches these timeouts starts at 0, and rises only with replies.

## Changes

The twelve scenarios have 64 members, of which a fifth have 187 or 312 kbit/s and other traffic. Half of those join, and most others restart, in the 6 s before a release. A tenth or three tenths of the fast members have just died.

| Change | Excess | Stored after 9 s; 12 s |
|---|---|---|
| None | 466 | 33; 17 |
| A: the delay of recent dials stretches the stale-dial timeout and the wait before rebuilders are asked | 413 | 28; 16 |
| B: until the uplink is measured, 8 spare dials may be pending, or 4 if dials are slow | 382 | 28; 9 |
| A and B, and that delay also stretches a request's stall timeout | 314 | 19; 8 |
| The same with the shortest of the last 4 dials instead of the median of 7 | 329 | 21; 7 |
| **The same with one sample per peer**, and unrelated changes | 345 | 20; 12 |

The median was replaced on paper: dials that span the end of a partition are long on any link. A model's review found that one slow peer could supply all four samples. The last two rows show how much the count after 12 s varies.

`reference`, `asymmetric` and `home-links` with 500 members at scale 1 (4 rounds, one seed) have a p99 of 0.694, 1.476 and 2.047 s without this and the retransmission budget, and 0.694, 1.476 and 2.053 s with both.

| Not kept | Excess | Compare with |
|---|---|---|
| Always 8 pending dials | 368 | 314 |
| A constrained member asks no rebuilder for an interval | 311 | 314 |
| No paced download while the custody is provisional | 333 | 329 |
| Repairs go newest first, backfill resumes when a round defers its samples, and the record check gets more dial slots | 438, with longer waits for verdicts | 466 |

**What remains.** Such a node needs 2 to 3 s for its first connection and 5 to 10 s to notice its uplink, and only then does the shaper start.

## A backlog on a fallen downlink

This is the other common cause, and I did not fix it. In twelve scenarios all downlinks fall to 750 kbit/s, a quarter of the members hold 16 or 24 columns, and 30% return from a partition or restart shortly before a release.

A late member's link was full throughout. Of the 2,060 kB that it carried in the 22 s to the deadline, 1,030 were first copies of chunks, 210 duplicates, 250 handshakes and 280 control packets and acknowledgments.
The due custody had 660 kB, so the link could have carried it. The other first copies were the next round and samples.

| Attempt | Excess | Stored after 12 s | Without it |
|---|---|---|---|
| A window of pending dials on measured links too, and no dial while the downlink is full | 237 | 13 | 256; 13 |
| A member with a backlog moves the slots of the next round's custody by up to 4 s, with `Reserve` | 195 | 12 | 224; 11 |
| It also pulls nothing of that round meanwhile | 214 | 11 | 224; 11 |
| The same for up to 6 s, with a due request every 200 ms on a full downlink | 294 | 17 | 224; 11 |

The next round's chunks kept arriving during the postponement in the one trace that I took, and I did not find from which source. Backfill also downloads whole columns of which most chunks are in memory.

One cause was fixed. In seed 9860115, one uneven burst from four overloaded peers replaced a downlink estimate of 830 kbit/s by 100. Such a burst now counts only down to half of the rate that an overflow has shown. Only a unit test covers that.
