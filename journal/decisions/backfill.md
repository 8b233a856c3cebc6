Superseded by [retention-floor](retention-floor.md) for the pruning rules.

# Backfill

Unless stated otherwise, figures are from the simulator (virtual time, so host load does not
matter), with `kzg` costs, `forest`, reference links and one seed.

## Progress is derived, not recorded

Shipped PeerDAS clients kept a backfill cursor, and lost data when it disagreed with the disk: a
count raised across a restart left it at "complete". We keep no cursor. A survey reads the store's
index in pages of 64 rounds and keeps a few bit sets for each incomplete page. Joining, downtime, a
rise and damage differ only in which pages are surveyed again.

The price is a survey at every start. Measured on the real binary, one member without peers,
129,600 retained rounds of one `sha256` row (2.3 GB), files evicted with `posix_fadvise` (the
virtual machine's host may still have cached them), load average 12 to 14 on 32 cores, three runs:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `/readyz` answers | 0.04 s | 0.04 s | 0.04 s |
| Read of a round 100 above the oldest | 2 ms | 6 ms | 2 ms |
| CPU in the first 4 s, survey included | 0.49 s | 0.51 s | 0.54 s |
| Peak resident memory | 28 MB | 27 MB | 27 MB |

The first run also pruned 5,000 expired rounds. Half a core-second in the background did not
justify a persistent summary, so none was built.

## Pacing

The target is 85% of the spare downlink, with live rounds within 1.5 s for a member that rises
from 8 to 16 columns. Ten of 256 members rose over a history of 300 rounds; the table covers four
rounds, so 40 waits. Each row changes one thing from the first version: 97% of the downlink, range
replies of up to 64 KiB, a window of 1 s, and a pause around each release.

| Variant | Scale 1: share, p50, max | Scale 8: share, p50, max | Scale 8: downlink drops a round |
|---|---|---|---|
| First version | 94.4%, 1.02 s, 1.18 s | 91.7%, 1.20 s, 2.83 s | 373 |
| No pause | 95.4%, 2.72 s, 3.47 s | 91.7%, 2.67 s, 3.20 s | 1,734 |
| Window of 250 ms | 94.0%, 1.01 s, 1.17 s | 89.8%, 1.21 s, 3.04 s | 320 |
| Range replies of up to 20 ms | 94.4%, 1.02 s, 1.18 s | 93.5%, 1.16 s, 1.62 s | 111 |
| 92% of the downlink | 89.4%, 1.01 s, 1.21 s | 88.7%, 1.14 s, 1.36 s | 117 |
| **Chosen: 20 ms and 93%** | 90.4%, 1.01 s, 1.16 s | 89.3%, 1.16 s, 1.65 s | 113 |

- The pause costs one point of throughput and is worth 1.7 s of latency.
- The first guess for the tail at scale 8 was the window. It was wrong. A 64 KiB reply is 170 ms of
  a 3 Mbit/s link, more than its queue holds, and a full-custody node sends it in one burst.
  Small chunks also carry more overhead than the pacer's 8%.
- The two fixes did not add up, and a maximum of 40 waits is noisy. Scale 8 still misses 1.5 s in
  its worst wait.

The pause first ended a third of an interval after the header. Extending it while chunks keep
arriving took the worst wait of members rising to 32 columns, in `custody-change` at scale 8, from
7.2 s to 6.4 s. Without any history to backfill it is 4.5 s, so most of that tail is dissemination.

With the downlink configured at 1 Gbit/s on a 25 Mbit/s link (48 members, 48 rows), a member stored
99% of the bytes it received, and accepted live rounds in 1.4 to 2.9 s.

## What went wrong

- **Rebuilding after a partition.** A member that came back from isolation downloaded 1.17 times
  what it lacked. Its dials had failed, so every custodian was in backoff, and it asked for stripe
  rebuilds of columns that were plentiful. An isolated node now asks for none, and the first
  connection after isolation clears the dial backoff.
- **Quadratic scheduling.** With 700 unobtainable rounds, every reply made the downloader search
  sources for all waiting columns: 90% of the test's 11 to 14 s of CPU. Passes are now at least 5 ms
  apart and skip columns whose sources are busy; the test takes 1 to 2 s.
- **Stalled readers.** Forty paused readers blocked a healthy one for more than 5 s. Each
  disconnection freed just enough budget to end the contention, so only one went per second.
  Contention is now judged once per sweep.
- **Refusals as an amplifier.** A 30-byte request for 64 rounds of 128 columns causes 8,192 results
  that the uplink barely limits. Refusals and partial reads are now paced in total.

## An old rebuilt round behind many failing rounds

With more than 256 newer rounds withheld, custodians got an old rebuilt round long after the 24 s of
promise 4. A trace of each member's state when `ColumnsAvailable` arrived (24 members, 600 withheld
rounds) showed the cause. At seven of the eight members printed, the round was neither loaded nor
deferred: a new pass had cleared the deferred bits, and the round awaited its turn. `handleAnnouncement`
ignored that state. The first request to the full-custody node left 17 to 25 s later and was answered
within a second, so the sources' queues, the other suspect, were not the cause.

Time from the full-custody node's completion until every member has its columns, for 48 rows:

| Scenario | Withheld rounds | Before | After |
|---|---|---|---|
| 24 members, the holder of the 64th column returns | 200 | 3.8 s | 1.5 s |
| | 600 | 32.3 s | 0.9 s |
| | 4,000 | over 180 s | 1.2 s |
| 24 members, 64 columns are written to the full-custody node's store | 600 | 28.1 s | 1.8 s; 1.2 s with another seed |
| | 4,000 | over 40 s | 1.1 s; 1.3 s with another seed |
| The same with 64 members | 2,000 | not run | 3.8 s |

An earlier patch loaded waiting rounds only while `failingCount` was at its limit, and kept no
announcer for them. It reached 29.7 s behind 600 rounds.

The fix loads any announced round at once, and has four more parts. Each was removed in turn from
`TestRebuiltRoundReachesCustodiansBehindManyFailingRounds`, whose relayed case takes 1.0 s with all of them:

| Part | Why | Without it |
|---|---|---|
| A table of 256 announcers, each kept for two intervals | A round without a task forgot its announcer, and one failed attempt deferred it again. The relay also depends on it. | Over 24 s |
| `PriorityRetry` | A full-custody node's retries shared `PriorityPrompt`, newest first. With one slow source, 94 failing rounds starved an older one that had 64 columns stored. | Over 24 s |
| Relaying the announcement | The serving component remembers the newest 64 refusals, so the old round had no second hop. | Over 24 s |
| Restarting a queued fetch | A fetch keeps the priority that it started with. | No change in the test. In 27 variations of backlog, duration and downlink it mattered once: 9.0 s against 3.8 s. |

Raising `maxFailingTasks` or the serving component's 64 was not tried: either only moves the threshold.

Not fixed: nobody announces columns that were stored all along, so a full-custody node gathers an old
round only when its pass gets there. From its start, with four members of 32 groups as sources, that
took 19.5 s behind 600 withheld rounds and over 30 s behind 4,000, before and after this change. A
repair of a deferred round also waits for the next pass. A bound that is independent of the backlog
probably needs a message that lists the stored rounds of a range.
