Superseded by [kzg-vectors](kzg-vectors.md) for the arithmetic.

# KZG verification on a member

[kzg-vectors.md](kzg-vectors.md) later replaced the arithmetic.

## Problem

A member verifies 96 chunks of 8 cells a round, in 20 to 40 small batches, before it may forward
them. Its whole CPU budget is 0.3 core-seconds a round. `c-kzg-4844` needs 9.4 to 13.4 ms for a batch
of 3 chunks, so 32 batches alone would exceed the budget. It also needs cgo, and both it and
`go-eth-kzg` take seconds to load a setup of which verification uses 66 points.

## Method

Go benchmarks on one goroutine, on a shared 32-core AMD EPYC with a load average of 7 to 20, three
runs each; ranges are the best and worst run. The last table is
`go test ./internal/commitment/kzg -run '^$' -bench 'Verify|Setup'`. The component timings came from a
temporary benchmark of the same functions.

## What each choice gains by itself

| Component | Option | Time |
|---|---|---|
| Commit to the summed remainder (64 fixed points), once a batch | `gnark-crypto` `MultiExp`, one task | 2.31 to 2.39 ms |
| | Straus with the endomorphism, window 5 (tables: 0.4 ms to build) | 1.64 to 1.91 ms |
| | Window 7 (1.8 ms) | 1.29 to 1.48 ms |
| | **Window 9** (7 ms, 786 KB) | 1.18 to 1.39 ms |
| | Window 11 (28 ms, 3.1 MB) | 1.09 to 1.20 ms |
| Pairing check, once a batch | `PairingCheck` | 0.70 to 0.90 ms |
| | **Precomputed lines** | 0.54 to 0.69 ms |
| Weighted sum of one chunk's 8 proofs | `MultiExp`, 255-bit weights | 0.63 to 0.84 ms |
| | Straus, 255-bit weights | 0.34 to 0.41 ms |
| | Straus, 128-bit weights | 0.19 to 0.23 ms |
| | **Straus, weights a + b·λ with 64-bit a and b** | 0.17 to 0.19 ms |
| Decompress one point and check its subgroup | Needed for every proof; **cached** for commitments | 0.061 to 0.076 ms |

Window 11 would save about 5 ms a round and triple the start-up, so it was not taken. Weights a + b·λ
still take 2^128 distinct values. Proofs are summed per column first, so the full-size factor z_k
is applied once a column, not once a cell.

## Result

| Batch | This package | `c-kzg-4844` 2.1.8 |
|---|---|---|
| 1 cell | 2.7 to 3.0 ms | 3.4 to 3.6 ms |
| 1 chunk | 3.3 to 4.0 ms | 5.2 to 5.5 ms |
| 3 chunks | 5.6 to 6.1 ms | 9.4 to 13.4 ms |
| 6 chunks | 8.7 to 9.3 ms | 15.7 to 17.1 ms |
| 1 column of 48 rows | 7.4 to 9.4 ms | 15.6 to 16.9 ms |
| 16 columns | 77 to 100 ms | 98 to 130 ms |
| A member's round: 32 batches of 3 chunks | 171 to 194 ms | |
| Load the setup | 9 to 10 ms | |

That is about 2.3 ms a batch plus 0.12 ms a cell.

## Roofline, and wrong guesses

With `gnark-crypto`'s arithmetic, decompressing and checking 768 proofs costs 52 ms and 32 pairings
19 ms. With the 32 fixed sums (42 ms) and the proof sums (18 ms), 131 of the 175 ms are accounted for;
the rest is the commitment terms and field arithmetic. Fewer batches are the remaining lever.

- Counting field multiplications predicted 72 ms a round. In the profile they are only 54% of the
  time: the library's additions and subtractions are Go code with data-dependent branches.
- The subgroup check (50 to 60 µs) is the largest cost per cell and cannot be skipped. The pairing
  equation says nothing reliable about a proof with an added point of small order, and every other
  implementation rejects such a proof. A single random combination does not check it either,
  because the cofactor is divisible by 3.
- Affine additions with a shared inversion need 6 multiplications instead of 11. The library does
  not export them, and writing curve formulas here was ruled out, so this was not measured.
- `PairingCheckFixedQ` overwrites the lines that it is given, so each batch passes a copy.
- `BatchJacobianToAffineG1` and `MultiExp` start goroutines even for a few points.
