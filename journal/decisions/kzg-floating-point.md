# KZG on the floating-point units

This supersedes [kzg-vectors](kzg-vectors.md) and [kzg-fused-formulas](kzg-fused-formulas.md) for CPUs without IFMA.

## Problem

The targets were 30% less CPU per MB than a6211bf on the publisher, a hub and a member. Without IFMA the arithmetic had gained nothing, and vector multiplications were most of each profile.
**They now use 16 to 26% less there, so the targets are still missed.**

## Options

Costs are cycles for one multiplication on four lanes of a Zen 3, by operation count. The old code, with 13 limbs of 30 bits, needed 338 products and about 925 operations, and took over 300.

| Option | Verdict |
|---|---|
| Karatsuba on exact 24-bit products | Not built. It needs 72 cycles for the product alone, against 64. |
| 48-bit limbs in doubles, with separate sums of high and low parts | Not built. Five operations a product, three of them on the two multipliers, need about 210. |
| Product scanning with both halves unrolled | Not built. Its 3,500 instructions would not stay in the operation cache. |
| **48-bit limbs at their true magnitudes, so that one biased sum takes both parts** | Chosen. A product is two multiplications and two additions, on separate ports: 128, and about 180 with the quotients and carries. |

The biased sums are exact only below 2^51 units. A script that added up the worst cases, with the real limbs of the modulus, gave 14.6 of the permitted 16 × 2^47 for a product and 11.5 for a square.
That needs signed limbs of half the range, so every operation ends with one parallel carry. Values are not fully reduced, and a comparison first tests the lowest limb of the reduced difference.
A second model reviewed the bounds, and ran random programs of 6 million steps against `gnark-crypto`. It found nothing.

| ns on eight lanes, Zen 5 with AVX2, load average 240, two runs | Square | Product | Addition |
|---|---|---|---|
| 30-bit integers | 181, 181 | 191, 199 | 22, 23 |
| Doubles, each quotient at the start of its row | 134, 134 | 144, 148 | 16, 17 |
| **And each quotient at the end of the previous row** | 119, 116 | 132, 139 | 16, 15 |

## Result

Real processes on a quiet 32-vCPU Zen 3. Old is a6211bf and new is c9816240, so the figures include all other changes between them. Both networks ran at once, half an interval apart, in three runs:

    colonnade devnet --members 16 --blobs 48      # /proc/PID/task/*/schedstat over 4 intervals, after the third round

| ms per MB | Old | New | Target |
|---|---|---|---|
| Publisher | 1,128, 1,173, 1,183 | 953, 889, 880 | 836 |
| Hub | 190, 181, 178 | 155, 142, 146 | 123 |
| Member | 34, 34, 34 | 26, 26, 26 | 30% less. The 58 of the target's table was not reproduced. |

| ms, the median of ten alternating benchmarks, in each of the three runs | Old | New | `c-kzg-4844` |
|---|---|---|---|
| Prove a row | 104, 107, 108 | 79, 79, 80 | 292, 304, 291 |
| Verify one chunk | 2.25, 2.26, 2.34 | 2.18, 2.17, 2.19 | 6.3, 6.2, 6.2 |
| Verify 16 columns | 46, 47, 47 | 35, 35, 35 | 105, 104, 103 |
| A member's round, 24 batches | 96, 96, 97 | 79, 80, 81 | |
| A hub's round, 96 batches | 584, 609, 597 | 475, 461, 468 | |

An earlier comparison on a disturbed host varied by a factor of two, and shows nothing. No Intel CPU was measured. One with two floating-point ports should gain little, by operation count.

## Roofline

At 128 cycles for four lanes, a product on eight takes 80 ns at an assumed 3.2 GHz, and a square 62. A row has about 300,000 of them, which is 24 ms, against 79 measured for everything.
A member's 240,000 are 17 ms, and its 24 pairings on scalar code another 24, against 80. The old floor for that round was 49 ms, and the new one is 41.
A batch of one chunk gained almost nothing. Its pairing and its doublings are scalar; why its vector part did not gain more was not traced.

## Not taken

- **A prover's window of 10** would save 19% of the additions, and probably meet the publisher's target. Its tables take 404 MB instead of 101, and four times as long to build after a restart.
- **Fused formulas for doubles.** Additions and subtractions are only 8% of the prover's profile.
- **A cheaper subgroup check.** Doubling on x or y alone needs six products instead of seven, and has no cheap addition. Random sums break even only at about 100 points in a batch.
- **Fewer inversions and a weight of 1 for a single cell** would each save 3 to 5% of a small batch, by count.
