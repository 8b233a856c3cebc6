package kzg

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// This file computes sums of scalar multiples by Straus's method, on
// gnark-crypto's point addition and doubling. Its own MultiExp is made for
// thousands of points: it starts goroutines and cannot reuse tables. All inputs
// are public or single-use, so nothing here needs constant time.

// On G1, the map (x, y) -> (beta*x, y) is multiplication by lambda.
var (
	lambda, _ = new(big.Int).SetString("228988810152649578064853576960394133503", 10)
	beta, _   = new(fp.Element).SetString("4002409555221667392624310435006688643935503118305586438271171395842971157480381377015405980053539358417135540939436")

	lambdaElement = new(fr.Element).SetBigInt(lambda)
)

// digitCount covers a 128-bit integer and the carry out of its top window.
const digitCount = 129

// multiples holds P, 3P, 5P, ... of a point P in G1: 2^(window-2) points.
type multiples []bls12381.G1Affine

// recodedScalar is the scalar low + high*lambda, with both halves in
// width-window non-adjacent form: digits[i] holds their digits of weight 2^i.
type recodedScalar struct {
	digits [digitCount][2]int16
	length int
}

// term is a point and its scalar, both prepared with the same window.
type term struct {
	point  multiples
	scalar *recodedScalar
}

func recodeScalar(scalar *fr.Element, window int) *recodedScalar {
	var value, low, high big.Int
	high.QuoRem(scalar.BigInt(&value), lambda, &low) // The group order is lambda^2 + lambda + 1.
	recoded := new(recodedScalar)
	recoded.setHalf(0, &low, window)
	recoded.setHalf(1, &high, window)
	return recoded
}

// setHalf recodes value, which is at most lambda+1, so that a carry never
// overflows 128 bits.
func (r *recodedScalar) setHalf(half int, value *big.Int, window int) {
	var encoded [16]byte
	value.FillBytes(encoded[:])
	high, low := binary.BigEndian.Uint64(encoded[:]), binary.BigEndian.Uint64(encoded[8:])
	for position := 0; high|low != 0; {
		shift := bits.TrailingZeros64(low)
		if shift > 0 {
			high, low = high>>shift, low>>shift|high<<(64-shift)
			position += shift
			continue
		}
		digit := int64(low<<(64-window)) >> (64 - window)
		var borrow uint64
		low, borrow = bits.Sub64(low, uint64(digit), 0)
		high, _ = bits.Sub64(high, uint64(digit>>63), borrow)
		r.digits[position][half] = int16(digit)
		r.length = max(r.length, position+1)
	}
}

// computeMultiples returns the multiples of each point.
func computeMultiples(points []bls12381.G1Affine, window int) []multiples {
	size := 1 << (window - 2)
	doubles := make([]bls12381.G1Jac, len(points))
	for index := range points {
		doubles[index].FromAffine(&points[index]).DoubleAssign()
	}
	steps := convertToAffine(doubles)
	jacobian := make([]bls12381.G1Jac, len(points)*size)
	for index := range points {
		table := jacobian[index*size:][:size]
		table[0].FromAffine(&points[index])
		for entry := 1; entry < size; entry++ {
			table[entry].Set(&table[entry-1]).AddMixed(&steps[index])
		}
	}
	affine := convertToAffine(jacobian)
	tables := make([]multiples, len(points))
	for index := range tables {
		tables[index] = affine[index*size:][:size]
	}
	return tables
}

// convertToAffine is bls12381.BatchJacobianToAffineG1 without its goroutines.
// The point at infinity has Z = 0 and becomes (0, 0), as gnark-crypto expects.
func convertToAffine(points []bls12381.G1Jac) []bls12381.G1Affine {
	denominators := make([]fp.Element, len(points))
	for index := range points {
		denominators[index] = points[index].Z
	}
	affine := make([]bls12381.G1Affine, len(points))
	for index, inverse := range fp.BatchInvert(denominators) {
		var square fp.Element
		square.Square(&inverse)
		affine[index].X.Mul(&points[index].X, &square)
		affine[index].Y.Mul(&points[index].Y, &square).Mul(&affine[index].Y, &inverse)
	}
	return affine
}

// sumTerms returns the sum of each term's point times its scalar.
func sumTerms(terms []term) bls12381.G1Jac {
	length := 0
	for _, term := range terms {
		length = max(length, term.scalar.length)
	}
	var sum bls12381.G1Jac
	sum.FromAffine(new(bls12381.G1Affine))
	var addends []addend
	for position := length - 1; position >= 0; position-- {
		sum.DoubleAssign()
		addends = appendAddends(addends[:0], terms, position)
		for index := range addends {
			next := &addends[index]
			if next.isHigh {
				next.point.X.Mul(&next.point.X, beta)
			}
			if next.isNegative {
				next.point.Y.Neg(&next.point.Y)
			}
			sum.AddMixed(&next.point)
		}
	}
	return sum
}

// addend is a table entry that still lacks the endomorphism if isHigh, and its sign.
type addend struct {
	point              bls12381.G1Affine
	isHigh, isNegative bool
}

// appendAddends copies the table entries of one digit position. Tables are rarely
// in the cache, and a loop without arithmetic lets their loads overlap.
func appendAddends(addends []addend, terms []term, position int) []addend {
	for _, term := range terms {
		for half, digit := range term.scalar.digits[position] {
			if digit != 0 {
				addends = append(addends, addend{term.point[max(digit, -digit)/2], half == 1, digit < 0})
			}
		}
	}
	return addends
}
