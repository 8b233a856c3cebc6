# Fewer control bytes during a round

This changes `certificate-distribution.md` and the two paths of `receipts.md`.

**Problem.** At scale 8, the condition of the real-machine targets, the simulator's p99 was 0.83 s in steady rounds, against 0.70 at scale 1. In the slowest members' timelines, the last samples all left one hub at 0.76 s. From 0.56 s on, each hub had sent two receipt sets' worth per member (84 ms of its uplink) and forwarded certificates (30 ms), ahead of the samples. A holder's downlink also spent 64 ms on its certificate. The same happens to any member with a link of about 3 Mbit/s.

**Upper bounds first.** I shrank the messages in `wire.GetFrameBytes` only. All figures are simulated `reference`, 1,000 members, `kzg`, default flags, seed 1, one run each, for rounds 3 and 4.

| Scale 8 | p50 | p99 | Acknowledgement |
|---|---|---|---|
| Before | 0.758 | 0.841, 0.830 | 1.27 |
| One receipt set | 0.741 | 0.824, 0.818 | 1.21 |
| A set of 200 bytes, as with BLS | 0.732 | 0.810, 0.804 | 1.14 |
| One set, and copies of 38% | 0.741 | 0.790, 0.788 | 1.04 |
| 200 bytes, and copies of 38% | 0.732 | 0.783, 0.787 | 1.02 |
| **Built: one set** | 0.743 | 0.823, 0.817 | 1.22 |
| **Built: also abbreviations** | 0.745 | **0.792, 0.791** | 1.04 |

At scale 1 both together take p99 from 0.701 to 0.698, and the acknowledgement from 0.835 to 0.823.

**A wrong measurement.** My first experiment shrank the messages in the link model alone, and showed 10 ms. The upload scheduler still charged the full size, so the hubs stayed idle instead.

**BLS was not built.** Beside one Ed25519 set it would gain 9 ms at the median and 4 at p99, at scale 8 only, and needs a new key in every record.

**One set.** The seal is small, takes five paths, and is formed no earlier than the set. So it tells a member when its first path is late, without a new message. Nodes with requesters still ask both paths at once, so delays do not add up along a tree.

**Abbreviations.** A preset DEFLATE dictionary would need identical directories on both sides, and its 32 KB window is too small. Seat indexes depend only on the committee's hash. A receiver that cannot expand stays silent instead of refusing, because a forwarded holder has no connection to the publisher; the existing retry after a stall sends the whole. My first version refused abbreviations above a certificate's size limit. A proof with about 2,000 gaps exceeds that, so voters banned the publisher; the long test of gaps found it.

**The acknowledgement's limit.** Receipts reach a quorum at 0.47 s, and three round trips to the median holder or voter follow, each with an fsync, at about 0.105 s. That is 0.785 before any queueing, against the target of 0.78. Only earlier receipts or the unsafe overlap of `certificate-distribution.md` would lower it.

## Zero bytes in the data columns

Every field element of columns 0 to 63 starts with a zero byte, so 1.5% of a round's download carried nothing. The encoding of a `Chunk` now omits them. Simulated `reference`, 1,000 members, scale 1, seed 2, three rounds, one run each:

| | p50 | p99 | Acknowledgement |
|---|---|---|---|
| Before | 0.680 | 0.698 | 0.823 |
| Packed | 0.672 | 0.693 | 0.813 |
| Packed, and slots sized for the mean packed chunk | 0.672 | **0.690** | 0.814 |

The other columns' elements have 255 bits, which would save 1 ms more and was not built. The lab's floor and its "needed chunks" still count whole cells, so the gain shows as less idle time.
