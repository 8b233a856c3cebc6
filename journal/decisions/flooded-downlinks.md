# Flooded downlinks

`scenarios/links/downlink-bursts.toml` offers 16 Mbit/s of unresponsive traffic to six downlinks of 12, in bursts that can outlast a deadline.
Figures are simulated with that file (48 members, 48 rows, `kzg`, rates not configured), unless a line says otherwise. "Longest custody" is a run's longest time until a member had stored its columns. The deadline is 12.6 s.

## Where the time went

The full queue passes a third of the node's packets, at a round trip of 0.55 s. Counts of one node's packets, and logs of single connections, showed five causes:

1. The queue admits only the first packet of a burst. A hub's chunks lost nine packets in ten, and almost always the last, which asks for the acknowledgment.
2. A timeout sent one ping and doubled. Two lost pings stalled the connection, so each attempt at a last packet took about 3 s.
3. Every flight reduced the window, although no rate lowers this loss.
4. If QUIC answered three probes while the pings were lost, the messages moved to the stream, where they stayed until the burst ended.
5. Even ideal retransmission needs about 15 round trips for the last of 670 packets.

## Telling a flood from the node's own overflow

Copies and large windows are right in a flood, and cause a collapse where the node's own traffic fills the link.

| Option | Verdict |
|---|---|
| A smallest window in proportion to the receiver's advertised rate | Rejected on paper. After a fall of the link, the stale record would turn congestion control off. |
| Each sender tests whether a reduction lowers its delivery rate | Rejected on paper. With three chunks per peer, the others' starts and ends hide the effect. |
| Parity packets | Not built. They need a new packet format, and copies waste little while most of them are dropped. |
| **The receiver reports heavy loss at less than half of its recent peak rate** | Chosen. Its own packets overflow the link only while they arrive at their peak. |

The receiver cannot tell a flood from an overflow of all its senders' uplinks. I missed that at first. With 64 members at scale 8, no hub, and uplinks that fall to 5 Mbit/s, senders offered their uplinks seven times their rate.
A sender now ignores the reports while a third of its peers lose packets. By itself that halved the drops, from 121,000 to 58,000, and took the mean wait from 4.2 to 3.7 s (5 seeds).

## Changes

Seeds 1 to 5, each line on top of the one before.

| Change | Violations | Longest custody of each run, s |
|---|---|---|
| None | 15 | 14.1 to 21.8 |
| Single, spaced packets and quick pings under heavy loss | 11 | 13.9 to 19.9 |
| A flood report keeps the window, and an idle connection repeats its oldest packet | 6 | 11.6 to 18.6 |
| 16 pings before a fallback | 3 | 11.5 to 17.5 |
| A report holds for 3 s, or until the loss ends | 2 | 11.0 to 15.0 |
| Two copies of each retransmission instead of the idle repeats, at jittered times, and no MTU reduction | 0 | 7.4 to 9.7 |

Up to four copies gained nothing (9.1 to 10.1 s) and caused 13% more drops. Ending a report as soon as the rate nears its peak brought a violation back.

Two later changes added margin. Over seeds 8 to 22, five copies of a chunk's last packets with a shorter timeout took the mean of the longest custody from 9.3 to 8.8 s.
A smallest window of 96 kB took it to 8.5 s, with unrelated changes in between. It removed a violation in which a hub's window had reached the minimum before the first report.

The 50 new seeds from 101 have no violation. Their longest custody is 6.8 to 10.0 s, and the longest wait 13.3 s. One run on real processes (`sha256`, host 97% busy) has none either, and a longest wait of 12.1 s.

## Cost

A flooded member's router drops about 70% more of the node's packets, and the node takes a larger share from the flood.

With a continuous TCP download instead of the bursts, that flow is as fast as before. Two seeds, 6 rounds, 875f754 against this change and the others of its period:

| Queue | TCP before, Mbit/s | Now | In a round's first 3 s: before | Now | Copies per member and round |
|---|---|---|---|---|---|
| 100 ms | 10.2, 10.1 | 10.2, 10.1 | 5.1, 4.9 | 5.3, 4.9 | 3 |
| 500 ms | 10.4, 10.4 | 10.5, 10.4 | 5.9, 6.0 | 6.3, 6.1 | 53 |

So a deep queue's overflow sometimes passes for a flood. The copies are then 5% of a round's packets.

With 128 members at scale 8 and two seeds, the first table's changes moved the p99 of `reference` from 0.78 and 0.80 to 0.79 and 0.80 s, of `mass-failure` from 1.13 and 0.87 to 0.88 and 0.91 s, and of `home-links` from 3.4 and 4.4 to 3.6 and 4.6 s.
`asymmetric` stayed at 1.8 to 2.4 s in 10 of 12 seeds. In the other two the publisher's first probes, without any loss, measured a hundredth of its uplink, and the p99 was 6.8 and 24 s.

## Clients

A client's handshake made its last attempt after 3 s, and gave up after 5 s. A flood of exactly twice the link's rate drops every packet in the lab's model, and a node's own round can drop 60%.
A client now waits 8 s, and repeats its last three packets until the node answers. Of 12 sweep seeds whose reads had failed, 7 still failed with the longer timeout alone, and 2 with the repeats.

The opposite direction failed while an uplink's estimate lagged a fall. In the scenario with falling uplinks, 3 of 5 seeds had a violation. Halving a saturated member's estimate each second left 1 of 10.
Starting the uplink shaper after two lossy seconds, for its copies, left 0 of 10.

## Not solved

A flood that drops nearly every packet for most of a read's 10 s, or of a round's deadline, still breaks it. Backfill and the replies to a flooded client use QUIC, which makes almost no progress during a flood.
