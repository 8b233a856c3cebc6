# Pipelining a namespace, and room to catch up

This adds to [back-pressure](back-pressure.md).

## Pipelining

A submission did not start while a predecessor's round was undecided. With one namespace and rounds of 1 s, they alternated between 64 and 0 rows. The lab hid that, because each of its submissions had its own namespace. The scenario key `namespaces` now makes them uneven. Existing fault scenarios keep their workload.

| Option | Verdict |
|---|---|
| The index names the rounds that an entry depends on | Not built. Every reader, the gateway and the checker would need the rule, and one that missed it would list entries twice. |
| **The proposer counts a round only with those that it requires** | Chosen. Readers and formats are unchanged. It costs other namespaces a repetition of their data in such a round. |

A stalled round is given up only in favor of a later one that does not require it. With staggered namespaces there might never be one, so no round comes to require one that is over 6 s older. At the default interval nothing is pipelined, as before.

Simulated, 1,000 members, `kzg`, scale 1, rates not configured, 6 rounds, seed 41, one run each:

| Scenario in `scenarios/throughput` | Rows | p99 of the wait | Target |
|---|---|---|---|
| `2mb`, 8 uneven namespaces | 32.0 | 0.521 s | 0.55 |
| `8mb`, one namespace | 64.0 | 0.888 s | 0.95 |

`2mb-faults` had no violation with 128 members.

## Room to catch up

[faults-at-peak-load](faults-at-peak-load.md) has the present share and duration.

At 8 MB/s, live rounds take 73% of a link. Members that restart are a minority, whose sampling reports the publisher ignores. While enough of them say that they lack rounds, it now sizes rounds for 40% of the usual link instead of 80%. Rounds below that, as in both documented profiles on reference links, do not shrink.

`8mb-restarts`, simulated with 128 members, seeds 1 to 3. The last row is from a later main than the first two.

| Signal | p99 of the restarted members, s | Their longest wait, s | Mean rows | Violations |
|---|---|---|---|---|
| None | 17.3, 16.3, 23.0 | 22.5, 24.3, 24.1 | 62.9 to 64 | 2, 0, 6 |
| A member has sampled a round late | 5.7, 13.8, 20.8 | 21.7, 21.2, 21.9 | 56.3 | 1, 0, 2 |
| **A member lacks a round of the last minute that it has missed** | 2.3, 2.1, 2.3 | 15.3, 15.5, 2.4 | 49.9 | 0, 0, 0 |

The first signal was a wrong guess. It came only 12 s after the restart, since no missed round was finished earlier. The one violation that was examined was a storage deadline, which the checker holds to one interval in a simulation, although the promise allows 12 s. That rule was left as it is. Why a few waits still take 15 s was not traced.

One in 32 voters can halve a network that runs at its links' limit, by lying. They cannot lower it further.
