# Reporting losses and stalls

## Problem

With two acknowledged rounds unrecoverable, a publisher's status said `healthy` and `No problems` beside 162 missing columns. Health ignored unobtainable columns on purpose,
because a withheld round leaves the same trace. A publisher was also healthy while every submission failed, because its empty rounds were accepted.

## Loss

Reporting every unobtainable round that a checkpoint counts would be immediate, but wrong for a member whose own columns are gone while 64 others exist.
So such a round is only a suspect, and the node reads one row of it as a client would. Only a read that fails gives `data_lost`. A member reads one suspect per check, about 130 kB, and a full-custody node 32.

On a devnet of real processes (12 members, one full-custody node, `sha256`, one row every 500 ms, loopback, a busy shared host), one segment was truncated by 3% on all but six members.
The publisher and a damaged member reported the loss 55 s after the restart, of which the read's timeout is 30 s. The publisher and the full-custody node named both rounds.
An intact member stayed healthy, since it knows nothing. That is why one node's report raises the alert, and why `audit --all-rounds` is still needed.
That trial also showed `No problems` during the 55 s, so suspects now appear under `backfilling`.

`/readyz` ignores `data_lost`. Otherwise one lost round would take every full-custody node out of its load balancer for 18 days.

## Stalls

The component that waits for signatures names the members whose signatures it lacks. None of them sees a publisher that gives up every round with data and commits the empty ones,
so the node also measures how long the queue has waited since a checkpoint last counted data. The age of the oldest submission alone would flag every large upload.

## Smaller decisions

- **Disk forecast.** The moving average started from the first round that the process saw, which is usually empty. It is now the mean of the last 256 stored rounds, without a new network's leading empty ones.
  One 50 kB file on a new network with 2 s rounds then forecast 226 GB for a moment, so `disk_low` waits for 64 rounds.
- **Unmounted volume.** A marker inside the store cannot tell a missing volume from a wiped one. The data directory records the store's mount point instead.
  A bind mount within one file system is not recognized, and neither is a mount point that already holds an old store.
- **An outage across a restart.** Until a new round arrives, the age of the newest one comes from the wall clock. A clock that runs ahead therefore warns for up to one interval after a start.
