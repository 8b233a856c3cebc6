# Encoding and rebuilding KZG rows

## Problem

`go-eth-kzg` took 19 to 23 core-seconds for 48 rows. One such round a second on 8 cores needs 6.5 or less.
The machines, the method and the unit of the roofline are those of [kzg-vectors.md](kzg-vectors.md).

## Design

FK20 on the verifier's sum routine, with fixed-base tables. The scalars of the sum at z_k are the
coefficients of cell k's remainder, so an empty data cell costs nothing. The commitment is one more
output of the same convolution.

A prototype shared its inversions across rows, and so needed large batches. Here the lanes are eight
sums of one row, and the shared inversion spans their digit positions, so one row fills every batch of
additions and `Scheme.EncodeRow` stays as it was. The publisher's batches share the verification
that precedes signing.

## Result

| Zen 3 | 0246dc9 | AVX2 | Portable | `c-kzg-4844` 2.1.8, precompute 8 |
|---|---|---|---|---|
| One row, ms | 475, 395, 421 | 120, 114, 168 | 160, 150, 201 | 299, 302, 323 |
| A row of 1 kB, ms | 303, 242, 240 | 82, 74, 84 | | |
| 48 rows, s | | **6.24, 5.63, 7.59**, verified | | 14.4, 14.5, 15.5, scaled and unverified |
| Tables, s | | 1.48, 1.33, 1.51 | | |

That is 2.3, 2.6 and 2.0 times as fast as `c-kzg-4844` in the same run. The third run misses 6.5. With IFMA on the
loaded Zen 5, a row takes 63, 67 and 46 ms, and one of 1 kB 43, 44 and 32 ms.

A row is about 310,000 units: 197,000 for 262,144 table additions, 17,000 for their doublings and 95,000 for two
FFTs in G1. With AVX2 that is 65 ms. In the profile, multiplications are 68%, additions 9% and cache misses in the tables 5%.

| Change | ms a row on Zen 3 |
|---|---|
| FK20 on the portable field, window 6 (25 MB) | 200, 202, 200 |
| AVX2 | 148, 139, 150 |
| Window 7 (50 MB) | 127, 129, 150 |
| **Window 8** (101 MB) | 120, 116, 116 |
| Jacobian formulas and squaring | 121, 129, 162: no gain shown |
| Signed halves (16 digits, not 17), and an FFT to extend the cells | 48 rows: from 6.59, 6.61 and 6.37 s to 6.24, 5.63 and 7.59 |

Buckets over shifted tables need as few additions in 25 MB, but a second sum routine. They were not built.

## Rebuilding

With the new sum routine, the Lagrange matrix of [kzg-rebuild.md](kzg-rebuild.md) needs fewer multiplications
than two FFTs even for 64 missing columns, and half the prover's time. So the FFT decoder is deleted, and
members never load the prover's tables.

| 8 rows, verified, ms | 0246dc9 | Now |
|---|---|---|
| 64 missing, Zen 3, AVX2 | 678, 701, 591 | 451, 489, 572 |
| 64 missing, Zen 3, portable | | 558, 567, 708 |
| 64 missing, Zen 5, IFMA | 679, 675, 660 | 182, 206, 137 |
| 32 missing, Zen 3, AVX2 | 466, 479, 414 | 241, 200, 345 |
| 8 missing, Zen 3, AVX2 | 147, 146, 129 | 71, 69, 110 |
| 1 missing, Zen 3, AVX2 | 44, 44, 37 | 26, 27, 32 |
