# Where the time goes with faults at peak load

[The decisions](../decisions/faults-at-peak-load.md) follow from these runs. All are from `colonnade-lab simulate` with `kzg` costs, scale 1 and default settings. Times are seconds since a round's release.

## Before, at cf7e2472

| 1,000 members, seed 601 | Worst round's p99 | Mean rows | The slow rounds, as round: rows, p99 |
|---|---|---|---|
| `8mb-failover` | 13.66 | 43.6 | 14: 64, 11.1. 15: 46, 13.4. 16: 64, 13.7. 17 to 19: 10, 11.8 to 9.5. Then 1 to 3 rows. |
| `8mb-restarts` | 2.07 | 49.9 | 10 to 12: 64, 2.07 to 1.77. 13 to 15: 35, 1.74 to 1.34. 35 rows until round 26. |
| `2mb-faults` | 2.22 | 29.5 | 28: 32, 2.22. 29: 32, 1.02. |

A member's downlink needs 0.73 s for 64 rows, and the first chunk arrives after 0.1 s, so a healthy round's 0.88 is near its limit.

The phases are from the same scenarios with 340 members, where the worst rounds took 10.28 and 2.33. Each cell has the times by which 50%, 90% and 99% of the members had finished.

| Round | Header | Last custody chunk | Last sample | Seal | Receipts | Duplicates |
|---|---|---|---|---|---|---|
| Healthy | 0.06, 0.08, 0.09 | 0.52, 0.56, 0.59 | 0.84, 0.85, 0.87 | 0.65, 0.68, 0.70 | 0.68, 0.69, 0.71 | 0.2 |
| Failover: the dead publisher's last | 0.07, 0.08, 0.09 | 0.62, 0.70, 0.78 | 0.91, 0.95, 1.01 | **8.55, 8.59, 8.63** | 9.24, 9.26, 9.27 | 2.4 |
| The new leader's first | 0.10, 0.12, 0.13 | **9.07, 9.65, 9.98** | 9.16, 9.70, 10.04 | 9.23, 9.25, 9.29 | 9.32, 9.38, 9.40 | 54 |
| Restarts: the restarted members' first | 0.12, 0.17, 0.26 | **1.49, 1.98, 4.08** | 1.84, 1.98, 4.17 | 0.69, 0.73, 0.78 | 1.93, 2.23, 4.55 | 16 |
| Their second | 0.10, 0.15, 0.21 | 0.93, 1.12, 1.77 | **1.80, 1.96, 2.12** | 0.75, 0.80, 0.81 | 0.76, 0.89, 0.95 | 26 |

Why the last were last:

- **After the failover, everybody waited for the new leader's upload.** The standby had started a second before the first round. In 13 s it got no result from its probes, so it and its record still assumed 25 Mbit/s of its 1 Gbit/s. It had received a third of each round, and it seeded 17 MB at that rate, with pauses for further probes. The members' downlinks carried 3 to 12 chunks a second, of 176.
  The dead publisher's round was complete on time, and no tree contained the dead node. That round only waited for the next one's seal.
- **The restarted members mostly waited for themselves.** Their samples yielded to a backfill that was itself paused for the round. A fifth of their custody was expected from parents that had planned the round before the subscription arrived. The late chunks then met the next round, and overflowed the router's queue.
- **The rows** stayed at 35 from three rounds after the restarts until four seconds after the last missed round was sampled.

## After

The build is ab2bc46e with the next change of `link/estimate.go`, so it includes other work of the same day. Each figure is one run with 1,000 members, and none had a violation. Seed 773101 was not used for tuning.

| Scenario | Worst round's p99: seed 601; 773101 | Target | Mean rows | Target |
|---|---|---|---|---|
| `8mb-failover` | **3.27; 3.10** | 2.0 | 63.2; 63.2 | 60 |
| `8mb-restarts` | 1.27; **1.46** | 1.3 | 58.0; 58.0 | 58 |
| `2mb-faults` | 0.85; 0.86 | 1.1 | 29.5; 28.2 | |

Every other round of `8mb-failover` takes at most 0.90. The round after the restarts takes 1.04 and 1.10, and the next ten have 47 rows.
`reference` with 400 members at scale 1 and seed 773101 has a p99 of 0.691, against 0.686 before. Twelve sweep seeds from 773200 had no violation.

These phases are of earlier builds with 1,000 members, in which the two rounds took 3.70 and 1.32.

| Round | Header | Last custody chunk | Last sample | Seal | Receipts | Duplicates |
|---|---|---|---|---|---|---|
| Failover: the dead publisher's last | 0.06, 0.08, 0.09 | 0.54, 0.59, 0.65 | 0.85, 0.87, 0.88 | **3.65, 3.68, 3.70** | 3.24, 3.29, 3.33 | 0.3 |
| The new leader's first, with 46 rows | 0.08, 0.10, 0.12 | 0.44, 0.47, 0.49 | 0.67, 0.69, 0.71 | 0.62, 0.64, 0.66 | 0.64, 0.68, 0.70 | 0.2 |
| Restarts: the restarted members' first | 0.13, 0.17, 0.21 | 0.79, 1.00, 1.05 | **1.09, 1.31, 1.62** | 0.68, 0.73, 0.92 | 0.75, 0.84, 1.07 | 1.8 |
| Their second | 0.09, 0.15, 0.17 | 0.64, 0.78, 0.94 | 0.91, 1.02, 1.34 | 0.72, 0.75, 0.77 | 0.73, 0.76, 0.85 | 2.5 |

The interrupted round now waits only for the election. A restarted member's limit is about 1.0, and the last ones have samples that met the next round's chunks.

**Not changed in `2mb-faults`.** From the fourth round after the withheld one, four to six rounds are nearly empty, as before. By the code, that is no row limit: entries may not come to require a round that is undecided for 6 s, and it is given up only after 30 s ([P743](../bugs/bug-p743-unsealed-round-blocks-its-namespaces.md)).
With seed 601 the standby takes over at round 13, so the scenario's later restart of the first publisher hits a standby. Its figure therefore covers no crash of a leader.
