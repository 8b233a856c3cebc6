Superseded by [kzg-encoding](kzg-encoding.md) for the FFT decoder.

# Rebuilding KZG proofs without proving

[kzg-encoding.md](kzg-encoding.md#rebuilding) later removed the FFT decoder.

## Problem

The libraries recover a row's cells and then prove all 128 again, whatever is missing, with a setup
that members never load. The goal was 48 rows in 6 core-seconds, and twice `c-kzg-4844`'s speed.

A cell's remainder and its proof are both polynomials of degree below 64 in the column's root z_k, so
both can be interpolated from any 64 columns. Cells take 3 ms a row that way. Proofs are the cost.

## Options

`go test ./internal/commitment/kzg -run '^$' -bench RebuildStripe`: one stripe of 8 rows on one
goroutine, random known columns, on a shared 32-core AMD EPYC with a load average of 20 to 45. The
versions alternated, three runs each. Our times include verifying the rebuilt chunks; `c-kzg-4844`'s
(precompute 8) do not.

| Missing columns | Lagrange matrix | Split-radix FFT | `c-kzg-4844` |
|---|---|---|---|
| 64 | 766, 895, 940 ms | **565, 597, 615 ms** | 2,217, 2,417, 2,494 ms |
| 35 (matrix), 36 (FFT) | 456, 502, 531 ms | 477, 481, 618 ms | |
| 8 | **143, 155, 159 ms** | | |
| 1 | **37, 40, 43 ms** | | |

1. **Lagrange matrix.** Each missing proof is a 64-term sum over tables that all targets of a row
   share. It came first, because it reuses verification's code and an operation count put it level
   with a radix-2 FFT. That guess was too optimistic to rely on: in an earlier series of three it was
   only 1.9, 2.2 and 3.5 times as fast as `c-kzg-4844`.
2. **Split-radix FFT in G1.** Two transforms of size 128, with the derivative of the erasure locator
   instead of a coset shift, so the step between them multiplies by integers below 128. On BLS12-381
   the fourth root of unity is the cube of the 64-bit curve seed, and the seed's square is a free
   endomorphism. Split radix moves many multiplications onto that root. A radix-2 version was not built.

## Choice

Both: the FFT from 36 missing columns on, where they cross, and the matrix below, because a rebuilder
often lacks only a few columns. From 64 columns, 48 rows take 3.4 to 3.7 core-seconds, 3.9 to 4.2
times as fast as `c-kzg-4844` in the same run.

Both decoders are checked against the official recovery vectors and against `c-kzg-4844`.
