# Keeping an advertisement from shrinking

## Problem

A node's advertised columns must never shrink for a retained round, through rises, falls, crashes, wrong
clocks and an empty or old disk.

## Design

The history is a step function of the round number that only falls from left to right, because a rise
applies to all rounds. It has at most 121 steps, so old steps are never trimmed, and the count at round 0
never falls. Records are ordered by that count before the sequence number. Two alternatives were rejected
by argument, not built:

- Order by sequence alone: a wiped node that meets only other wiped nodes signs a few records and
  overwrites its real advertisement everywhere.
- Use the time as the sequence: the same, with the first record.

A fall starts a hold, which ends after one window by both the clock and the round count. The hold starts at
the next live round, not at the local newest one, which is stale after downtime.

An old disk cannot be told from an intact one, so every start asks peers first. With real processes on
loopback that took 41 ms (one run, from the log).

## What failed

- **Writing a fall before applying it**, as for a rise. `TestAdvertisementNeverShrinks` failed on 2 of 20
  seeds: while a slow write was in progress, further rounds were answered at the high count, and a crash
  then brought back the fall from disk. A check after the write had been meant to cover this, but a crash
  skips it. The rule is now that the disk is never lower than memory: a rise is written first, a fall is
  applied first.
- **"Live" meaning the successor of the last round, half an interval later.** Round 1 passed as the successor
  of "none", so a node catching up from the start began its hold in the past.
- **Answering `GET /v1/node` at once.** Following the documentation by hand, a wiped node reported 16 columns
  in its first reply and 40 in the next. The reply now waits for the recovery, for at most 3 s of uptime.

## Known limits

- A wiped node that reaches no member for 3 s reports its lower count in `/v1/node`, flagged
  `is_custody_provisional`. Column requests still get `backfilling`. See [slow-links.md](slow-links.md) for why this stays.
- A rise that reached no peer before the disk was lost cannot be recovered.
- An offer made through the API is lost with the disk. The count then falls after one window.

## Disk check

Refusing a rise unless a whole window of full rounds fits would refuse nearly every rise on a small or young
network: 8 more columns are 104 GB. The check uses the retained rounds plus 300, at the mean row count of the
last 256 rounds. `status` warns separately about the whole window.
