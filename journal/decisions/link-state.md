# Round trips, probe costs and the congestion detectors

This amends [link-measurement](link-measurement.md) and [link-overload](link-overload.md). All figures are simulated, without configured rates, with one run unless a line says otherwise. None is from real processes.

## Long paths

With round trips of up to 300 ms, round 1 had a p99 of 4.25 s (300 members, scale 1, `kzg`), and hubs measured a tenth of their links.
I guessed that a burst of 45 ms cannot be aligned over such paths, and designed a replacement. A log of each probe showed something else: a third of the peers were always about 100 ms late, on idle links.

QUIC repeats a first flight after 200 ms, and a repeated packet gives no sample. So a longer path kept the default of 100 ms, which then rose by an eighth with each ping. The datagram path kept it as its minimum forever.
The simulator shows this. For the real transport I only read quic-go, whose `MinRTT` has the same default.
The transport now reports an unknown round trip as 0, a member is pinged at once in that case, and the first sample replaces the default. By itself that took round 1 from 4.25 to 1.12 s, and the 1st and 99th percentiles of the estimates to within 7%.

With the new tree plan and all changes below, seed 5 has a p99 of 0.997 s in round 1 with 1,200 members, and of 2.03 s with 6,000. There the uplinks are within 7%, the members' downlinks within 2%, and the hubs' downlinks 3 to 19% too high.
No hub probes or changes its uplink's estimate during that round. The late members wait for samples that a hub sends after about 2 s, apparently because it lacks them. I did not find why.
Nor is a link estimate the cause of the slowest wait in `reference` with 6,000 members (3.3 s): one member asked another for a missing custody chunk only after 3.2 s.

## One peer's word

| Case | Change |
|---|---|
| A hub that is slower than it claims stretched the burst (P70). | A burst is also timed without the ends in which only one or two peers send, and a clearly higher rate counts. At first any gain of 30% counted, and a backfilling member then read 31.5 for 25 Mbit/s. An uneven part must now double the rate. |
| Three members lowered a slow or unmeasured uplink (S19). | The check now runs there too. On a slow uplink it has 8 pings, and precedes only the period that could lower the estimate. That is a tenth of the pings of the attempt that had failed. With the changes to pings below, the median p99 of 12 seeds went from 18.3 to 20.0 s in `congested-uplink`, where six other seeds of the unchanged build gave 20.2, and from 5.3 to 5.1 s in `reads-on-slow-links`. |
| A peer could answer a ping before it arrived, and seem near. | Nonces are random. |

Random nonces changed every seed, and tests that had passed by chance then showed three more errors:

- After a partition, each pong is late by another retransmission timeout, and correcting the arrivals by those delays spread the burst. Dropping the correction doubled the wrong estimates beside a TCP upload (16 of 48), so both are computed and the higher rate counts.
- Windows that an outage had reduced spread the next burst. An uneven part of a broken burst now lowers nothing.
- One high result in a streak was its rate for good. The second highest now is.

## The cost of probes

A confirmed rate was trusted for as long as it had held, or three times that, whatever its probe cost. So a publisher sent 3.6 MB at 14, 24 and 43 s. It also answered the downlink probes of members, which draw peers by their rates.
A round shows a fall but, being paced, never a rise. So the only purpose of a routine probe is to find a rise, on which no deadline depends.
After an evenly spaced burst from enough peers, routine probes now send at most 500 bytes a second. A delayed round does not cause a probe of a direction that it has filled, and publishers are drawn last.

| `reference`, 600 members, scale 1, mean of rounds 1 to 3 | With publishers drawn last | With rare routine probes too |
|---|---|---|
| Probes that a member receives | 99 KB | 0.06 KB |
| The publisher's upload | 18.0 MB | 15.4 MB |
| Bytes received per useful byte | 1.16 | 1.09 |

Without hubs and with 1,000 members, a member likewise receives 0.06 KB. A delayed round still causes probes: the publisher of the intercontinental run with 6,000 members received 5.1 MB in round 1, against 0.8 MB with 1,200.
An earlier build had that in `reference` with 6,000 members too, probably after one uneven burst. Any earlier even one now counts, but I did not repeat that run.

The price is that a rise above the highest rate so far can stay unknown for 5 minutes at 25 Mbit/s, and for 2 hours at 1 Gbit/s. The end of a fall is found as fast as before.

## Pings

`core.PeerTable` now sends, matches and answers all pings, and keeps the round trip. The seven loops were reduced to their policies, which decide when to call `Ping` or `CheckLiveness`. The overlay's queue check moved into `link`.

A silent peer is now pinged after every second round unless a member has failed. [member-cpu](member-cpu.md) had found that this costs a mass failure 20 ms.
I did not reproduce that: with 256 members at scale 8 and seeds 1 to 6, the mean p99 of the failure's round was 1.002 s either way, and a member received 14.7 pings a round instead of 22.8.
Rarer pings would gain nothing, because the transport sends its own keep-alive after 25 to 30 s.

## Which detectors are needed

I disabled each one in a copy of the code, and ran the scenarios in `scenarios/links` that it was built for, with `sha256`. A p99 is the median over the seeds, and violations are their sum.

| Disabled | Scenario; seeds | With it | Without | Result |
|---|---|---|---|---|
| Loss of control packets | `congested-uplink`; 6 | 0 violations | 9 | Kept |
| Shaping | `congested-uplink`; 6 | 0 violations | 31 | Kept |
| Copies of control packets | `congested-uplink`; 6 | 20.2 s, 0 violations | 23.4 s, 1 | Kept |
| Flooded downlink | `downlink-bursts`; 4 | 0 violations | 12 | Kept |
| Widespread loss | 64 members without a hub, whose uplinks fall to 5 Mbit/s; 5 | 6.1 s | 7.0 s | Kept |
| Deep queue | `household-upload`; 4 | 1.36 s | 3.68 s | Kept |
| Overflow samples | `all-links-fall`; 4 | 9.5 s | 12.3 s | Kept |
| Delay of replies | `congested-uplink`, `load-2`; 6 | 20.2 s; 0 violations | 25.0 s; 8 in one seed | Kept |
| Full slow downlink | `load-2`, `links-below-floor`; 6 | 0 and 228 violations | 5 in one seed, and 237 | Kept, on weak evidence |
| The shared window | `home-links` with 96 members; 5 | 2.7 s | 3.4 s | Kept, on weak evidence: six other scenarios were no worse without it |
| A queue that replies keep full | `congested-uplink`, `reads-on-slow-links`; 6 | | Identical results, and the serving tests pass | **Deleted** |
| That one, congested downlink, saturated uplink and blocked probes, together | 20 sweep seeds that had missed deadlines | 58 violations in 16 seeds | 93 in 19 | The last three are kept. I did not separate them. |

I had expected to delete about half. The last three changed none of `congested-uplink`, `reads-on-slow-links`, `downlink-bursts`, `household-upload` and `all-links-fall`, and only the sweep seeds and `home-links` (2.7 against 3.7 s) showed their use.
The loss check is there against false reports, and the yielding to the household has its own test, so neither was a candidate.

## Missed deadlines on slow links

These remain. Of the 160 new seeds from 7100000, 2 failed before (7100139 and 7100157), beside one error of the checker, and 2 after (7100080 and 7100139). The second build also has other changes of the same hour. 7100080 and 7100139 were not traced.

I traced three seeds by logging one node's messages and its fetch queues. In each, the link could have carried the bytes that were due.

| Seed | What happened |
|---|---|
| 5354002 | A restarted member with a flooded downlink took its silent sources for dead, and began to gather 64 columns of five rounds. The due round was just below its first catch-up, so it had `PriorityRecent`, and two live rounds then paused it for 13 s. |
| 7100157 | A member restarted with a stored downlink of four times the real one. Within 2 s it sent 82 dials and 41 requests for earlier rounds, which together need about 11 s of its link. A stalled request stops counting in the window, so the window did not limit them. |
| 5454019 | A TCP upload filled an uplink of 187 kbit/s, which lost most small packets for over 10 s. The member passed a read's reply to QUIC within 0.5 s, and the client timed out. Its estimate stayed near 300 kbit/s, because halving that would pass the floor of 150. |

I made the round below the catch-up due, and ended the pause of `PriorityRecent` like that of `PriorityDue`. In the 20 seeds above, the violations went from 62 in 15 seeds to 52 in 13, and 5354002 still failed.
Another build without that change had 58 in 16, so this is within the noise, and I did not keep it. The next attempt should bound a restarted node's dials and stalled requests by what has arrived since the start.
