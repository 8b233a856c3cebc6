# Runs on separate machines

[The manual](../../docs/performance.md) has the methods and the current figures, and [first-release-figures.md](first-release-figures.md) the earlier ones.

## 256 one-core machines

Each run starts a new network, and uploads a random file after 24 s. The first full round is released after 34 s, so it depends on the first link measurements.
Clock offsets were measured and corrected. All processors had AVX-512 IFMA. Waits are in seconds, and the runs are in the order in which they ran.

| Commit | Design | p50 | p99 | p99 by round | Member core-s per round | Bytes per useful byte |
|---|---|---|---|---|---|---|
| 0246dc9 | `forest` | 0.958 | 1.118 | | 0.474 | |
| 9e3270c | `forest` | 0.717 | 0.807 | 0.80, 0.78, 0.79, 0.84 | 0.231 | 1.09 |
| 9e3270c | `gossipsub` | 2.581 | 3.280 | 3.28, 3.33, 3.25, 3.16 | 0.748 | 4.47 |
| 7284414 | `forest` | 0.714 | 0.814 | 0.80, 0.87, 0.75, 0.77 | 0.236 | 1.09 |
| 0246dc9 | `forest` | 0.976 | 1.162 | 1.19, 1.12, 1.15 | 0.476 | 1.05 |
| 7284414 | `gossipsub` | 2.610 | 3.351 | 3.39, 3.32, 3.23, 3.36 | 0.767 | 4.45 |
| 7284414 | `forest` | 0.729 | 0.843 | 0.90, 0.79, 0.79, 0.84 | 0.238 | 1.09 |
| 0246dc9 | `forest` | 0.972 | 1.159 | 1.17, 1.20, 1.15 | 0.475 | 1.05 |
| 7284414 | `gossipsub` | 2.575 | 3.378 | 3.51, 3.20, 3.31, 3.38 | 0.759 | 4.43 |
| 7284414 | `forest` | 0.714 | 0.848 | 0.89, 0.84, 0.81, 0.78 | 0.234 | 1.09 |

At 0246dc9 the publisher and the full-custody nodes were told their rates. The publisher's CPU per round fell from 28 to 4 core-s, and a full-custody node's from 1.8 to 0.9.

The p99 misses 0.75 s. [The roofline](../decisions/capacity-overlay.md#the-roofline) allows a median of 0.685 s, and the simulator gives 0.684 and a p99 of 0.719 for this network.
The rest is probably the jitter of senders that share one core with a tunnel; it was not separated from other causes.
A member's CPU misses 0.20 core-s: in a profile, KZG takes 40% and system calls 24%, and an idle node uses 0.09 core-s per interval.

| Links or fault | Commit | p50 | p99 | p99 by round |
|---|---|---|---|---|
| All nodes restart | 9e3270c | 0.716 | 0.832 | 0.86, 0.78, 0.78, 0.76, 0.96 |
| 25/5, queue 250 ms | 9e3270c | 1.467 | 1.584 | 1.60, 1.58, 1.58, 1.58 |
| 30% at 10 down | 9e3270c | 0.714 | 1.621 | 1.63, 1.62, 1.66, 1.61 |
| 20% 25/2, 45% 25/5, 25% 100/10, 10% 100/100 | 9e3270c | 1.241 | 1.801 | 2.12, 1.80, 1.43, 1.29 |
| The same, told the rates | 9e3270c | 1.143 | 1.479 | 1.52, 1.21, 1.21, 1.23 |
| 100/20 | 9e3270c | 0.765 | 0.831 | 0.83, 0.84, 0.82, 0.82 |
| | 7284414 | 0.841 | 0.946 | 0.93, 0.97, 0.94, 0.92 |
| | cd2006a | 0.737 | 0.807 | 0.79, 0.80, 0.87, 0.78 |
| 100/100 | 9e3270c | 0.422 | **5.330** | 5.35, 0.50, 0.53, 0.45 |
| | cd2006a | 0.398 | 0.467 | 0.47, 0.47, 0.45, 0.46 |
| A round every second, 59 rounds, during which programs were copied to every machine | 9e3270c | 0.754 | 1.235 | |
| The same, 147 rounds; one machine's tunnels were failing before the run | cd2006a | 0.746 | 0.940 | |

### Fast links on a busy core

The simulator did not predict this fault. At 100/20, one member in nine measured a downlink of 1.3 to 100 times the true rate. The likely cause is that a busy core reads a probe in batches:
the longest run of arrivals then looks too short, the probe grows to its 3.7 MB limit, and there the batch's rate was accepted. These probes overflowed the queues.
The 5.35 s round is the time that a publisher needs at the assumed 25 Mbit/s, so its own probes had probably all been discarded; no log shows that.

| Change | 100/20: measured over true downlink, p95 and maximum | Queue drops | p99 |
|---|---|---|---|
| Before | 10.6, 100 | 0 | 0.83 |
| Time the whole burst once the probe is at its limit (7284414) | 1.5, 38 | 27,627 | 0.95; the publisher measured 188 Mbit/s |
| Do so at any size, and keep an overflowed probe as a lower bound (cd2006a) | 2.0, 3.7 | 2,999 | 0.81 |

The first change made the probe size oscillate below its limit. The mixed links were not run again.

## 1,000 machines

All runs are from 79cf630, at scale 8 with `--member-threads 1 --preload-directory`. Publishers and full-custody nodes had a 4-core machine each, and members shared one-core machines.
A rehearsal with 150 members, six to a core, had no violation, with a real power loss and a partition. Its machines were saturated with both `kzg` (p50 1.47 s) and `sha256` (1.05 s), so the large runs used `sha256`.
Two cores per machine were not affordable.

**`reference` with 6,000 members failed.** The p50 was 7.6 s, and 442 of 30,000 waits never ended. All five rounds were certified, in 7.8 to 10.7 s, and both recoveries succeeded.

| Violations | Kind |
|---|---|
| 739 | Promise 1: not accepted by the deadline |
| 414 | Promise 3: a read timed out, or was `backfilling` after the deadline |
| 339 | Promise 5: a custodian lacked a column one round after the first acceptance |
| 212 | The lab's own requests timed out, or it had too few answers |
| 8 | An answer changed, or named an unreleased round. All are on two stalled machines, a minute or more after the next run had begun. |

They concern 282 nodes on 131 machines. On 80 machines even loopback requests timed out, and at any time 30 to 40 had failing tunnels. That does not explain the median:

- Only 23% of the uplinks and 14% of the downlinks had been measured to within 30%. Most members still assumed 25 Mbit/s on a 3.1 Mbit/s downlink.
- They received 5.0 bytes per useful byte, with 1.26 million queue drops, and spent 0.65 core-s per round.

The probable loop is that a saturated core delays pings, delayed pings abort probes, and an unmeasured member requests too fast, which costs more CPU. Every member also replaces its record
in the first minute. The rehearsal did not show this, and it is not fixed. CPU alone may explain much of it: simulating 1,000 members at this density with `--host-slowdown 4` gives a p50 of 6.0 s and 2.8 bytes per useful byte, although they do measure their links.

`restart-churn` and `thin-columns-rebuild` followed at once with the same seed, and so the same keys. That was a mistake: four machines were still running `reference`, and their nodes passed its chain to the next network.
All 362 unreleased header hashes in the report of `restart-churn` (25,693 violations) are those of `reference`. Neither run released a live round, and the series was stopped. Why the publishers stayed silent was not established.

The other runs in the manual have three members to a core, a startup of 45 s, and leave out 136 machines that had stalled or lost tunnels. The four with 600 members ran at the same time on separate machines.

- In `restart-churn`, one machine lost power and three were cut off for 22 s. Three members on those stored a round too late for promise 5. The partition was declared at the time at which it was requested, but the waits show that it began about 30 s later. With that inferred time the merge has no violation; no independent record confirms it.
- The first round of 2,400 members began before every node had finished connecting. Members ended with 413 peers and up to 105 MB, far more than the 131 peers of the full-size runs; the cause was not examined.

## Sweeps

| Commit | Seeds | Failed |
|---|---|---|
| 7284414 | 30,001 to 31,750 and 32,001 to 32,500 | 17 of 2,250 |
| 79cf630 | 40,001 to 42,000 | 8 of 2,000: 40024, 40106, 40363, 40587, 40621, 40875, 41634, 41809 |
| 59fd3d4 | 50,001 to 50,150 | 0 of 150 |

The `sweep-findings` entries have the causes. 40587 and 41809 were not examined; their messages are those of 40621 and 31085.
After the last fix, the independent promise check passed all 18 scenarios at fea77d8 (seed 8251), with 674 acknowledgements, 56,395 columns served and 3,061 fetches.

## Simulations

The 6,000-member figures are from 9e3270c, and none had a violation. The 24,000-member one is from 79cf630, with two rounds.
