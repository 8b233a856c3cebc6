# Congested uplinks

This continues [saturated slow links](saturated-links.md). Figures are simulated at scale 8, one run each, unless a line says otherwise.
Backfill, pulls and the datagram path changed in the same period, so only the figures that name one change isolate it.

## The problem

Of 768 sweep seeds with slow links, 96 failed at 875f754. In 70 the first violation was at a member of the slow class, mostly an unanswered read behind a TCP upload.
A count of such a member's packets by kind showed three things.

- **It offered 1 to 5 times its 187 kbit/s.** Retransmitted handshakes took 30 to 600 kbit/s, directory summaries 35 to 45, and probes 15 to 75. Its own requests and acknowledgments need about 50.
- **Less traffic alone cannot help.** A queue of 100 ms holds 1.5 packets there. The modeled TCP flow keeps at least two in flight, so half of the member's packets are dropped even at 46 kbit/s.
- **QUIC does not survive that loss.** Its probe timeout doubles, and both probes meet the same full queue. A handshake gets five attempts in 5 s.

## The shaper

While a slow uplink loses packets, all QUIC packets pass one paced queue. The flow that has used the least of its share goes first. The last packets of urgent flows are sent twice more.
Urgent flows are those of clients, and the node's own connections to its first two sources of every column.

| Option | Result |
|---|---|
| Replies to clients on the datagram path | Rejected on paper. It needs new clients, and leaves the handshake. |
| **One queue, with copies** | Kept. With two corrections of the simulator, it left one seed with a failed read among 15 failing seeds, 11 of which had begun with one. |
| One class for all inbound handshakes | A client's waited behind 50 members' and expired. Members now declare themselves by the length of their connection ID. |
| Half of the rate for all members | Worse by itself: 43 violations against 24 in 40 restart scenarios, because the dial to the hub slowed too. With that dial urgent, and connected peers preferred, 15. |
| **Copies only at the spare rate, and 100% of the estimate instead of 125%** | Of about 710 reads at slow members, 24 took over 5 s, against 56. |
| Shaping every slow uplink for 40 s after any loss | The first round of `asymmetric` (300 members, four seeds) had a p99 of 2.7 to 3.6 s. With 14 s after lasting losses it has 2.5 to 2.9 s, and 875f754 had 2.5 to 2.8 s. |

The first version sent nine times the bytes of a forged Initial packet to its source. Copies now count against QUIC's limit of three.

Real processes: `colonnade-lab run scenarios/links/congested-uplink.toml --scheme sha256 --member-threads 1 --seed N`, 32 members, 6 rows. The shared host peaked at 77% to 96%.
Seed 1 ran both versions side by side, with an earlier build of the new one. The others alternated.

| Seed | 875f754: violations | p99 | Now: violations | p99 | Longest answered read |
|---|---|---|---|---|---|
| 1 | 13 | 8.2 s | 0 | 4.5 s | 3.9 s |
| 2 | 12 | 11.6 s | 0 | 3.1 s | 6.2 s |
| 3 | 8 | 11.5 s | 0 | 3.6 s | 9.4 s |

## Constrained members

A member below 700 kbit/s and half of the typical uplink keeps one custodian of each own column, and samples at a hub or the publisher. The others use it last.
It has about 25 of 65 possible connections. That gained little by itself in the 15 seeds: 19 violations in 6 seeds, against 51 in 4.

After the reads, the failures were late custody after a restart. Scenarios with 48 members, in which the slow ones return 3 s before a release, cost a fifth of a sweep seed and fail far more often.
The table counts the waits for custody among 450, in 45 such scenarios. Counts over 8 s vary by about 10 between equivalent builds.

| Each on top of the one before | Over 4 s | Over 8 s |
|---|---|---|
| Before | 200 | 57 |
| A full source is dialed during a round, and watches repeat sooner | 192 | 52 |
| Replies are awaited for a second longer | 205 | 45 |
| Each control packet carries all unacknowledged control data, and has two copies | 149 | 38 |
| A chunk is sent again on a new connection, and a working parent is kept | 150 | 29 |

The last line includes a plain bug. A parent that had pushed a chunk to a dead connection accepted the restarted member's request, and sent nothing.

A congested member that others needed as their last resort still offered 1,050 kbit/s, mostly repeated chunks. One window of two packets for all its lossy peers cut that to about 300 in the same seed.

Not kept: four copies of each request to a hub without bundling (201 and 49), and at most three first dials after a wiped disk (no change).
Treating every lossy slow uplink as congested deferred all samples in the first round of `asymmetric`, whose p99 rose to 4.2 s.

## The estimate

A confirmed rate was never probed behind a queue, so a fall beside an upload was not seen. Bursts there are also 5% to 50% too low, the more the smaller they are.
Three bursts of different sizes within a ratio of 1.5 now prove their highest rate, and lasting losses lower an uplink without a probe.

Six of 32 members fall from 25 to 4 Mbit/s in both directions, at full size, with queues of 100 to 700 ms and eight seeds. Both estimates were within 30% after three rounds for:

| TCP flow | 875f754 | Now |
|---|---|---|
| Download | 39 of 48 | 46 of 48 |
| Upload | 10 of 48 | 36 of 48 |

**The target is missed beside an upload.** Six uplinks stayed at 25 Mbit/s. In the traces of such members, a round took 8 s, and only four to seven probes fit into three rounds.

Three of these changes were wrong at first. Retransmitted bursts all gave the lowest rate, and so proved a downlink of 100 kbit/s. Each halving counted as a lower bound, which blocked the next for 6 s.
And an evenly spaced burst from before a fall was a floor without an age, which held a real member at 145 Mbit/s on a link of 600 kbit/s. Only runs on kernel queues showed the last two.

## Not solved

- A member whose disk is wiped 3 s before a release, behind 187 kbit/s and a TCP flow, missed that round's custody deadline in 8 of 17 scenarios. It needs 4 to 6 s for its first connection and the directory.
- A slow member that must gather 64 columns to rebuild a round samples it late.
- Members that search for a missing round still dial constrained custodians, up to four a second.
- Right after a deep fall, reads wait for the backlog in the router's queue to drain.
- Acknowledgments are not batched. Under heavy loss they take up to 60 kbit/s.
- The modeled TCP flow has no retransmission timeout. A real one probably yields more at these loss rates, which was not measured.
