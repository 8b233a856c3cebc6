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
