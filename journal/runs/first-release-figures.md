# Figures of the first release

These are the runs up to commit 0246dc9. [machine-runs.md](machine-runs.md) has the later ones.

A member's **wait** runs from the release of a round until it has durably accepted it. Percentiles are over all live members and rounds. The floor is 0.55 s,
the time for 16 columns at 25 Mbit/s.

The reference network has members at 25 Mbit/s, full-custody nodes and a publisher at 1 Gbit/s, round trips of 20 to 120 ms, and 48 rows every 12 s.
`--scale K` divides rows and link rates by K. Packet overhead does not shrink, so a scaled run is harder.

**Processes** are real nodes behind emulated links, on AMD EPYC virtual machines that share their hosts and differ in speed. Traffic between machines
crossed tunnels that use the same cores. A round in which the busiest machine was over 85% busy is *distorted*: it counts for the promises, not as a latency. Neither does a scale above 8.
**Simulated** figures are from the simulator at scale 1 with `kzg` costs. Each figure is one run at commit d9afb15, unless it names another. Only refactoring follows 6fddea8; **no run on several machines was repeated at that commit**. No run on this page had a promise violation, except where stated.

```sh
colonnade-lab host scenarios/NAME.toml --members N --scale K --scheme S --dissemination D --dedicated M ...   # on each machine
colonnade-lab merge SHARES
colonnade-lab simulate scenarios/NAME.toml --members N --scale 1
```

Runs at scale 8 and above add `--member-threads 1`, except those of `baseline-lab` and those with 64 members.

## Reference

The target is p99 ≤ 1.0 s, 2.5 times faster than `gossipsub`, with at most 1.25 bytes received per useful byte.

**Full size with `kzg`:** 512 members on 128 machines with 5 cores, and a machine with 8 cores each for the publisher and 4 full-custody nodes. The two networks ran
at the same time on the same machines, with releases 2 s apart, for 5 rounds.

| Design | p50 | p99 | p99 by round | Busiest machine by round | Bytes per useful byte |
|---|---|---|---|---|---|
| `forest` | 0.78 s | **0.92 s** | 0.97, 0.86, 0.82, 0.85, 0.88 | 80, 81, 81, 82, 90% | 1.12 |
| `gossipsub` | 2.71 s | 3.44 s | 3.33, 3.44, 3.37, 3.51, 3.44 | 82, 77, 79, 85, 85% | Not recorded; 3.96 at 7cc2413 |

The target is met, and `forest` is 3.7 times faster. One machine distorts its fifth round, so the report flags the run; the p99 of the other four rounds is also 0.92 s.

**Against the tag `baseline-lab`:** 256 members on 13 machines with 8 cores, scale 8, `sha256`, three alternating runs, 57% to 81% busy.

| Version | p50 | p99 | p99 of rounds 2 and 3 | Bytes per useful byte |
|---|---|---|---|---|
| b2e0884, `forest` | 0.82 s | **1.10, 1.14, 1.07 s (miss)** | 0.84 to 0.89 s | 1.22, 1.23, 1.23 |
| `baseline-lab`, `gossipsub` | 3.07 to 3.15 s | 4.70, 4.69, 4.73 s | 4.05 to 4.70 s | 6.39, 6.19, 6.42 |

The miss is the first round after a cold start. On one 32-core machine, 80% to 93% busy and so mostly distorted, three alternating runs of that plan (`--rounds 3 --seed 41`) gave 0.87, 1.02 and 1.04 s at b354381,
and **2.07, 1.00 and 0.99 s** at 7987578. During the 2.07 s run, the virtual CPUs waited for their host five times as long as in any other.
On `baseline-lab`, `mass-failure` has a p99 of 4.28 s, and in `home-publisher` 747 of 768 waits do not end, which violates promise 1.

**Simulated:**

| Members | p50 | p99 | Bytes per useful byte | Target |
|---|---|---|---|---|
| 512 | 0.73 s | 0.77 s | 1.09 | |
| 6,000, at 6fddea8 | 0.73 s | 0.77 s | 1.09 | 1.0 s |
| 6,000, `pull` | 0.97 s | 1.08 s | 1.14 | |
| 24,000 | 0.90 s | 0.97 s | 1.11 | 1.2 s |

The simulator is somewhat faster than real runs.

## 6,000 members as processes

6,041 processes on 101 machines with 520 cores (100 machines for `custody-change`), at scale 16 with `sha256`, so links have 1.56 Mbit/s. **Every round is distorted**: with 12 nodes per core, the busiest
machine was 97% to 100% busy. These runs show that the promises hold at this size. They miss every latency target, and measure the machines more than the protocol.

| Scenario | Commit | p50 | p99 | Target | Bytes per useful byte |
|---|---|---|---|---|---|
| `reference`, 4 rounds | 73054ff | 1.83 s | 3.67 s; 4.02, 2.44, 2.26, 2.47 by round | 1.0 s | 1.46 |
| `mass-failure` | 73054ff | 1.63 s | 2.84 s in that round; 1.63 s two rounds later | 1.5 s; 1.0 s | 1.58 |
| `thin-columns` | d9afb15 | 3.15 s | 10.5 s in that round; then 5.92, 3.48, 3.85 | 3 s; 1.5 s | 2.04 |
| `restart-churn` | 73054ff | 2.21 s | 3.25 s for the other members | 1.2 s | 1.62 |
| `custody-change` | 73054ff | 2.27 s | 6.53 s rising to 16; 7.88 s to 32; 17.8 s joining | 1.5 s; 2.8 s | 2.42 |

- d9afb15 differs from 73054ff by the fixes that `thin-columns` needed: it violated promise 1 at 73054ff. Later commits change serving, backfill, rebuilding and the catch-up.
  At 6fddea8 all five scenarios ran only in simulation at this size, and as processes [with 500 members](#promises-under-faults).
- `restart-churn` had 599 restarts, and also a power loss of one machine, a partition of three for 20 s, and a destroyed machine.
- Backfill in `custody-change` used **67% (miss)** of the spare downlink and fetched 1.05 bytes per missing byte. With three times the cores, at scale 8 and commit 11e6719, it used 87%.
- From a cold start, with only the network file and the registry, all nodes knew each other and had connected after 40 to 49 s. In `thin-columns` some had not when the warm-up began at 45 s. Clock offsets of up to 123 ms between machines were measured and corrected.
- Under this overload the publisher sends 7 to 19 copies of a round, against 1.1 in simulation, because nodes whose chunks are late pull from it.
- With 1,588 cores, at scale 8 and an earlier commit, `reference` had a p99 of 1.44 s, also distorted; see [journal/runs/scale.md](scale.md).

## Other scenarios

p99 in seconds. Processes ran at scale 8, and those with 256 members at b2e0884 or shortly before. The simulations are from 6fddea8, except `asymmetric`, `home-publisher` and `large-round`.

| Scenario | Target | Simulated, 6,000 | Processes, 256 | Processes, 128, `sha256`, one machine |
|---|---|---|---|---|
| `mass-failure`: that round; two rounds later | 1.5; 1.0 | 0.84; 0.75 | | |
| `asymmetric` | 3 | 1.58 | 2.75, worst round 4.35 (`kzg`) | |
| `home-publisher` | 5 | 3.87 | 4.19 (`kzg`) | |
| `large-round` | 3.5 | 2.72 | 3.38 (`kzg`, distorted) | |
| `thin-columns`: that round; later ones | 3; 1.5 | 2.23; 1.24 | | |
| `rebuild`, until acceptance: one full-custody node; none | 6; 24 | 2.58; 9.28 | | 1.48; 7.89 (55% busy) |
| `restart-churn`: the other members | 1.2 | 0.85 | | |
| `custody-change`: rising to 16; to 32 | 1.5; 2.8 | 1.15; 1.92 | 1.39; **3.22 (miss)** (`sha256`) | |
| `hostile`: honest members | 2 | **2.47 (miss)** | 1.66 (`sha256`) | 1.46 (55% busy, 6fddea8) |

In `hostile`, four of the five honest rounds take 1.32 to 1.42 s. The one after a selectively withheld round takes 2.65 s. The cause is the
[hedging of rebuilders](../decisions/stripe-rebuild.md#hedging-a-rebuilder), which promise 5 needs: without it that round takes 1.66 s, and the p99 is 1.54 s.

With 256 members, backfill in `custody-change` used 86% of the spare downlink and fetched 1.03 bytes per missing byte (targets 85% and 1.1).

### `forest` against `pull`

Simulated p99 in seconds, 300 members.

| Design | `mass-failure` | `asymmetric` | `home-publisher` | `large-round` | `thin-columns` | `rebuild` | `restart-churn` | `custody-change` | `hostile` | `retention` |
|---|---|---|---|---|---|---|---|---|---|---|
| `forest` | 0.79 | 1.72 | 3.42 | 2.74 | 1.56 | 7.96 | 0.78 | 1.32 | 1.31 | 1.42 |
| `pull` | 1.00 | 2.25 | 3.97 | 3.72 | 1.25 | 7.61 | 0.99 | 1.36 | 1.30 | 1.46 |

## Promises under faults

These runs are from 6fddea8, except the last.

| Run | Result |
|---|---|
| `colonnade-lab sweep`: 2,000 random fault schedules, simulated | No violation in seeds 1 to 1,000, nor in 5,001 to 6,000, which led to no change of the code |
| `run scenarios/soak.toml`: an hour with 478 restarts and 60 pauses, 64 members on 1 Mbit/s links | No violation. From minutes 5-10 to 55-60, members that never restart go from 48.7 to 49.0 MB, and stay at 295 goroutines and 16 descriptors. |
| `run scenarios/combined-faults.toml --scale 48`: links of 0.5 Mbit/s | No violation |
| The 15 scenarios of `scenarios/holdout/` and 8 devnet runs, written independently of the code, with 694,000 reads | No violation. A variation with a clock 6.5 s behind **violates promise 3**, which is a known gap. [The check](third-promise-check.md) lists what it does not cover. |
| The five scenarios of the 6,000-member runs with 500 members as processes on 24 cores (`--members 500 --scale 16 --scheme sha256 --member-threads 1 --launch-rate 20`) | No violation; distorted |
| 1,000 members as processes on one 32-core machine, at 8c19f5e (`run scenarios/reference.toml --members 1000 --scale 24 --scheme sha256 --member-threads 1 --launch-rate 20`) | No violation; distorted, p99 3.3 s |

## One node

The first two rows are from d9afb15. The other figures here and under [Reads](#reads) are from the first version.

| Measure | Target | Result | Method |
|---|---|---|---|
| A member's memory | 100 MB | 73 MB, at most 83 | The 512-member run, 124 peers. With 6,000 members at scale 16, the mean is 59 to 66 MB and the largest 95 MB. |
| A member's CPU per round | 0.3 core-s | **0.53 (miss)** | The same run, emulator included. About 0.15 is KZG and most of the rest is per-packet work. |
| | | 0.27 | `colonnade devnet --members 24 --blobs 48` on an idle 32-core machine: 26 peers, unshaped loopback |
| Encoding of 48 rows | 6.5 core-s, twice `c-kzg-4844` | Median 6.2 s (5.6 to 7.6), against 14.4 to 15.5 s | `go test ./internal/commitment/kzg -run '^$' -bench .` at 76e476b, one Zen 3 core (AVX2), three runs |
| Rebuild of 48 rows | 6 core-s, twice `c-kzg-4844` | 2.7 to 3.4 s, against 13.8 to 15.7 s | The same, 8 rows times 6 |
| Verification of a round: member, full-custody node | 0.07, 0.6 core-s | **0.11, 0.70 (miss)**; with AVX-512 IFMA 0.06, 0.30 | The same, medians; IFMA on a busy Zen 5 |
| Start with 129,600 rounds | 2 s, 100 MB | 0.04 s, 28 MB | One row per round, file contents evicted from the cache; see storage.md |
| Thinnest column at 6,000 members | 80% of the mean; 95% with chosen identities | Median 87.5%, below 80% in 1 of 1,000 networks; 99.7% | `go test ./internal/provision -run '^$' -bench . -benchtime 1x` |

## Reads

Means of 5 reads with `kzg` and 48 rows, at 25 Mbit/s, on a busy 32-core machine.

| Interface | A whole round (target: 80% of the downlink) | 100 KB: link bytes per byte (target 1.5) |
|---|---|---|
| CLI | 2.38 s, 82% | 1.41 |
| HTTP | 2.25 s, 87% | 1.18 |
| Go client | 2.29 s, 85% | 1.42 |

These are from `go test ./e2e -run '^$' -bench ReadInterfaces -benchtime 5x`: 50 processes in network namespaces, shaped by `tbf`, without delay.
With round trips of 20 to 120 ms (`go test ./internal/reader -run '^$' -bench Shaped -benchtime 5x`, 67 nodes in one process):

| Read | Result |
|---|---|
| A whole round, connected client | 80% of the downlink |
| A whole round, new client | **76% (miss)**, and **38%** at 100 Mbit/s: it first finds and dials the custodians |
| 100 KB | 1.09 times its size, or **1.64** with up to half of each column's custodians silent |
| One column from a loaded member (target 0.5 s) | p99 0.33 s |
