# P707: backfills missed their deadlines on busy cores

**Found by** [the seventh promise check](../runs/seventh-promise-check.md). Wiped full-custody nodes needed twice the checker's deadline while two scenarios shared saturated cores. One pair of runs, 25 against 19 s, suggested a regression.

**There is none.** The same case was simulated on three commits: a publisher, 2 hubs and 20 members on one host with 5 cores, unmeasured links of 1 Gbit/s, and `kzg`. Both hubs are wiped and download 60 rounds of 6 rows, 96.6 MB each. With live rounds, one of 6 rows is released every 2 s. "Slowdown" multiplies the modeled CPU times.

| Live rounds; slowdown | Measure | a6211bf | 754bae65 | After cf7e2472 |
|---|---|---|---|---|
| None; 1 | Duration | 8.8 s | 9.3 s | 8.9 s |
| | Chunks that a hub received | 97.7 MB | 97.8 MB | 97.8 MB |
| | Its link probes | 71 MB | 28 MB | 64 MB |
| | Its messages, probes included | 53,448 | 40,397 | 51,010 |
| | The host's CPU time per stored round | 0.46 s | 0.44 s | 0.45 s |
| Yes; 1 | Duration, three seeds | Not run | 9.9 to 11.3 s | 9.9 to 12.6 s |
| Yes; 2 (93% busy) | The same; one seed for a6211bf | 28.8 s | 23.9 to 29.1 s | 25.8 to 26.2 s |
| Yes; 3 (98% busy) | The same | 89.7 s | 71.9 to 80.2 s | 73.2 to 87.3 s |

Seeds differ by up to 27% on one commit, about as much as that pair did. The simulator charges modeled CPU times, so it would miss code that does the same work more slowly. Real processes were not compared.

**Cause.** New rounds go first, and backfill gets the CPU time that they leave. At a slowdown of 3, the backfill's own work is about a fifth of the host's, and a hub pauses it for rounds half of the time. Its duration is then nine times that on idle cores. The checker's deadline assumes 25 Mbit/s, whatever the cores do. A wrong guess was the downlink estimate: it was above 650 Mbit/s at the end of every run. At a slowdown of 4, where rounds overlap, a hub's does fall to 25 Mbit/s at times, on all three commits.

**Open.** A backfill on saturated cores stays slow, and a later record check missed its deadline again. A share of the CPU for old rounds would delay the new ones, which have stricter deadlines, so none was tried.

Of the two seeds under this ID, 973481 was [fixed earlier](../decisions/fault-repair.md). 986054 is a backlog on a slow link, 0.6 s late, and belongs to P2 in [the slow-link seeds](../runs/slow-link-seeds.md). Neither was replayed.

**Test.** `TestWipedHubDownloadsEachChunkOnceWithBoundedWork` bounds the chunks, the other messages and the modeled CPU time per round. It guards against a regression, and there is no fix that it fails without. `TestBackfillOnBusyCoresMissesNoDeadline` is expected to fail.
