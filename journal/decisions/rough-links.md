# Rough links

[The measurements](../runs/rough-links.md) show where the time goes. **Both targets are missed:** the rough links have a p99 of 1.02 to 1.06 s against 0.85, and `home-links` had 1.8 to 1.9 s against 1.5 before three changes were undone.

Figures are simulated with 600 members, scale 1, four rounds and seed 601, one run each. Equivalent builds differ by about 0.015 s on the rough links, and by 0.1 s on `home-links`.

## What was built

The first and the last change are in use. The other three [were undone](#what-was-undone).

| Each on top of the one before | Rough links, p99 | `home-links`, p99; share within the target |
|---|---|---|
| cf7e2472 | 1.179 | 1.93; 89.7% (means of its first four rounds) |
| **The node's window closes only once an eighth of the recent packets to all peers are lost** | Not run. 1.013 with that window disabled. | 1.89; 92.4% |
| **A missing tail of any length is sent again at once,** unless most such packets proved not lost | 1.022. With all windows disabled it took 0.993 to 0.974. | 1.82; 92.2% |
| **Lost link probes reduce no window,** and resent tails count as losses | 1.006 | Not run |
| **Behind a short queue, one small congested flight reduces no window** | 0.987 | 1.76; 92.8% |
| **A slow leaf's slots wait only for the chunks that its uplink relays** | 0.996 | 1.65; 92.8% |

- The node's window counted a peer as lossy after one lost packet of a chunk, and then measured the loss among those peers only. Half of a hub's receivers soon qualified.
- An uplink probe overflows a short queue by design. After the probes of the first minute, some windows held two packets, and single chunks of the first round took over a second.
- The exemption of small flights first applied to all queues. That raised the drops in `links/all-links-fall` by 18% to 54%, and the rounds after the fall by 3%. With the limit of 60 ms, the drops rise by at most 11%.
- ADSL members relay almost nothing, but their parents left the first 0.18 s of the downlink free for relayed chunks. Their median wait fell from 1.41 to 1.33 s with all changes, as the mean of three seeds.

## What was undone

On real processes, the exemptions of link probes and of small flights, with the resent tails, multiplied the drops behind short queues by up to 30 and delayed failovers ([P748](../bugs/bug-p748-retransmission-storm-behind-short-queues.md)). They were judged by the rounds' times, and by the drops of too few scenarios.
Without them, the p99 on the rough links is 1.020 s with seed 601 and 1.057 s with seed 611. `home-links` was not run again.

Removing only the probes' exemption left five times the drops. Not retransmitting a lost probe was not tried: it needs a way to abandon a message, which the datagram path lacks.

## What failed

Unless a row says otherwise, these ran with all windows disabled and the tails resent, which gives a p50 of 0.852 s, a p99 of 0.974 s and 68 drops.

| Attempt | p50; p99 | Downlink drops | |
|---|---|---|---|
| A timeout resends up to four bulk packets without proof | 0.851; 0.975 | 75 | Most of those packets had arrived. |
| That, and a copy of each short retransmission | 0.855; 0.976 | 76 | |
| The last slots prefer near sources | 0.847; 0.963 | 73 | |
| One parity packet for each chunk after 0.55 s | 0.856; 0.965 | 70 | A full queue drops several packets of a chunk. |
| Chunks leave at most 10 ms before their slots, and the last slots do not overlap | 0.837; 0.981 | 54 | |
| That, and the samples' slots are 20% longer | 0.834; 0.964 | 43 | |
| That, with near sources and parity after 0.6 s | 0.818; 0.947 | 44 | The best result. It needs a new packet type, and would cost clean links up to 50 ms unless each member detects its queue's depth. |
| Exact slots for all custody chunks and 15 ms of advance, on cf7e2472 | 0.898; 1.101 | 55 | Chunks are not there in time for their slots. |
| No hedges before 1.2 s, without the resent tails | 0.859; 1.169 | 62 | Duplicates cost the median little, and the tail needs them. |
| Members are planned for 11% or 20% more than their share, with the windows kept | 0.849; 0.995 or 0.863; 1.009, against 0.99 | 72 or 53 | See below. |
| The waves of an uplink probe are 7 ms apart, with the windows kept | 0.851; 0.993, against 0.987 | 73 | See below. |

**The hubs are saturated** until 0.75 s in both scenarios, while the members' uplinks are mostly idle from 0.6 s. On the rough links a hub sends 100 MB a round instead of 68: for members behind symmetric NAT, for hedges, and because the members' uplink estimates are 12% low.
I expected much from moving that load to the members. They then became the limit, and `home-links` stayed at 92% with 11%, and fell to 88.8% with 20%.

**Wider waves** let a probe fit a queue of 25 ms. They cut the probes to a third, the uplink drops from 12 to 3, and the estimates' error to 8%. But a small probe then measures its own spacing: the first round of `links/mixed-uplinks` took 8.3 s, and three tests of the meter failed.
Widening them only for a known rate still failed one test, and the p99 had gained nothing.

## What stands in the way

- **Rough links.** Slots fill a downlink to 96%, and a queue of four chunks cannot absorb the timing errors of 50 senders. So 5% of the packets are dropped, and the median member ends with a repair. With deep queues, the p99 is still 0.91 s: a repair takes a round trip of up to 0.16 s, and one in nine of the repairing chunks loses a packet too.
  0.85 s needs a tail without drops and with redundancy. The attempts with both reached 0.95 s.
- **`home-links`.** The p99 is 1.34 to 1.38 s on links that are otherwise idle, of which 98% are within the target. The late waits share their link with the household, which the floor does not count. Without the scenario's TCP flows, seed 611 gives 1.40 s and 99.1% instead of 1.89 s and 91.5%, which meets both targets.
  A TCP download adds its queue of 0.15 s to the header and again to the samples, where the target leaves 0.12 s beyond the median. A member could only be faster there by taking more from that flow.
  Without those flows, the median of all members also falls, from 0.78 to 0.68 s. Why a few members' flows delay the others was not traced, and is the next thing to try.
