# Throughput under CPU overload

These runs belong to [the bound on open rounds](../decisions/open-rounds.md).

## Real processes

The tester's script runs all nodes on one core, with `sha256`, 6 rows and loopback links. 32 clients submit 60 kB each in a closed loop. It measures the throughput at an interval of 4 s, which the rounds' size limits to 192 kB/s,
and then sets the interval to a full round's CPU time divided by a factor. Each row is one run, while other work used the machine's other cores. Recovery is in intervals after the update back to 4 s.

| Build | Factor, members, publishers | Throughput, kB/s | Longest pause, s | Rounds in 48 s | Core-s per round | Failovers | Update back, s | Recovery |
|---|---|---|---|---|---|---|---|---|
| cf7e2472 | 12, 48, 2 | 0 | 48 | 211 | 0.23 | 2 | 42 | 11.9 |
| First bound | 12, 48, 2 | 64 | 11.2 | 188 | 0.26 | 0 | 53 | |
| | 50, 40, 2 | 135 | 12.0 | 192 | 0.25 | 0 | 30 | 0.8 |
| | 2, 48, 2 | 464 | 4.2 | 43 | 1.11 | 0 | 15 | 0.6 |
| Overtaken rounds count | 12, 48, 2 | 331 | 5.0 | 44 | 1.09 | 0 | 28 | 0.7 |
| | 50, 40, 2 | 278 | 3.7 | 29 | 1.65 | 0 | 32 | 0.7 |
| | 4, 64, 2 | 278 | 4.3 | 35 | 1.38 | 0 | 33 | 0.0 |
| Rows bounded, most timers slowed | 150, 48, 2 | 427 | 3.5 | 50 | 0.96 | 0 | 20 | 0.6 |
| | 6, 40, 3 | 565 | 3.1 | 62 | 0.77 | 0 | 15 | 0.6 |
| | 1.3, 48, 1 | 630 | 2.2 | 40 | 1.08 | 0 | 5 | 0.7 |
| Final, with the backoff of other control traffic | 3, 24, 1 | 823 | 2.6 | 102 | 0.46 | 0 | 8 | 0.9 |
| | 12, 40, 2 | 429 | 4.2 | 46 | 1.04 | 0 | 21 | 0.6 |
| Final, 96 clients | 12, 48, 2 | 354 | 5.1 | 32 | 1.50 | 0 | 32 | 0.2 |
| | 1.7, 48, 2 | 417 | 5.1 | 29 | 1.65 | 0 | 31 | 0.5 |
| Final, 1 client, whose baseline is 15 kB/s | 60, 48, 2 | 22 | 3.6 | 76 | 0.63 | 0 | 19 | 0.6 |
| Final, publishers and hub without a higher priority | 12, 40, 2 | 180 | 13.8 | 20 | 2.38 | 0 | 13 | 0.9 |

The core was 98% to 100% busy in every overload but that of factor 1.3, so the time goes into computing, and the limit is the core. The machine's other work changed the cost of a round by half between batches, so compare within one.
The two runs with 96 clients ran at the same time. If the one at factor 1.7 is the core's peak, factor 12 kept 85% of it. With 32 clients, factor 150 kept 68% of what factor 1.3 reached at the same time.
The commands ran on the same core, which is why the update back takes so long. The publisher's resident memory stayed under 370 MiB, and 1.7 s after a kill of the leader during an overload, the standby was ready.
A run with 64 members and 3 publishers is missing, because its baseline already overloaded the core.

## Stalled members

| Case, one run each | Before | After |
|---|---|---|
| 14 members run for 0.15 s every 4 s: `network update`; `registry add` | Not run | 29 s; 33 s |
| Every 8 s | Both fail after 21 s, and advise `--replace-committee` | 73 s; fails after 72 s, and says that the voters are slow |
| All 10 members pause four times for 2.2, 3 and 5 s, at an interval of 0.5 s: failovers without and with the 2 s for a heartbeat's reply | 4, 0, 0 | 0, 0, 1 |

## The simulator

`scenarios/throughput/cpu-overload.toml` has 128 members, 32 on each core, and 60 rounds at 0.2 s. Simulated members never notice their lag, so they shed no optional work, and rounds shrink to about 2 of 6 rows.

| Build | Waits p50, p99, s | Rounds without a certificate | Acknowledged | Violations |
|---|---|---|---|---|
| cf7e2472, seed 1 | never, never | 59 | 2 | 9,752 |
| The bound, seed 1, before the last three timers were slowed | 2.4, 5.7 | 0 | 53 | 0 |
| Final, seed 733 | 3.1, 8.1 | 0 | 51 | 0 |
| The second build with 2,000 members, 12 hubs, 24 rounds at 0.4 s, seed 902 | 3.7, 18.1 | 0 | 19 | 677 |

The last run did not collapse, but 6 submissions got a retryable error. The violations that the summary lists are members that stored a few columns of the early rounds after promise 5's deadline; the others were not examined.

With 1,000 members and seed 601, the first landed build had a p99 of 0.525 s in `throughput/2mb` and 0.876 s in `8mb`. Of `sweep` seeds 1 to 24, only 19 failed, as before.
