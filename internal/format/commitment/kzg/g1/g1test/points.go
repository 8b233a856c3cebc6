// Package g1test builds invalid points for tests, with gnark-crypto's arithmetic.
package g1test

import (
	"math/big"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

// cofactorPrimes are the prime factors of the cofactor. The order of a torsion point divides their product.
var cofactorPrimes = []uint64{3, 11, 10177, 859267, 52437899}

// ListTorsionPoints returns a point of each prime order that the curve has besides that of G1.
func ListTorsionPoints() []bls12381.G1Affine {
	const primeProduct uint64 = 0xd201000000010001
	points := make([]bls12381.G1Affine, len(cofactorPrimes))
	for index, prime := range cofactorPrimes {
		for seed := uint64(1); points[index].IsInfinity(); seed++ {
			// ScalarMultiplication may use the endomorphism, which is valid only in G1.
			base := bls12381.GeneratePointNotInG1(fp.NewElement(seed))
			var product bls12381.G1Jac
			for bit := 63; bit >= 0; bit-- {
				product.DoubleAssign()
				if primeProduct/prime>>bit&1 == 1 {
					product.AddAssign(&base)
				}
			}
			points[index].FromJacobian(&product)
		}
	}
	return points
}

// EncodePoint returns the compressed form of point.
func EncodePoint(point bls12381.G1Affine) []byte { return new(point.Bytes())[:] }

// ListInvalidEncodings returns variants of a finite point of G1 that a decoder must reject.
func ListInvalidEncodings(point bls12381.G1Affine) [][]byte {
	const last = fp.Bytes - 1
	invalid := [][]byte{
		{last: 0}, {0: 0x40, last: 0}, {0: 0xe0, last: 0}, {0: 0xc1, last: 0}, {0: 0xc0, last: 1}, // Malformed infinity.
		{0: 0x80, last: 0}, {0: 0xa0, last: 0}, // The points of order 3.
		{0: 0x80, last: 1}, // Not on the curve.
	}
	for _, flags := range []byte{0x40, 0x80, 0xc0} {
		encoded := EncodePoint(point)
		encoded[0] ^= flags
		invalid = append(invalid, encoded)
	}
	for _, x := range []*big.Int{new(big.Int), point.X.BigInt(new(big.Int))} {
		x.Add(x, fp.Modulus())
		if x.BitLen() <= fp.Bits {
			unreduced := x.FillBytes(make([]byte, fp.Bytes))
			unreduced[0] |= EncodePoint(point)[0] & 0xe0
			invalid = append(invalid, unreduced)
		}
	}
	for _, torsion := range ListTorsionPoints() {
		invalid = append(invalid, EncodePoint(torsion), EncodePoint(*new(bls12381.G1Affine).Add(&point, &torsion)))
	}
	return invalid
}
