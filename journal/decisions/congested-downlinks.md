# Congested downlinks

Here the node's own traffic fills its downlink. Figures are simulated unless a line says otherwise. Any change reorders a simulation, so differences of a few violations are noise.

## A backlog after an outage

In some sweep seeds, a member with 24 columns returns from a partition or restart on a downlink that has fallen to 750 kbit/s (scale 8). The custody of three rounds needs 11 s of that link, and 70 handshakes another 4 s.
Counts of its chunks by round showed three causes:

- The estimate stayed at 3 Mbit/s for up to 20 s. Overflow samples counted only datagrams, so they were ignored while backfill used QUIC.
- Lost packets made requests time out and sources suspect, so up to half of the chunks were duplicates.
- The newest round's samples and temporary columns went before the custody of earlier rounds, whose deadline is much nearer.

The 15 seeds with the latest custody, out of 768:

| Change, on top of the one before | Seeds that fail | Violations |
|---|---|---|
| None | 13 | 85 |
| Persistent loss bounds the estimate by the rate of all packets and suspends request timeouts, and the request window prefers custody | 14 | 83 |
| Samples wait for custody | 12 | 66 |
| Backfill waits for the custody of the rounds in memory, and congestion needs no rise of the round trip | 12 | 63 |

**That did not fix these seeds.** Of 19 other seeds that had failed on late custody or sampling with a fallen downlink, 7 still failed. Unrelated changes lie between all these runs.

The rise of the round trip was dropped because a restarted node measures its smallest round trips behind the full queue.
Deferring the samples at first made the round seem stalled, so backfill fetched them with the highest priority.

With 128 members at scale 8 and two seeds, `reference` and `mass-failure` did not change, and the p99 of `home-links` went from 2.7 and 2.4 to 2.2 and 2.5 s.
That of `asymmetric` rose from 1.8 to 2.4 and 2.7 s, because all its members counted as congested and deferred their first samples. It is 1.8 s again since only unusually slow uplinks count.

Causes that remained: other members' uplink probes at a member whose record is stale, samples that are reserved before the fall is known, and backfill that starts with the oldest recent round.

A full downlink also paused backfill's requests for due custody, for as long as the next round lasted. One at a time now passes.
In 10 hard seeds, with other changes in between, the violations fell from 73 to 32, but 8 seeds failed against 7.
Limiting a restarted node to six requests until replies arrive added nothing (39 violations in 7 seeds), and was not kept.

Some seeds leave almost no capacity: in 1,400,320 a flood drops 90% to 100% of the packets for 10 s of the deadline, and in 1,400,434 a member has 32 columns on a flooded link of 455 kbit/s.

## Goodput

`scenarios/links/load-*.toml`: 24 members, 48 rows, `sha256`, rates not configured. My guess was that loss limits the goodput. It was duplicates: the link was busy for the whole wait, with 21.6 chunks for 16.
[Exact slots](busy-links.md) removed most of them, and reached the targets up to load 2. Two changes were left for load 4 (mean of 5 seeds):

| Change, on top of the one before | Goodput | Drops |
|---|---|---|
| None | 0.154 | 30,100 |
| A member's report counts the chunk in transfer | 0.166 | 32,600 |
| Single packets instead of pairs below 600 kbit/s | 0.174 | 23,800 |

The larger rounds raise the mean wait from 8.7 to 9.4 s, and the longest from 15 to 21 s.

Real processes with `--member-threads 1`, on a shared host that was 88% to 100% busy, not alternating:

| Load | Goodput before those two | After | Bytes per useful byte | Target |
|---|---|---|---|---|
| 0.7 | 0.95 | 1.00, 1.00 | 1.07, 1.07 | 0.95 |
| 1 | 0.73 | 0.73 | 1.07 | 0.60 |
| 2 | 0.38 | 0.38 | 1.07 | 0.30 |
| 4 | 0.14 | 0.17, 0.18 | 1.15, 1.13 | 0.15 |

## Recovery

With 128 members whose links fall from 25 Mbit/s to load 4 for 30 s, rounds are full again in the second round afterwards. The third has a p99 of 0.82, 0.79 and 0.83 s in three seeds, against 0.76 to 0.79 s before the fall.
The next three rounds vary from 0.77 to 0.86 s.

Those runs have about 200 violations. The round that was released just after the fall needs 24 s of such a link for its custody alone, and the next ones queue behind it.
