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
