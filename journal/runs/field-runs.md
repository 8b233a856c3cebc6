# The shipped binary with 244 to 6,000 members

All runs use `scripts/field`, default settings, `kzg`, random identities and a cold start, on AMD EPYC virtual machines in four sites: 20 ms inside a site, 50 to 120 ms between sites, MTU 1,500.
Tunnels use the machines' cores. Figures are p99 in seconds, over the members that no fault hit. [field-runs/](field-runs) has the whole reports of the last two runs.
In them, `inf` in a stage means that a node had no trace of that round, and an acknowledgement 13 s after the release is that of a submission that spans two rounds, from the queue that the failover left.

## Scale 8

| Run | Members per 8-core machine; hub cores | Healthy | 10% die before a release; return | 10% die 0.2 s after it | A hub stalls | Thin columns; later |
|---|---|---|---|---|---|---|
| 1,500, a025b36 | 30; 4 | 1.10 | 1.48; 1.12 | 1.47 | 1.43 | 1.84; 1.13 |
| 1,500, 094ae5a | By speed, 28 on average; 6 | 0.90 | 0.91; 0.91 | 1.07 | 1.05 | Not run |
| 6,000, fbadeef, clocks not corrected | By speed with a limit, 29; 6 | 1.02 | 1.11; 1.19 | Not run | Not run | 1.99; 1.20 |
| 6,000, b983e25 | The same | 0.94 | 1.11; 1.13 | 1.30 | 0.99 | 2.16; 1.30 |
| Simulated 1,500, fbff3ca | A machine each | 0.80 | 0.83; 0.82 | 1.00 | 0.95 | 1.71; 1.19 |
| Simulated 6,000, fbff3ca | A machine each | 0.80 | 0.83; 0.84 | 1.00 | 0.90 | 1.79; 1.32 |

An earlier run of 0c6ec55 with 6,000 members, 30 to a machine and with 4-core hubs, had 1.82 healthy (1.08 after six minutes), 8.98 after a restart and 5.81 for thin columns. It was not repeated on these machines.
The simulator is within 12% of the second run of 1,500, and up to 26% below the last run of 6,000. `reference` with 6,000 members and 3 rounds simulates at 0.82 in its worst round, with 1.26 bytes per useful byte.

**The tail measures machines.** In the first run, three of the 50 member machines were 86 to 90% busy, and their members had medians of 0.91 to 1.01 where the others had 0.78 to 0.84. One machine is 2% of the members, so it decides the p99.
Giving each machine members in proportion to its measured speed helped, but the second run also has more hub cores and the CPU work of [small-rounds.md](../decisions/small-rounds.md), so its gain is not the product's alone.
That rule gave one fast machine 57 members, which were then most of the tail; hence the limit. With 6,000 members, one to four machines still supply much of each healthy round's slowest 4%, and they differ from round to round.
The simulator's hosts have constant speeds, and even with unequal ones it gives 0.82. The cause of those stalls was not established.

**A run whose clocks were lost.** Copying files to 252 machines took longer than the time left until the start. The hosts took that for a restart and skipped their only useful clock measurement, and three outputs were missing.
Hubs seemed to get the header 30 ms before its release, so that run's figures are probably 0.04 to 0.05 too high. Clocks are now measured in every interval, and a missing output fails the report.

**What the last run checks:** that every live node accepts every round, that copies of a column agree, that advertised columns are served or refused as backfilling, that no advertisement shrinks, that a key has one reference,
that 11 followers and two final lists have one order, and that all acknowledged references are fetched after the final kills. It has no deadlines. The reads that failed were at nodes that a fault had stopped or paused.
Later fixes, for slow links and for the publisher's 745 peers after the hubs' death (a562aff), did not run at this size.

## Full size

244 members on one-core machines, 0c6ec55 and be5493c alternating: p99 0.89, 1.02, 0.94, 0.89, 0.93, 0.90. That is no gain, and two of the new build's rounds had medians of 0.95 and 0.97.
A member's CPU time did not fall either. It receives 1 to 11% more chunk bytes, and the acknowledgement comes about 0.2 s later.

Both builds are slower than 0c6ec55's earlier 0.76 to 0.85. These runs had two hubs at 830 Mbit/s, which is probably more than a machine's tunnel carries; [the earlier ones](machine-runs.md) had six.
The new estimator also put the hubs' uplinks 16 to 25% and the publishers' up to 43% too high, and both hubs' downlinks at 0.6 of the truth after one of the late rounds.
Either could cause the late custody chunks and the hedges that follow. No run separated them. The next one should use six hubs, and then configured rates.

## Full size with six hubs

The same 244 members, with six hubs at 277 Mbit/s on 4-core machines, and both builds without cgo. 0c6ec55 and 024a9ff alternated. No run had a violation.

| Run | Build | p50 | p99 | Median host CPU during a round |
|---|---|---|---|---|
| 1 | 0c6ec55 | 0.786 | 0.977 | 65% |
| 2 | 024a9ff | 0.700 | 0.794 | 51% |
| 3 | 0c6ec55 | 0.695 | 0.795 | 52% |
| 4 | 024a9ff | 0.695 | 0.781 | 50% |
| 5 | 0c6ec55 | 0.742 | 1.030 | 59% |
| 6 | 024a9ff | 0.764 | 0.895 | 66% |

Run 1 started 40 s late, so its two measured rounds had only half a minute of warm-up. The waits follow the hosts' CPU use, which varied between runs for both builds.
The new build is not slower here, as it seemed with two hubs; three runs do not show that it is faster. The seal's wait is at most 0.02 s at p99. Configured rates were not tried.
