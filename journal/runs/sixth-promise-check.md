# Sixth promise check: slow links on real processes

Most of the code after 875f754 concerns slow, shared and flooded links, and most of its evidence came from the simulator.
This check repeats the [fifth](fifth-promise-check.md), which lists each promise with its rules, and adds a scenario with kernel-shaped links. Its author is a model that wrote none of the product.

**At a4e8a66, seven of eight runs passed. The new scenario failed:** 8 of 331 checks of members on slow links timed out, which promise 3 forbids.
No run on any commit lost data or gave a wrong answer, apart from the known fault of the 0c6ec55 client.

## Method

The network, the clients and the final kills are those of the fifth check: 44 real processes, `sha256`, 3 s rounds of up to 6 rows, and stores on tmpfs.
The host's load average peaked at 94 to 607 on 32 cores, so no time here is a benchmark. `upgrade` now also starts from 875f754.

In the new scenario, `links`, all nodes measure their links. Nine members get `tbf` queues on loopback, without propagation delay, after they have measured the unshaped link.

| Three members each | Link | Household traffic |
|---|---|---|
| Shared | 600 kbit/s up, with a queue of 100 ms | A TCP upload with Cubic |
| Flooded | 1.5 Mbit/s up and 12 Mbit/s down, with queues of 500 ms | 16 Mbit/s of UDP down, for 4 s in every 12 s |
| Falling | 10 Mbit/s up, and 500 kbit/s after 24 s, with a queue of 300 ms | A TCP upload with Cubic |

One member of each kind is then restarted, and another is wiped. Then the leader and a full-custody node are killed and restarted. This takes about 130 s.
Meanwhile two loops run `audit`, each time as a new client that reads two cells from every member. A running member must answer each read within the default 10 s, with the cell or `backfilling`.
Each running member is also expected to accept a round within 12 s of the first node.

## Results at a4e8a66

| Scenario | Result |
|---|---|
| `pauses`, `disks`, `minority`, `voters`, `rebuild` | Passed |
| `upgrade` from 0c6ec55, and from 875f754 | Passed. The client of 0c6ec55 showed uncertified entries, as before. |
| `links` | **Failed** by finding 1. Every other rule held. |

| Promise | Observation in these eight runs | Count |
|---|---|---|
| 1 | Acceptances with the right custody and samples | 35,478 of 35,478 |
| 1 | Verdicts on a minority's rounds during the partition | 253, none accepted |
| 2 | Served columns that matched their commitments | 91,442 of 91,442 |
| 3 | Custody sets that had not shrunk | 12,913 of 12,913 |
| 3 | Checks answered by members on unshaped links; on slow links | 1,209 of 1,209; **323 of 331** |
| 4 | Time until custodians served the columns that no node had | 1.4 s after the last restart |
| 5 | Accepted rounds with rows that kept 64 columns | 197 of 197 |
| 5 | Acceptances on slow links within 12 s | 292 of 292 |
| 6 | References fetched, certified and verified after the final kills | 1,063 of 1,063 |
| 6 | Requests with a revoked token that published | 0 of 1,518 |

The fifth check's eighth finding did not recur: none of the 23 audits of a loss by a later binary than 875f754 left a round undecided. One of the three by 875f754 did.

## Findings of the runs

The table has every run of `links`. All failed, and only by timeouts of reads. An audit with a timeout takes longer, so worse runs have fewer checks.

| Commit | Checks of slow members that timed out | Note |
|---|---|---|
| 875f754 | 23 of 204 | Six of nine members still estimated over 1 Gbit/s at the end. |
| 6b7813a | 6 of 399 | Before the corrections below |
| 6f5d131 | 8 of 384; 14 of 211 | The second run began with higher estimates, about 1.6 Gbit/s. |
| 5e44c1b | 29 of 204; 19 of 252 | Finding 2. In the second run, which omitted the final kills, six slow members had the race detector. It reported nothing. |
| 3f9330f | 25 of 183 | Finding 2, traced |
| 1b7f1bf | 8 of 445 | Finding 2 fixed |
| a4e8a66 | 8 of 331 | |

1. **Reads time out after an uplink falls far below its estimate. This is open.** At a4e8a66, six of the eight came within 22 s of a fall, and two within 30 s of a restart on a slow link.
   A node shapes its packets only once its estimate has followed the fall. The two after restarts were not traced.
2. **An estimate could never follow a fall,** from 54a6d13 on, in 3 of 3 runs. An evenly spaced burst from before the fall had no age, and set a floor for every later overflow.
   One member on 600 kbit/s got down to 2.5 Mbit/s, returned repeatedly to 145 Mbit/s, and failed reads until the end. Fixed by 1b7f1bf, and absent from both runs since.
3. **One rebuilt column came late,** in `rebuild` at 6b7813a, where the six older scenarios passed. A custodian served it after 10.1 s, and the column's two other custodians after 1.2 s.
   That misses the check's three rounds of 3 s, but not the promised 24 s. It was not traced, and did not recur in three later runs or in two at 875f754.

## Findings of reading and use

| Finding | Outcome |
|---|---|
| The shaper copied handshake packets below QUIC, so a spoofed packet could draw up to nine times its size toward a third party, instead of three. | Fixed by f257df7 |
| A client behind NAT sent its keep-alive after 25 to 30 s, when mappings commonly expire. | Fixed |
| A starved full-custody node dropped requests for attestations for an interval, and so did not forward them. | Fixed. A starved member still does so. |
| An inbound member changed its class in the shaper twice, and lost its queued packets each time. | Fixed: once |
| `node` validated after each flag, and so refused a valid combination. | Fixed by 0360b9c |
| A client repeats its handshake about 80 times to a silent address, which a member's record chooses. That is 96 kB for each dial, and at most 480 kbit/s in total. | Open. It can fill a client's own slow uplink while many nodes are dead. |
| A node whose first start has a clock that is far off, and that restarts with the right time before it catches up, samples the whole window. | Open. It costs only bandwidth. |

The [review of changed tests](test-reviews.md#tests-rules-and-models-that-changed-after-875f754) covers the checker and the simulator's model.

## Corrections to the check

The first run of `links` did not reach the state that it aims at. Its nodes had a devnet's fixed rates and did not measure their links, and the bursts' socket blocked before any queue overflowed.
Both were corrected, and a run is now incomplete unless all nine queues dropped packets. No limit or timing changed. No other model has reviewed these corrections.

## Not covered

Everything that the fifth check omits, apart from slow links. Propagation delay, random loss, TCP downloads, and slow publishers or full-custody nodes.
Full-size rounds on slow links, old and new versions together on them, and controlled CPU starvation. The findings of reading were not reproduced, apart from the one about flags.
