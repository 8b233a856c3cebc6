# Voters regain time from each other

This amends `retention-floor.md`, whose marks were the only way for a voter to make up for downtime, and whose veto trusted one voter's ages.

## The problem

A voter's ages advance with its uptime. Committed marks have a resolution of 1/64 of a window, and the publisher lowered them to the slowest voter within that distance, so a shorter downtime was never regained. Once every voter had been down, the quorum had lost that time for good (P701). The voters that had stayed up then took the late floor for a withheld one, and stopped all commits (H701).

## Options

Only the last option was built. The losses of the others are estimates.

| Option | Judgment |
|---|---|
| Credit the downtime by the wall clock, up to a committed counter | The counter lags by a commit, and each generation of restarted voters loses that lag. Slack for it would let fast clocks prune early. |
| Commit the quorum's exact marks | A returning voter still loses one to two steps, and needs four more before it can vouch for a higher mark. Lagging voters could not vote. |
| The publisher relays a quorum's signed reports | It needs no dials. But a publisher that ignores the reports leaves the voters without evidence, so the veto would have to go. |
| A table with 4,096 steps, or points at round numbers that all voters select alike | The first still loses half a step per transfer, and is 16 times larger. The second needs a new stored format. |
| **A voter asks the others for their tables, and adopts the quorum's bounds and phase** | It loses only the reply's latency. The same poll gives evidence against a publisher, and tells a voter what others pruned before an upgrade. |

The phase matters because a table says "at least i−1 steps old" relative to its owner's step boundaries. Between different boundaries a transfer loses half a step on average, which 30 generations per window add up to 6%. The returning voter therefore takes the boundaries of the reporters, and the voters converge on one phase. `TestAgesSurviveManyRestartsWithoutLossOrGain` has about 500 restarts per window, and stays within four steps.

## Safety

An adopted bound is one that a quorum reports, so an honest voter has measured or adopted it before. It is cut at the round of the voter's own proof, which keeps the argument for gaps, and reports from before a base or a launch are ignored.

## Costs

- A poll dials all other voters, and gets up to 1 KB from each. Its dials are spread over a sixteenth of a step, or 6 minutes by default, unless a publisher awaits the first floor. At 16 a second, they tripled a voter's connections after a restart of all nodes ([the run](../runs/control-traffic.md)). A returning voter thus regains its time minutes later, and without a loss. It follows a restart, a suspension or a lag, and repeats at most once per step while a quorum may be ahead. A healthy network makes none.
- Time in which no quorum is up still does not count.
- The veto is weaker against a hostile publisher, which can start new terms, or raise the marks and drop them again. It never protected the disks, since members also store uncommitted rounds.
