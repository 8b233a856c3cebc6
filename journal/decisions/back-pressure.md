# Back-pressure from certificates

## Problem

Offered more than the links carry, members fall further behind with every round.

## Options

A certificate is late after one interval, and at least 1.5 s. A late one lowers the row limit. One in time adds a row, or doubles the limit if it took less than a third of that. Both start from the limit under which that round was packed, so the rounds in flight do not multiply one signal.

Simulated: 64 members on 12.3 Mbit/s, about 112% load, `kzg` costs, scale 2 (24 rows), a 1 s interval, 60 rounds, seeds 1 and 2.

| After a late certificate | Acceptance p50 | p99 | Rows per round |
|---|---|---|---|
| Nothing (seed 1) | 57 s | 111 s | 24 |
| 3/4 | 1.21, 1.28 s | 8.0, 7.8 s | 13.5, 15.1 |
| 3/4, again every 0.75 s while it is missing | 1.36, 1.41 s | 7.0, 7.0 s | 15.1, 14.4 |
| 1/2 | 1.33, 1.15 s | 5.5, 5.9 s | 14.1, 13.7 |
| **1/2, and a barely timely older round does not undo it** | 1.06, 1.10 s | 5.3, 5.9 s | 12.3, 13.1 |

Every member accepted every round in all runs, but without back-pressure only long after the rounds had stopped.

## What remains

- A term starts at `max_blobs`, and four full rounds leave before the first signal acts. They are the p99, and 156 of the 159 missed deadlines of promises 4 and 5 that the checker reports for seed 2. A slow start would avoid them, and make every healthy network pay after each restart. It was not built.
- The mean is about 60% of the 21 rows that the links could carry. Certificates become late at 18 or 19.
- A quorum decides, so a minority with slower links is not protected.

# Back-pressure from sampling

This replaces the rule above.

## Problem

On overloaded links, certificates came within the interval while acceptance took minutes, so rounds stayed full. A withheld round has no certificate, so it halved the next ones for nothing.
The first round after a restart had 7 of 48 rows. That looked like back-pressure and was not: the draft closed at once, with time for one row on each of 7 encoders. A term's first round now waits for the encoders, for at most half an interval.

## Options

| Option | Verdict |
|---|---|
| Time the attestations | Not built. They are signed before the samples arrive, as receipts are. |
| Halve after two late rounds in a row | Not built. It ignores a withheld round, but three full rounds leave before it acts. |
| About 32 voters report their time to sample, extrapolated at half the interval, and the next round is scaled to 80% of the interval for three quarters of them | Chosen. It acts on the very next round. A member that mostly waited, as for a withheld round, reports no limit. |

Simulated: 24 members, 48 rows offered, `sha256`, 12 rounds of 12 s, one seed. Load 1 is 1.24 Mbit/s each way. Certificates are commit f8087ed, and reports 4c826ff, so other changes lie between the two.

| Load | Goodput: certificates, reports (target) | p99, s | Violations | Bytes per useful byte, with reports |
|---|---|---|---|---|
| 0.7 | 0.02, 0.76 (0.95) | 136, 18 | 191, 0 | 1.27 |
| 1 | 0.15, 0.34 (0.6) | 128, 47 | 146, 18 | 1.49 |
| 2 | 0.02, 0.13 (0.3) | 137, 47 | 113, 20 | 1.80 |
| 4 | 0.03, 0.05 (0.15) | 174, 38 | 192, 9 | 1.97 |

With 48 members on reference links, every round after a restart or a withheld round has 48 rows.

## What failed

- One threshold for growing and shrinking oscillated between 1 and 8 rows at a 1 s interval, with delays of 4.4 s. Rounds now grow toward 0.8 s there, and shrink only beyond 1.5 s.
- Taking each member's worst report since the last decision cost a further round after an overload, because the last slow round's reports arrive late.

## What remains

- The goodput targets are missed. From the fourth round on, rounds use 6 to 11 s of the interval, but carry only half of what the links' rates allow at load 1, and a third at load 4. The rest is duplicates, loss and idle time in the transfer, which no row limit removes.
- The first round is sized from the advertised rates and is too large for the same reason. It and the next are the p99.
- A round that was released just before the links fell cannot shrink. At load 2 it was still unfinished after 200 s, and held later rounds at one row.
