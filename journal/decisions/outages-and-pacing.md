# What stopped a node after an outage

All cases were traced in simulated fault schedules, with 48 to 96 members at scale 8. Rates here are the scaled ones.

## The end of a partition looked like a full uplink

In seed 112219 at f8b250f, an honest round reached nobody for 33 s. Its publisher had been wiped, and was cut off before it had measured its uplink of 125 Mbit/s.
When the partition healed, the peers reported 14 s of losses at once, and answered an old probe's pings late. Each of the two cut the assumed rate to an eighth.
The publisher then shaped its link to 430 kbit/s, and its probes found the true rate only when the shaping ended after 40 s.

| Rule | Runs of 16 that had not measured an uplink beside a TCP upload after a minute |
|---|---|
| Before | 2 |
| Ignore a connection's losses that are reported 4 s late, and late pongs unless two peers were heard throughout | 5 |
| **Ignore both only after 4 s in which no peer at all answered** | 2, and all 16 estimates are unchanged |

The first rule also discarded the evidence of a real queue. With the second, `TestPartitionDoesNotMakeAnUnmeasuredUplinkCongested` fails if either half is disabled.
[P7](../bugs/bug-p7-low-uplink-estimate.md) covers a node that keeps some peers during the partition.

## Background requests blocked due custody

In seed 1,300,019 at 3eda20d, a member restarted beside a TCP download, and sent no request for 7 s while a round's custody was due.
Its downlink was unmeasured, so background requests and handshakes were paced at a 25th of the guess, which was 26 kbit/s. All priorities shared that pacer's clock.

Each priority now has its own clock, which counts the others' bytes at no less than its own rate.
Of 18 schedules with such a link that had failed in earlier sweeps, 6 failed just before this change and 4 with it, in one run each. Any change reorders a run, so that difference is within the noise.

## A deferred round never stalled

In seed 180354 at 9604c0d, a restarted member received a column before it had activated the round, and dropped it. Its source counted the chunks as sent, and ignored the later requests.
Backfill repairs a stalled round, but a round that yields to a backlog counted as progressing for 9 s. It no longer does while it lacks custody and no live chunk has arrived for 2.5 s.
With only that change, the same run stores the column 9.4 s after the release instead of 16.5 s. The early chunks are still dropped.

## What still fails beside a TCP download

Of 16 such schedules that failed at 9778228, 6 failed again at 9bed3f2, and four of those were traced. All four have an uplink of 1.5 Mbit/s before scaling, and a queue of 700 ms.
None had measured its downlink. Three had just started or returned, with a risen custody count and a backlog. They gained about one connection a second, and old rounds shared the link with the one that was due.
The fourth had no fault, but its replies took 0.7 s in the first round, and its link was nearly idle for half of the interval. None of this is fixed.
