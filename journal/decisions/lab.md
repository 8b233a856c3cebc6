# The lab's runner

Problem: measure confirmation and check the promises on real processes, at sizes from 24 members on
2 cores to 6,000 on a hundred machines, without fault code in the product.

All figures below are from real processes on one 32-core virtual machine that other work kept 40% to
90% busy. Each is a single run. None is a headline latency.

## Choices

- **One plan, resolved from the seed.** Events become primitive actions on named nodes before
  anything runs. The simulator executes the same plan, and hosts need no control channel, because
  each derives the same keys, targets and headers.
- **The history is the only output.** Reports and checks are computed from it, so a run on one host
  is a merge of one share.
- **Latency ends at the `RoundAccepted` notice**, on the host's clock. The verdict's `accepted_at` is
  taken before the fsync and moves with clock faults.
- **Misbehavior wraps the state machine.** A corrupt member makes its "verified" chunk with a scheme
  that accepts anything, so no driver needs a raw send path. Gossipsub's relaying bypasses the
  machine and cannot be made to misbehave this way.
- **An infinite wait is the largest float64 in JSON.** In jq and JavaScript, `null <= 1` is true.
- **A loopback address per run** (127.x.y.z from the process ID) with fixed ports, instead of free
  ports, which another process could take while a node is down.

## Mistakes

- `merge` corrected every time by the share's clock offset, `accepted_at` included. A resumed host
  measures a new offset (37 µs apart on loopback), so the checker saw verdicts change. Times inside a
  node's reply are now left alone.
- The emulated disk never called fsync. A real power loss of the host would then have lost data that
  the node had synced. Found by reading; the worker now adds the real fsync.
- A saturated host starved the load monitor, and the round was reported with 0% load.

## The baseline

Tag `baseline-lab` (2f0cb4a), `gossipsub`, `kzg`, scale 8, 4 rounds. That commit has no checker. The
host's peak was above 85% in every run, so **no undistorted size was measured**. The three runs with
48 members overlapped, 4 s apart.

| Scenario | Members | p50 | p99 | Bytes per useful byte | Core-seconds a round | Host peak |
|---|---|---|---|---|---|---|
| `reference` | 48 | 2.30 s | 2.87 s | 4.2 | 0.49 | 100% |
| `reference` | 96 | 2.63 s | 3.45 s | 5.3 | 0.62 | 95% |
| `mass-failure` | 48 | 2.13 s | 2.69 s | 3.7 | 0.45 | 100% |
| `mass-failure` | 96 | 2.67 s | 3.58 s | 5.3 | 0.82 | 92% |
| `home-publisher` | 48 | 35.6 s | never (72 of 192 waits) | 2.3 | 0.76 | 96% |
| `home-publisher` | 96 | 30.5 s | never (121 of 384 waits) | 2.9 | 1.01 | 96% |

With 96 members, the first two rounds of `home-publisher` had a host peak of 53% and 41%, and a p99 of
18.7 s and 47.3 s: the publisher's link falls further behind with each round.

## How many members fit on a core

Scaling down does not shrink a member's CPU time. With 250 members on 8 cores, 1 row and `sha256`, a
member with 146 peers used 0.26 core-seconds a round, and the whole run of 71 s used 1.9 core-seconds
a member. A third was kernel time. The profile is wake-ups and handshakes: the state machine is 6%.

Each switch by itself, with 64 members on 4 cores, scale 24, `sha256`, 2 rounds:

| Flags | Core-seconds a round | Core-seconds of the whole run | p99 |
|---|---|---|---|
| None | 0.159 | 65.7 | 1.20 s |
| `--member-threads 1` | 0.128 | 57.3 | 1.21 s |
| `--member-threads 1 --preload-directory` | 0.125 | 43.9 | 1.12 s |

## 1,000 processes on one machine: not achieved

`restart-churn` with `sha256` and `forest`. The first row is at scale 48, the others at scale 24 with
`--member-threads 1`.

| Members | Change | Result |
|---|---|---|
| 1,000 | All launched at once | Discovery had not finished after 100 s. Stopped. |
| 1,000 | `--preload-directory` | 53,000 of about 150,000 connection ends after 77 s. Stopped. |
| 1,000 | Launch paced to 8 a second | Connected after 140 s. 40 acceptances in 6 rounds. |
| 1,000 | The same at normal priority (c266ac3) | Connected after 127 s. No member accepted within a round. |
| 1,000 | A slow dial keeps its slot, and one dial at a time while a third of the peers are suspect | No better. Not kept. |
| 1,000 | Adaptive timeouts and dial limits (732ba9d) | No better. Other programs held 12 to 17 cores. |
| 500 | 6f14f3d | Every live member accepted every round. p99 fell from 18.3 s in round 1 to 1.3 s in round 6. **12 violations of promise 3**: 11 peer reads timed out and one was unreachable, among about 4,900. |

The failure feeds itself. At c266ac3 a member received 1.9 MB on its link in three rounds, of which
165 KB were frames, and its queues dropped 4,900 packets. We take the rest to be handshakes: a starved
node misses reply timeouts, suspects its peers and dials others. The simulator, where each node has
its own cores, gave a p99 of 1.2 s for the first two rounds of the same plan.

Wrong guess: that the other programs, being niced, would yield. The kernel's autogroup scheduling
ignores priority across sessions, so the lab probably never had more than about half of the machine, or
60 members a core. Whether 1,000 members work on 32 idle cores is open, and so is whether the 12
violations remain after 732ba9d.
