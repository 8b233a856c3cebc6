# KZG verification on eight-lane vectors

## Problem

Verification took 0.13 to 0.19 of a member's 0.20 core-seconds a round, and about 1 core-second on a
full-custody node. The goals were 70 ms and 0.6 s, as strictly as before. This entry replaces the
arithmetic of [kzg-verification.md](kzg-verification.md); the equation and the 128-bit weights are the same.

## Method

`go test ./internal/commitment/kzg/... -run '^$' -bench .`, on one goroutine, alternating with commit
0246dc9, three runs each. `GODEBUG=cpu.avx512f=off` selects AVX2 and `cpu.avx2=off` the portable code.
A member's round is 96 chunks in 24 batches, and a full-custody node's is 768 in 96.

- **Zen 3:** an otherwise idle 32-core EPYC VM without IFMA, on a shared host. Wall time.
- **Zen 5:** a 32-core EPYC VM with IFMA, at a load average of 70. The thread's CPU time.

No ARM machine was measured. It runs the portable code.

## Result

| ms | Member's round | Full-custody round | One chunk |
|---|---|---|---|
| Zen 5, 0246dc9 | 171, 175, 178 | 1,070, 916, 1,151 | 3.9, 3.4, 3.6 |
| Zen 5, **IFMA** | 64, 59, 57 | 303, 376, 278 | 1.6, 2.1, 1.4 |
| Zen 3, 0246dc9 | 189, 157, 156 | 1,149, 930, 932 | 4.0, 2.9, 3.3 |
| Zen 3, **AVX2** | 106, 111, 109 | 703, 663, 861 | 2.8, 2.4, 2.3 |
| Zen 3, portable | 147, 153, 129 | 909, 805, 894 | |

Both goals are met with IFMA and **missed without it**.

## What each change gained by itself

Medians. The Zen 3 rows come from different VMs, and runs differ by 10% or more.

| Change | Member | Full custody |
|---|---|---|
| Affine additions with a shared inversion, and branch-free field addition (the portable code) | 157 to 147 | 932 to 894 |
| AVX2 field: 13 limbs of 30 bits | 147 to 109 | 894 to 703 |
| IFMA field, with the first row (Zen 5) | 175 to 59 | 1,070 to 303 |
| Jacobian instead of complete projective formulas, and AVX2 squaring | 110 to 108, within the noise | 659 to 648 |
| Signed scalar halves, and cells without conversion to Montgomery form | Within the noise | Within the noise |

## Roofline

One unit is a multiplication on eight lanes. A chunk has eight proofs, so it fills one vector.

| Backend | Multiplication | Squaring | Addition |
|---|---|---|---|
| Portable (Zen 3) | 320 to 405 ns | the same | 92 to 111 ns |
| AVX2 (Zen 3) | 202 to 231 ns | 184 to 199 ns | 21 to 28 ns |
| IFMA (Zen 5, loaded) | 72 ns | the same | 22 ns |

| Work | Units |
|---|---|
| Each chunk: square roots, subgroup checks, weighted sum | 460 + 992 + 250 |
| Each batch of 4 chunks: remainder, commitments, columns | 1,540 + 770 + 550 |
| A member's round, with 48 new commitments | about 240,000, or 1.9 million field multiplications |

That is 49 ms with AVX2 and 17 ms with IFMA. The Zen 3 profile of 104 ms has 52 ms in those
multiplications, 24 in the 24 pairings, 7 in vector additions, 5 in inversions and 5 in cells.
Multiplications and pairings alone exceed 70 ms there.

## Not taken

- **A batched subgroup check.** The cofactor is divisible by 3, so one random sum misses with
  probability 1/3, and 2^-128 needs 81 sums, each with its own check. By operation count it breaks even at
  about 16 chunks, and live batches have at most 12. It was not built. Every proof has its own deterministic check.
- **Running sums.** The last chunks are verified as they arrive, in 1.4 to 2.8 ms. A running sum would
  still need that chunk's decoding, the remainder's sum and the pairing, which is nearly all of that time.
- **Larger batches.** Simulated `reference`, 324 members, 2 rounds, with 1.6 ms a batch and 55 µs a cell.
  The best saves 3% of a member's CPU and delays the certificate, so the settings stay.

| Delay of kept and sampled chunks | Largest batch | Tail chunks | Member's CPU | p99 | Certificate p50 |
|---|---|---|---|---|---|
| **100, 200 ms** | **12** | **3** | 271 ms | 0.810 s | 0.691 s |
| 100, 200 ms | 12 | 1 | 268 ms | 0.806 s | 0.691 s |
| 100, 200 ms | 24 | 3 | 267 ms | 0.811 s | 0.702 s |
| 100, 200 ms | 48 | 3 | 266 ms | 0.798 s | 0.712 s |
| 200, 300 ms | 24 | 3 | 266 ms | 0.808 s | 0.703 s |
| 200, 300 ms | 24 | 1 | 263 ms | 0.819 s | 0.706 s |

## Sharing one thread

Round trip of a UDP echo on loopback, answered by a process that verifies batches of 24 chunks without a
pause. Zen 5 at a load average of 58, one run of 3.5 s each.

| ms | p50 | p90 | p99 |
|---|---|---|---|
| `GOMAXPROCS=1`, no yield | 17.6 | 27.1 | 37.3 |
| `runtime.Gosched` every 0.4 ms | 7.5 | 11.8 | 18.5 |
| **Blocking on a pipe every 0.4 ms** | 0.23 | 0.51 | 3.6 |
| `GOMAXPROCS=3` on one core, no yield | 0.08 | 0.16 | 4.0 |

`runtime.Gosched` fails because the scheduler takes a runnable goroutine before it polls the network.

## Wrong guesses

- The first version had only IFMA and the portable code. On Zen 3 it was no faster than 0246dc9, which is why AVX2 exists.
- The first AVX2 multiplication propagated carries through only half of its accumulators, and passed
  the random tests. Working out the worst case showed no margin, so the bounds are now in the source.
- Counting predicted 10 ms for the Jacobian formulas and squaring. The runs did not show it.

## Tests

Each backend is compared with `gnark-crypto`, and the scheme with `c-kzg-4844`: bit flips,
malformed encodings, points of each torsion order in every lane, and errors that cancel. Removing the
subgroup check, the random weights or either check for an exceptional addition makes a test fail.
