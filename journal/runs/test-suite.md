# Cost and stability of the test suite

All figures are user plus system CPU time on a 32-core VM with a load average of 50 to 300, which inflates them.

## Problem

`go test ./...` took about 2,150 core-seconds: 782 in the simulator, 404 in `e2e`, 266 in the lab's process scenarios. It must pass on
2 cores, where the simulator alone would exceed Go's 10-minute timeout. One fault schedule (sweep seed 4) costs 8.7 s, and 3.4 s at 0246dc9.

## Cost

The simulator's profile is flat: overlay maintenance 14%, signatures 11%, the collector 9%, the datagram protocol about 10%.

| Change | Gain by itself | Kept |
|---|---|---|
| A process-wide cache of valid signatures | Seeds 1 and 2: 44.6 s to 37.9 s | Only in the simulator: a node seldom verifies a signature twice |
| `GOGC=400` for fault schedules | The same seeds: 37.9 s to 35.4 s | At 300 |
| Reusing the 8,192 candidate keys of the last seed | `discovery`: 36 s to 24 s | Yes |
| Fewer candidates for a small devnet | About 0.3 s for each network | Yes |
| `GOGC=400`, or one simulator worker, in component tests | `audit`: 22 to 25 s in every variant | No |
| 25 of 27 generated fault schedules, and 3 process scenarios that the simulator also runs, need `COLONNADE_LONG_TESTS` | About 550 s | `.ci/run` sets it from 4 cores on |

Afterwards, on 2 cores with a warm build cache, `go test ./...` took 821 s and 1,290 core-seconds, and the `-race` step 323 s and 454.

## Failures under load

| Symptom | Cause | Fix |
|---|---|---|
| `not_certified` in a new devnet | A publisher with data from its first round was never idle, so it never probed, and kept the guessed 25 Mbit/s. | `measure_link = false` at 1,000 Mbit/s. With 10 nodes, 48 rows took over 2 s, and now 0.2 to 0.6 s. |
| The same, only in `cmd/colonnade` | One test ran the `node` command in its process, which left `GOMAXPROCS` at 1 for a later test of 30 nodes. The first guess, a slow cold start, explained only the runs under `-race`. | That test sets the variables that disable the tuning. |
| The same, on 2 cores | The 54 processes of two lab scenarios left that test a tenth of the CPU time. | One lab network for every two cores; tests retry as clients do. |
| "address already in use" | Ports were free when chosen, but nothing held them until the nodes started. | A lock socket for each port |
| `not_certified` from a member's API for a certified round | The search's timeout of 2 s was shorter than that of one request. | The 2 s bound only the retries. |
| A member backfills without end after a key rotation (1 of about 35 runs) | Found by reading, not reproduced: a job verifies a forged header under the old key and finishes after the revocation. | `ObserveHeader` checks the revocation again. |
