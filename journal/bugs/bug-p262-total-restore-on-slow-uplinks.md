# P262: after all disks are new or restored, slow uplinks delay the first rounds

**Trigger.** Every node starts with a new or restored disk on a chain that has rounds, and all uplinks are slow. The lab starts each scenario with `preloaded_rounds` that way, so `asymmetric` at its default scale of 8 (625 kbit/s) shows it. Nothing is lost. A model found it while it measured something else.

| Simulated, scale 8, one run each | First round, p50; p99 | Violations of the 36 s bound |
|---|---|---|
| `asymmetric`, 300 members, seed 979020: a6211bf | 26.0; 26.6 | 0 |
| The same: 681190e4 | 38.5; 49.5 | 129 |
| The same: 96e5a9b4 | 42.1; 54.2 | 192 |
| 256 members, no clients and no join: a6211bf | 14.7; 37.3 | 0 |
| The same: 96e5a9b4 | 16.9; 37.7 | 2 |
| The same on a new chain | 1.75; 2.25 | 0 |

The fifth round is on time in all three versions of the first case.

**Cause.** No member trusts another's copy of its record, so each waits for a quorum of readmitted voters (`recordCheck.awaitsIntactMembers`). It dials all 255 voters and polls each every 2 s, while the round uses the same uplinks. Members then have 220 connections instead of 144, and lose 160 packets a round in their own queues.

**Attempts.**

- I first blamed the summaries that follow a new registry, and sent them only to neighbors. That changed nothing, and the delay also occurs without a join.
- Pacing the polls to an eighth of the uplink lowered the drops by a third, but not the wait (40.3; 57.0).

**In part fixed** by [P620's reports](bug-p620-record-check-after-a-large-cold-start.md), which replace the polls. The first case now takes 39.0 and 46.5 s, with 147 violations where b9d9c555 has 268, and the second has none.

**What remains.** A member needs a quorum's copies of its record, so it makes 128 handshakes. At half of 625 kbit/s, with as many arriving, those alone take 20 to 40 s.

**Without a publisher the wait can be unbounded.** In [slow-link seed 9911039](../runs/slow-link-seeds.md#the-second-500-seeds), over two fifths of the voters are gone or silent before the second round, and the first stays `pending`. That network needs a new committee anyway. Whether the replacement ends the wait is untested, and only the seed reproduces this case.

**Test.** `TestRestoreOfAllNodesOnSlowUplinksMissesNoDeadline` passes with 500 kbit/s. `TestRestoreOfAllNodesOnSlowerUplinksMissesNoDeadline` has 310 kbit/s, and is an expected failure.
