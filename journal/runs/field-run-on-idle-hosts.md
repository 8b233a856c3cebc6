# 1,000 real members on hosts with spare CPU

**The question.** In [the last run](field-run-of-the-planner.md), 28 members shared each machine, which was 75% busy, and the simulated gain did not appear. Is that the product or the crowded hosts? And why are the first three minutes slower? One 32-core machine carries about 280 members without `kzg`, so it cannot answer either. Hosts that stay under half load need 8 members on 4 cores, which makes 134 machines.

**Method.** `scripts/field` ran 0513716f once, with `faults.toml` after 264 healthy seconds and without its power loss: 133 virtual machines with IFMA, `kzg`, scale 8, seven hubs, MTU 1,500, four sites with round trips of 20 to 120 ms. The median host was 50 to 55% busy during a round, and a twentieth were at 80%. Failing hosts were spread over the sites. [The report](field-runs/1000-0513716f.txt) has every round; its acknowledgement column is an interval too high, because a backlog made each submission span two rounds.

| Wait in seconds, p50 / p99 | Crowded hosts | These hosts | Target for p99 |
|---|---|---|---|
| Healthy | 1.03 / 1.68 | 0.83 / 1.02 | 0.80 |
| 10% die; the worse round | 0.96 / 2.76 | 0.92 / 1.11 | 1.0 |
| A hub slows; pauses; dies | 1.55; 1.36; 1.61 | 1.17; 1.03; 1.05 | 0.95 |
| A quarter is cut off | 1.09 / 3.53 | 1.21 / 1.51 | 1.1 |
| Thin columns: that round; later ones | not run | 2.12; 1.27 | 1.4; 1.0 |

No promise was broken, and all 48 acknowledged references were read after the final kills.

**Answers.**

- The tail of 2 to 3.5 s came from the crowded hosts, and so did the slow first minutes. Here too, the slowest 2% of the waits were mostly on hosts that were 70 to 83% busy. My guess about near relays on one slow host was not needed.
- In about half of the healthy rounds, the median member's custody ended 0.1 to 0.2 s late, and one hub was late each time. Its profile had 24% garbage collection. That was P340: on its first start a hub took itself for an ordinary member, and kept a member's heap limit. Every earlier field run had this too.
- **The simulator misses the target at scale 8 as well**, with 0.76 / 0.85. Scaling shrinks chunks and links, but not receipts or certificates. [Smaller control messages](../decisions/control-bytes.md) follows from that.

## The comparison with a6211bf

**The question.** With P340 fixed, fewer control bytes, spaced verification batches and outage reports, is the shipped binary faster than a6211bf on real machines, healthy and during faults? The simulator says so, but it did last time too. The same 133 machines are needed, with the builds alternating three times.

**Method.** 96e5a9b4 and a6211bf ran `timelines/comparison.toml` alternately, three times each, with the same identities on a new set of 133 machines as above. The median host was about 40% busy during a round. A fault's figure is the worse of its round and the next. All six [reports](field-runs) show no violation; that timeline has no final audit.

| p99 in seconds | a6211bf | 96e5a9b4 | Target |
|---|---|---|---|
| Healthy, five rounds | 0.98, 0.97, 1.03 | **0.91, 0.92, 0.90** | 0.80 |
| The same, median | 0.83, 0.83, 0.83 | 0.76, 0.76, 0.76 | |
| 10% die 0.2 s after a release | 1.05, 1.20, 1.73 | 0.99, **1.12, 1.04** | 1.0 |
| A hub dies | 1.22, 1.03, 1.01 | 0.91, **1.08, 1.01** | 0.95 |
| A quarter is cut off | 1.24, 1.50, 1.29 | 1.01, 1.00, 0.98 | 1.1 |
| Thin columns, and six of seven hubs die | 1.96, 1.89, 1.99 | **1.75, 1.67, 1.74** | 1.4 |
| The worst of the three later rounds | 1.29, 1.30, 1.24 | **1.33**, 0.96, 0.95 | 1.0 |
| A member's CPU per healthy round, core-s | 0.14 to 0.16 | **0.12 to 0.14** | 0.09 |
| A member's memory, median; most | 75; 92 MB | 83; 97 MB | 100 |

**The answer is yes, by 70 ms at the median and 50 to 130 ms at p99, but most targets are still missed.** The changes were not measured separately here. A hub's death shows no clear gain, and the acknowledgement little: about 1.2 s against 1.26.

- The best healthy rounds take 0.82 to 0.86 s, where the simulator has 0.79. The others have one of two causes. A few slow machines make the tail, or one hub's machine is about 80% busy and the median member's custody ends 0.1 to 0.2 s late. The new build repairs about 1 chunk per round instead of 7, and so follows a late hub for longer.
- In the first run, the later rounds with one hub waited 0.2 to 0.35 s for the seal. That did not recur in the other two, nor in the simulator. An unverified guess is the publisher's burst of receipt sets, which bypasses its scheduler.
- With one hub, the acknowledgement takes 1.7 to 1.9 s, against 1.3 s for a6211bf. It was not traced; that hub may be the only fast forwarder.
- In two of the three runs, the slowest member needed 1.7 and 10.7 s for the empty first round after the cold start.

## The simulated reference

At b900d387, `reference` with 6,000 members, scale 1, default flags and three rounds had a p99 of 0.691, 0.698 and 0.702 s on the new seeds 31 to 33, with no violation. The publisher uploaded 14.9 MB a round, and acknowledged after 0.92, 0.95 and 1.01 s.

At 0513716f, 1 of 2,000 new ordinary seeds (982000 to 983999) failed: 983371 had no accepted live round. Its schedule cuts the publisher's power in the first round and then partitions most voters; I did not trace it further.
