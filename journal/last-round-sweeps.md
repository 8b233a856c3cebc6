# Sweeps of the last round

All use the default flags of `colonnade-lab sweep`.

| Code | Seeds | Result |
|---|---|---|
| 16a36b0 | From 900,000, fewer than 600 | No violation in 4.1 core-hours. The run was stopped, so the number of finished seeds is unknown. |
| 4503fc4, with the fix of P18 and an earlier version of that of W44 | 901,000 to 901,099 | No violation. |

The long tests of the simulator and of `internal/protocol` passed at 16a36b0, including seed 2675 and `TestFallBesideATCPUploadIsFollowedWithinThreeRounds`. Their earlier failures were not traced.
