# A budget for retransmissions on a congested uplink

This continues [congested uplinks](congested-uplinks.md). All figures are simulated at scale 8 without configured rates, and none is from real processes.

## The problem

In sweep seed 9860074, a member with 187 kbit/s and no cross traffic dropped 300 packets a second for 50 s, while it sent about 20 messages a second.
A count of its packets by kind showed 550 to 1,050 kbit/s of repeated control packets. Seed 9860030 had the same.

A connection with heavy loss retries six times per timeout, which was designed for one [flooded peer](flooded-downlinks.md). On a congested uplink all 60 connections have heavy loss,
and each retry also bundles the unacknowledged control data. So the retries caused the losses that kept them going. The shaper paces only QUIC.

## Method

One failure in 30 seeds, at 25 core-seconds each, cannot guide a change. So I generated nine scenarios that concentrate the case: 64 members, `sha256`, 4 rounds, a sixth of the members at 187 kbit/s
with queues of 100 to 700 ms and mostly a TCP flow. Two fifths of those raise their custody to 24 or 32, the hub dies at a release, and clients read 16 columns a second.
"Excess" sums the seconds beyond 4 from a round's first acceptance until a member has stored it. The deadline is 12 s. Each cell is one run of all nine, and equivalent builds differ by about a fifth.

| Each on top of the one before | Excess | Stored after 9 s; 12 s | Failed reads |
|---|---|---|---|
| Before | 201 | 9; 5 | 261 |
| Copies, retries and timeouts yield to a budget of 60% of the uplink | 169 | 11; 6 | 34 |
| Stream probes yield too, and announcements are merged | 128 | 5; 1 | 40 |
| Acknowledgments wait 60 ms while the budget is used up | 102 | 2; 0 | 25 |
| Constrained members are the last rebuilders, and refused requests are paced | 92 | 1; 0 | 27 |

With the budget alone, stalled connections still sent over 100 stream probes a second, and one member sent 2,050 `Have` and 1,180 `ColumnsAvailable` messages in 30 s, one per chunk or commit and watcher.
The last row is within the noise. It was kept for two traces: in seed 9860071 a slow joiner gathered stripes for others ahead of its own custody, and in 9860073 a member sent 910 refused requests in 25 s.

| Not kept | Excess | Failed reads | Compare with |
|---|---|---|---|
| No bundling without budget | 241 | 40 | The second row |
| A budget of 100% | 157 | 92 | The second row |
| A budget of 40% | 173 | 18 | The fourth row |

**Limits.** First transmissions are charged too. While chunks take over 60% of a congested uplink, it sends no stream probe, so it does not fall back to the stream, and a timeout takes five times as long.
The budget assumes at least 200 kbit/s, like the shaper. About 250 reads in the nine scenarios still take over 5 s, against 363.
