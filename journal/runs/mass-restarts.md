# Where the time goes after a mass restart

With 2,100 real members on crowded hosts, the first round after a restart of all nodes had a p99 of 13 s, and that after 44% returned one of 15 s. When 45% restarted, almost half of them wiped, the median was 5.4 s. A healthy round there took 0.8 s, and the links need 0.59 s. [The decisions](../decisions/first-dials.md) followed from these tables.

## Method

All figures are simulated, one run each: scale 8, `sha256`, 12 hubs with 2 cores, round trips of 30 to 100 ms, measured rates, and 43 single-threaded members on each 8-core host (`--host-cores 8 --dedicated 13 --tunnel-cpu 10us`).
The simulator was patched to exchange the directory above 320 nodes, because it otherwise skips the record check, and to record each node's stages. It charges no CPU time for a process's start or for the signatures of records.
`--host-slowdown` 2 to 4 gives healthy medians of 0.79 to 0.86 s, so that figure does not tell which fits the real hosts. Starts are spread over 1 to 2 s, and the events come about 45 s after the network's start, unless stated. Times are p50 / p90 / p99 in seconds.

**The simulator does not reach the real 13 to 15 s, or the median of 5.4 s.** It shows what members wait for, and not how long they will on real hosts.

On real processes (cf7e2472, 100 members on 4 cores, loopback), a restart cost a member 0.16 core-seconds by the first sample and 0.28 after 10 s, mostly while it connected. `colonnade version` takes 0.01. A profile of 12 members had no function of the product above 1%, so the start's code was left alone.

## Before: cf7e2472

600 members, slowdown 3, seed 1, about 30 s after the network's start.

| Since the node's start | All restart | 45% restart: intact | 45% restart: wiped |
|---|---|---|---|
| First peer | 0.2 / 0.4 / 0.7 | 0.2 / 0.2 / 0.2 | 0.1 / 0.2 / 0.3 |
| 95% of the directory | | | 3.8 / 4.2 / 4.8 |
| A hub | 0.5 / 1.0 / 1.3 | 0.4 / 0.4 / 0.5 | 5.6 / 6.6 / 7.5 |
| 50 peers | 2.0 / 2.3 / 2.5 | 2.3 / 3.1 / 3.8 | 4.8 / 6.2 / 7.1 |
| All parents | 7.4 / 8.7 / 12.3 | 4.0 / 4.9 / 5.3 | 12.5 / 15.9 / 16.6 |
| **Record check** | **10.7 / 11.9 / 12.4** | 1.5 / 3.2 / 4.1 | 4.2 / 4.8 / 6.2 |

| Since the release | All restart | Intact | Wiped |
|---|---|---|---|
| Last chunk | 1.5 / 2.5 / 3.5 | 1.2 / 1.7 / 2.5 | 3.4 / 4.5 / 5.7 |
| Seal and receipts | 1.7 / 1.7 / 1.8 | 1.1 / 1.3 / 1.5 | 4.1, or a certificate |
| Accepted | 5.2 / 5.8 / 6.0 | 1.2 / 2.0 / 3.2 | 3.8 / 5.0 / 6.1 |

After a restart of all nodes, the median member had everything at 1.7 s and waited 3.5 s more for its record check. The release came about 5.8 s after the median start, so the election is not part of the wait. A wiped member waited for the directory, of which 3 s were pauses for rounds.

## Before and after

Seed 77, which was not used before. "First" is 257550ec, and "both" is a6e0bbbe; they also contain other changes since cf7e2472.

| Event; members; slowdown | Measure | cf7e2472 | First | Both |
|---|---|---|---|---|
| All restart; 2,100; 2 | Record check | 4.5 / 5.2 / 5.6 | 2.7 / 3.6 / 3.9 | |
| | Accepted | 1.25 / 1.34 / 1.48 | 0.87 / 0.91 / 0.99 | |
| All restart; 600; 4 | Record check | 8.6 / 9.6 / 10.6 | 11.0 / 12.2 / 12.7 | 4.3 / 5.4 / 6.3 |
| | Accepted | 4.29 / 4.41 / 4.92 | 3.76 / 4.28 / 4.56 | 1.83 / 4.18 / 4.83 |
| 44% return in the 2 s before a release; 600; 4 | Their record check | 1.9 / 3.5 / 4.3 | | 0.8 / 1.1 / 1.6 |
| | Accepted, all members | 1.38 / 2.15 / 3.05 | | 1.23 / 1.65 / 2.15 |
| 45% are killed before a release and start 0.5 to 1.5 s after it; 2,100; 2 | Accepted, all members | 0.92 / 6.28 / 8.34 | 0.89 / 5.93 / 8.79 | |
| | The intact ones of those | 2.93 / 3.44 / 5.20 | 2.80 / 3.17 / 3.64 | |
| | The wiped ones | 6.28 / 7.70 / 9.09 | 5.93 / 7.26 / 9.44 | |
| | Their directory, since the start | 5.7 / 6.2 / 7.0 | 3.9 / 4.6 / 5.7 | |
| | Chunks that the others received, of 96 needed | 154 / 269 / 381 | 103 / 266 / 337 | |
| Cold start; 600; 3; seed 1 | Record check (p99; last) | 9.2; 14.5 | | 6.8; 9.1 |
| | First round, which is empty (p99; last) | 0.32; 4.18 | | 0.24; 0.26 |

## What stands in the way

- **At a slowdown of 4, the p99 after a restart of all nodes is still 4.8 s.** Those members lack custody chunks until then, and a tenth had no parent in 3 of their 48 trees. Timeouts that grew during the handshakes probably delay the repair; that was not traced.
- **A wiped member that starts during a round gained almost nothing at 2,100 members.** It needs 420 kB of records and 210 kB of chunks, which are 1.6 s of its link, and takes about 5 s. It dials hubs only once it has 95% of the directory.
- A cold start of 1,200 members (257550ec, slowdown 3) had the directory after 7.7 / 8.9 / 13.1 s, and at the last member after 18.6 s. That tail was not traced.
