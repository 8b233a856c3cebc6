# Where the time goes with 6,000 members

**The questions.** Do the hubs, the publisher and the promises hold at the brief's size, through the whole fault timeline with its power loss? The redesigns have run with only 1,000 real members and seven hubs, where a hub has a sixth of the trees and the publisher a sixth of the attestations. And where does a member's wait go at that size? One 32-core machine carries about 280 members, so neither can be answered there. The smallest cluster that carries 6,000 members at scale 8 has about 2,000 cores.

## Method

**Real.** `scripts/field` ran b9d9c555 once through `timelines/faults.toml`: 6,000 members, 40 hubs and two publishers on 256 virtual machines with 1,968 cores, `kzg`, MTU 1,500, and four sites with round trips of 20 to 120 ms. About 28 members shared each 8-core machine. That is the largest cluster on offer, and it carries the full member count only at **scale 8**: an eighth of the rows on an eighth of each link, so the links' times are those of the full size. Processor speeds differed by a factor of four between machines, and members were assigned in proportion. [The report](field-runs/6000-b9d9c555.txt) has every round.

**Simulated.** The same code at the full size, scale 1: `colonnade-lab simulate scenarios/reference.toml --members 6000 --scale 1 --rounds 3 --seed 51`.

**The limit is 0.64 s at p99.** A member's 16 columns occupy its 25 Mbit/s for 0.548 s. The first byte cannot reach the farthest members through a hub and a relay in under 0.085 s, and the last chunk's verification and fsync take 0.007 s.

`phases.py` prints the real tables, here for the healthy rounds 17, 18, 26, 27 and 29. The nodes' traces give the phases. `usage.py` samples each node's kernel queues every 60 ms and its threads' scheduler times every 240 ms; round 29 has no samples, because the failover moved the release. Disk time is the host's write and flush time divided by its nodes. A real member stamps its verdict before that verdict's fsync, so real waits lack a few milliseconds that simulated ones include.

## The first table

| Members, seconds after the release | Real: half | 90% | 99% | Last | Simulated: half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|---|
| Header | 0.066 | 0.098 | 0.129 | 0.342 | 0.062 | 0.079 | 0.091 | 0.105 |
| First chunk | 0.124 | 0.157 | 0.238 | 1.189 | 0.102 | 0.119 | 0.132 | 0.146 |
| Last custody chunk | 0.588 | 0.744 | 1.072 | 2.382 | 0.414 | 0.437 | 0.458 | 0.493 |
| Last sample | 0.821 | 0.918 | 1.235 | 4.224 | 0.665 | 0.676 | 0.690 | 0.726 |
| **Accepted** | **0.833** | **0.925** | **1.250** | **4.225** | **0.672** | **0.683** | **0.697** | **0.733** |
| Multiple of the limit | 1.3 | 1.4 | 2.0 | 6.6 | 1.05 | 1.07 | 1.09 | 1.15 |

The long tail is 3.3 s on real machines and 0.05 s in the simulator.

| A member's mean seconds | Real: up to 90% | 90 to 99% | Last 1% | Simulated: near the median | Near p99 |
|---|---|---|---|---|---|
| Wait | 0.836 | 1.015 | 1.715 | 0.672 | 0.697 |
| Waiting for the header and the first chunk | 0.126 | 0.161 | 0.235 | 0.095 | 0.100 |
| Downlink busy | 0.628 | 0.649 | 0.657 | 0.549 | 0.550 |
| Downlink idle, waiting for chunks | 0.071 | 0.194 | 0.809 | 0.022 | 0.041 |
| Verifying the last chunks; simulated with the fsync | 0.002 | 0.007 | 0.015 | 0.007 | 0.007 |
| Waiting for the seal | 0.009 | 0.004 | 0.000 | 0 | 0 |
| Beside these: computing | 0.070 | 0.088 | 0.128 | 0.130 per round | |
| Beside these: threads waiting for a core | 0.118 | 0.380 | 0.963 | 0 | |
| Beside these: uplink busy | 0.561 | 0.539 | 0.499 | 0.46 per round | |
| Beside these: on disk | 0.010 | 0.024 | 0.038 | | |

Up to the 90%, a real member receives for 75% of its wait and waits for others for 25%. Meanwhile it sends for 67%, computes for 8% and uses its disk for 1%. The real downlink's 0.628 s counts every byte, with acknowledgements and control messages, which do not shrink with the scale; the simulated figure counts only chunks. A hub computes for 0.44 core-s and sends for 0.43 s.

**Why the last were last.** For 96% of the last 1%, and 78% of the 9% before them, the excess of their own CPU time and of their wait for a core is over half of their delay. The rest mostly waited for others' chunks. In each round, three machines supply over four fifths of the last 1%, and most of them change from round to round. The hypervisor took 8% of a machine's CPU time at the median and 46% at the 95th percentile. Members on machines that were at most 70% busy, 71% of all, had a p99 of 0.97 s; those above 85% had 2.55 s. In the simulator, the last ones are those whose downlink idled 20 ms longer.

**What to do follows from that.** The healthy median is 1.3 times the limit, and mostly the link. The tail is machines that are short of CPU, so members and hubs need less to do. After faults they mostly wait, as the next section shows.

## What the faults showed

No check failed: every live member accepted all 36 rounds, and new clients fetched all 35 acknowledged references after the publishers, all hubs and half of the members had died. The checks have no deadlines, though, and the run found these delays.

- **A third of the members accepted nothing for up to three minutes after the cold start**, which is [P620](../bugs/bug-p620-record-check-after-a-large-cold-start.md). Copying the files took longer than planned, so the nodes started 30 s late and the first fault came only 58 s after the first round. Rounds 1 to 15 therefore say little about the tail, and no p99 of the 10% faults was obtained.
- **The seal is the bottleneck after a fault.** The median member waited 0.43 to 0.64 s for it with 10% dead, 0.24 s in three healthy rounds after one hub's restart, and 0.21 to 0.40 s with four hubs. The acknowledgement took 1.4 s in healthy rounds, and 3.2 to 6.3 s with four hubs. [Most of those waits](../decisions/acknowledgement-path.md#the-seal-with-6000-real-members) came with the cold start or with stolen CPU time on the publisher's host.
- **Losing 36 hubs and four columns' custodians** took 2.99 s at p99, and the next rounds 1.29 to 1.52 s.
- **610 simultaneous custody rises** each need three fifths of the voters, and all dialed them in one order. After a minute about 350 of the 470 surviving ones had finished.
- 13 to 27% of the members reported `quorum_at_risk` while all voters were up. Its onset matches the members of P620, which had dialed all voters during three faults; an unwatched member dials a failed one again only every 5 s.

## The second run

**The questions.** Is P620 gone at this size, and what do the 10% faults and the power loss cost without it? Do the late-hub reports, the shedding and the paced pushes, which were only simulated, help on real machines? The cluster must be the same as before.

9c812ea0 ran once through `timelines/short-faults.toml`, on a new cluster of the same shape; [the report](field-runs/6000-9c812ea0.txt) has every round. This time the fastest machine of two sites ran each publisher. The machines and timelines differ, and neither run was repeated, so small differences mean nothing. The tables are for the healthy rounds 6, 7, 8, 11 and 19. The members that later lost power have no trace of the first three. The simulated figures are seed 52's.

| Members, seconds after the release | Real: half | 90% | 99% | Last | Simulated: half | 90% | 99% | Last |
|---|---|---|---|---|---|---|---|---|
| Header | 0.064 | 0.090 | 0.123 | 0.585 | 0.061 | 0.075 | 0.084 | 0.096 |
| First chunk | 0.117 | 0.146 | 0.221 | 0.872 | 0.102 | 0.119 | 0.131 | 0.148 |
| Last custody chunk | 0.579 | 0.719 | 0.975 | 1.963 | 0.413 | 0.436 | 0.459 | 0.497 |
| Last sample | 0.826 | 0.909 | 1.131 | 2.594 | 0.664 | 0.675 | 0.689 | 0.726 |
| **Accepted**; the limit is 0.64 | **0.830** | **0.915** | **1.138** | **2.595** | **0.671** | **0.682** | **0.696** | **0.733** |

| A real member's mean seconds | Up to 90% | 90 to 99% | Last 1% |
|---|---|---|---|
| Wait | 0.826 | 0.970 | 1.520 |
| Waiting for the header and the first chunk | 0.115 | 0.144 | 0.218 |
| Downlink busy | 0.635 | 0.653 | 0.650 |
| Downlink idle, waiting for chunks | 0.072 | 0.165 | 0.632 |
| Verifying the last chunks | 0.002 | 0.006 | 0.019 |
| Waiting for the seal | 0.002 | 0.002 | 0.001 |
| Beside these: computing | 0.070 | 0.085 | 0.110 |
| Beside these: threads waiting for a core | 0.115 | 0.323 | 0.723 |
| Beside these: uplink busy | 0.559 | 0.503 | 0.343 |
| Beside these: on disk | 0.010 | 0.023 | 0.034 |

The long tail is 1.7 s. Their own machine explains 87% of the last 1%, and the rest waited for others' chunks. Over rounds 4 to 8, members on machines that were at most 70% busy had a p99 of 0.98 s, and those above 85% had 2.39 s. The hypervisor again took 7% at the median and 48% at the 95th percentile.

| Seconds | b9d9c555 | 9c812ea0 |
|---|---|---|
| The slowest member's first round after the cold start | 182 | 41 |
| Healthy: p50; p99 of the tables' rounds | 0.83; 1.25 | 0.83; 1.14 |
| Healthy acknowledgement | 1.2 to 1.5 | 1.2 |
| 10% die 0.2 s after a release: p50; p99 | 1.16; not obtained | 0.95; 1.52 |
| 10% lose power: p50; p99 | 1.42; not obtained | 1.01; 1.68 |
| A hub dies | 1.68 | 1.15 |
| A quarter is cut off; the worse of that round and the next | 1.62 | 1.49 |
| The first round after a failover | 1.49 | 1.29 |
| Thin columns, and 36 hubs die: p50; p99 | 2.01; 2.99 | 1.54; 1.90 |
| The next three rounds' p99; their acknowledgement | 1.29 to 1.52; 3.2 to 4.1 | 1.07 to 1.19; 1.5 to 1.6 |

**The answers.** No check failed, and all 24 acknowledged references were read after the final kills. The cold start is shorter but still takes three rounds; this timeline also has no fault that early, so the gain is not P620's fix alone. The faults are faster, the loss of hubs clearly. **The healthy median did not move, and neither did a member's computing or its downlink's busy time.** The false `quorum_at_risk` came back before any fault, so my explanation above was incomplete; it is [P621](../bugs/bug-p621-stale-dial-failures.md). The two clusters used 936 core-hours.

## What stands in the way

- **At the full size, the wait is 1.09 times its limit.** Of the 57 ms between them at p99, about 15 pass before the first byte and about 40 are an idle downlink. The target of 0.68 s needs a third of that. [The plan](../decisions/tree-plan.md) and [the slots](../decisions/dissemination.md) record the attempts.
- **On the cluster, the median is 1.3 times the limit and p99 1.8 times.** 87 ms of the downlink's time are packet overhead, acknowledgements and control messages, which are eight times as heavy as at the full size. The tail is machines whose CPU the hypervisor takes. Only less CPU time helps there, and [each known way](../decisions/cpu-in-the-field.md) adds delay elsewhere. One machine for each member would show the product's own tail, but needs three times the cores on offer.
- [Loss, shallow queues and symmetric NAT](hard-cases.md) cost more than any of this on real home links.

[The manual](../../docs/performance.md) has the other simulated figures of 9c812ea0. Two did not improve as their authors' seeds had suggested: `thin-columns` meets its target on one seed of three, and four hubs are 18 ms slower than none on one seed, which was not traced.
