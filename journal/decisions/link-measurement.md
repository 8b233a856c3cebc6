Superseded by [link-overload](link-overload.md) for the schedule and evaluation of probes.

# Measuring the link

[link-overload.md](link-overload.md) has since replaced the schedule of probes, the rule for failed ones and the mean of the results.

Figures are simulated at scale 1 unless a line says otherwise, one run each. Errors are the 1st, 50th and 99th percentile over all members.

## The problem

Every pacer used `uplink_mbit` and `downlink_mbit`, which defaulted to 25. With 5 Mbit/s uplinks the p99 was 4.10 s against a floor of 1.16 s.
The two directions need different precision. Samples are scheduled back to back on the downlink, so each 1% too little costs 5.5 ms.
Uplinks have slack in most networks, so 10% is enough there.

## Options

**The round as the probe,** as the design proposed. Rejected without building it. A node that paces to its estimate never sees more than the
estimate, and with slow uplinks the senders limit the arrivals, not the downlink. The uplink would need a timed reply to each chunk,
and those replies wait in the peers' queues. An idle network would never be measured.

**Packet pairs.** Rejected without building it: a token bucket, which `tbf` and cable modems are, passes a short train at the line rate.

**A burst of 45 ms between rounds, spread over many peers** (built). The rate is the least-squares slope of arrival time over bytes. A round
only triggers a probe, when it is late. Probes take 1.25% of a member's download in each direction, which is one every 70 s at 25 Mbit/s and one every 20 s
below 7 Mbit/s. So a fall is followed after one round, and a rise within three rounds only from below about 12 Mbit/s. A probe in every third
round would cost 7% more bytes, and the target for all overhead is 12%.

## What each change gained

| Change, 128 to 324 members that start together on 25/25 | Uplink error | Downlink error |
|---|---|---|
| First build: 12 peers, median of three, 0.2 s apart | -31%, -3%, +12% | -21%, -1%, +5% |
| Other messages count as bytes on the downlink; the highest agreeing result; again when the peers double | -26%, +3%, +22% | -9%, +2%, +10% |
| Results 1 s apart, and the lowest round trip as the reference | -24%, +4%, +22% | -6%, +3%, +10% |
| 24 peers; all three results must agree | -10%, +3%, +16% | -1%, +2%, +8% |
| The mean of the agreeing results | -12%, -1%, +10% | -3%, +1%, +4% |
| The uplink's burst leaves in four waves | -10%, -3%, +2% | -2%, +1%, +2% |

- **Nodes disturbed each other and never settled.** A result that disagreed caused another probe at once, whose burst spoiled a neighbor's.
- **The uplink's noise was the error of each peer's round trip.** A peer that got one contiguous part of the burst shifted that part. In waves it shifts early and late arrivals alike.
- **A 1 Gbit/s downlink read 2.4 times too high** with one 12 KB segment per peer: interleaved segments all complete near the end. Segments are now at most 3.6 KB.
- **A slow uplink limits a downlink probe.** 24 requests take 54 ms at 250 kbit/s, and a 25 Mbit/s downlink read 7 to 25. The downlink uses 6 peers where their uplinks suffice.
- **A lost segment stretched the burst.** With 0.5% loss one member paced its samples over 8 s. Shortening long gaps still left 42% of error in a unit test; only the longest unbroken run is timed now.
- **A household's TCP flow lowered the estimate for good** (`home-links`: -51% and -58% at the 1st percentile). A probe is now skipped when its pings meet a queue, and a
  fall needs three results where a rise needs two: -20% and -26%.
- **A busy node never probed.** A publisher with data from its first round stayed at the initial rate, which kept its scheduler busy. The scheduler now pauses for a probe.

On 128 separate one-core machines behind `tbf`, the 5th and 95th percentiles were -3% and +3% down, and -12% and +9% up, before the waves.

A node with few peers measures their links, not its own: a 290 Mbit/s node with four 25 Mbit/s members read 100.

## Yielding to the household

While stored rounds are transferred, a ping every 100 ms of link time sets their rate, as in LEDBAT.

- A proportional controller oscillated between 84% and 111% of the link, because the queue integrates the error. It now extrapolates the trend.
- On a slow link a node yielded to its own chunk, which by itself occupies the link for longer than the target. Two messages' time is subtracted.
- Pacing each source to the receiver's downlink changed the household's p95 by 1 ms and was not kept. The rise comes from new rounds: +3 ms for a member
  with 8 columns, +43 ms for one that joins, and +73 ms with 32 columns, whose rounds take a sixth of the time.
