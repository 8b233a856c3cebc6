# Review of the vector KZG code

This covers `internal/commitment/kzg` as of 76e476b. Its author is a model that wrote none of that code. **It found no defect.**

## By reading

| Subject | Result |
|---|---|
| Subgroup check | It is not a random batch: every point gets Scott's deterministic test, eight at a time. The second multiplication runs on an isomorphic curve, which is valid because the formulas do not use the constant b. An exceptional addition leaves z = 0, and that rejects. |
| Randomness | The only use is one weight for each cell, from `crypto/rand`, drawn after the batch is fixed. Both halves are below 2^64 < seed², so there are 2^128 distinct weights. A repeated cell gets its own. |
| Incomplete formulas | Affine additions treat infinity, equal and opposite points separately. The curve's order is odd, so no doubling divides by 0. Horner's rule detects z = 0 and repeats that list with complete formulas. A sender can thus add only the time of that repetition. |
| Encodings | Infinity has one encoding. x ≥ p, a missing compression flag and a cell element ≥ r are refused. |
| Scalars | Both halves fit 127 bits and a sign, and the last Booth digit includes the sign bit. |
| AVX2 bounds | 64x < 2^387 fits 13 limbs. Seven steps add less than 14 × 2^60 to a register, and eight of a squaring less than 15 × 2^60. The result is below 1.13p. |
| IFMA bounds | 2^32 x < 2^413 fits 8 limbs. A register stays below 2^58, and the result below 1.13p. |
| CPU detection | The assembly uses only AVX2, or AVX-512F and IFMA. `x/sys/cpu` also checks the operating system's support. |
| Cache | Its key is the commitment's 48 bytes, not the header or round. An entry is added only after the subgroup check. |

The AVX2 multiplication needs reduced values in unselected lanes too, because it merges two lanes into one word. Every writer of a vector keeps that true.

## Against `c-kzg-4844`

`go test ./internal/commitment/kzg -run Mutated -mutation-passes 6` compares the verdicts on 1,488 batches, with IFMA, AVX2 and the portable code.
All agree: 254 batches are valid and 1,234 invalid. The default is one pass, of up to 96 cells.

- **Rows**, encoded by the reference: a random row, its negation, 0, 1 and X^64. Their points are equal, opposite or at infinity.
- **Sizes:** 1, 2, 7, 8, 9, 18, 48, 96, 128 and 1,040 cells, and a column of the largest row count.
- **Mutations of proofs and of commitments:** negation, a bit flip, a copy of another, infinity for one or for all, torsion of prime and composite order, offsets that cancel, and x + p.
- **Mutations of cells:** a copy of another, an element plus r, and errors that cancel.

| Injected defect | One pass |
|---|---|
| No subgroup check; all weights 1; no range check of elements; no case for equal x | fails |
| x is reduced instead of refused | passes, since x + p seldom fits. `TestRejectsInvalidPointsAsReferenceDoes` fails. |

Nothing ran on an ARM machine, where the portable code uses `gnark-crypto`'s arm64 multiplication.
