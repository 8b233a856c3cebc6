# Sweeps after the redesigns

`colonnade-lab sweep` in the simulator, with new ordinary seeds.

| Commit | Seeds | Failed |
|---|---|---|
| 9eea86d7 | 970000 to 970599 | 3 |

a6211bf passes all three of those schedules.

- **970122** kept sampled rounds `pending`. It is H92.
- **970478** reported an accepted round as lost. The round was stored, and the committed floor was two rounds below it. The simulator had left it out of its inventories, because a superseded round with the same number was older than the window.
- **970513** dropped a submission as too slow, with a retryable error. The publisher was paused for 40 s between the signing and the release of its first round, and counted from the scheduled release.

`TestRoundsAgeFromTheirActualRelease` runs the last two.
