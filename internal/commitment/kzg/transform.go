package kzg

import (
	"math/big"
	"math/bits"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// curveSeed is the absolute value of the BLS12-381 parameter. Its square is
// lambda+1, and its cube is the fourth root of unity z^32.
var curveSeed = new(big.Int).SetUint64(0xd201000000010000)

// transformDecoder recovers proofs by erasure decoding with two FFTs in G1.
//
// Let E be the polynomial in z whose values are the proofs, and Z the one that
// vanishes at the 64 unknown columns. The product E*Z is known at all 128 roots,
// so an inverse FFT gives its coefficients. At an unknown root its derivative,
// which one more FFT evaluates, is E*Z'.
type transformDecoder struct {
	// powers[e] is z^e, for the generator z of the 128th roots of unity.
	powers          [round.ColumnCount]big.Int
	inputs, outputs []scaledPosition
}

// scaledPosition is a column's index in the FFT and the factor of its point.
type scaledPosition struct {
	exponent int
	factor   *big.Int
}

// getExponent returns e such that z_column = z^e. It is its own inverse.
func getExponent(column int) int { return int(bits.Reverse8(uint8(column)) >> 1) }

// newTransformDecoder requires that no target of d is one of its known columns.
// With K = (z^128 - 1)/Z, it uses Z(z_k) = 128/(z_k*K'(z_k)) at known roots and
// z_m*Z'(z_m) = 128/K(z_m) at the others.
func newTransformDecoder(d *decoder) *transformDecoder {
	t, roots := new(transformDecoder), &d.cosets.roots
	for column := range roots {
		roots[column].BigInt(&t.powers[getExponent(column)])
	}
	size := fr.NewElement(round.ColumnCount) // The inverse FFT leaves this factor.
	for index, chunk := range d.known {
		factor := d.computeNumerators(chunk.Column)[index]
		factor.Mul(&factor, &roots[chunk.Column]).Mul(&factor, &size).Inverse(&factor)
		t.inputs = append(t.inputs, scaledPosition{getExponent(chunk.Column), factor.BigInt(new(big.Int))})
	}
	for _, column := range d.targets {
		var factor fr.Element
		factor.Sub(&roots[column], &roots[d.known[0].Column]).Mul(&factor, &d.computeNumerators(column)[0])
		t.outputs = append(t.outputs, scaledPosition{getExponent(column), factor.BigInt(new(big.Int))})
	}
	return t
}

func (t *transformDecoder) recoverProofs(known []bls12381.G1Affine) []bls12381.G1Jac {
	values := make([]bls12381.G1Jac, round.ColumnCount) // Z = 0 is the point at infinity.
	for index, input := range t.inputs {
		// The FFT of the values in reverse order is their inverse FFT.
		value := &values[(round.ColumnCount-input.exponent)%round.ColumnCount]
		value.FromAffine(&known[index]).ScalarMultiplication(value, input.factor)
	}
	coefficients := make([]bls12381.G1Jac, round.ColumnCount)
	t.transform(coefficients, values, 1)
	for degree := range coefficients {
		coefficients[degree].ScalarMultiplication(&coefficients[degree], big.NewInt(int64(degree)))
	}
	t.transform(values, coefficients, 1)
	proofs := make([]bls12381.G1Jac, len(t.outputs))
	for index, output := range t.outputs {
		proofs[index].ScalarMultiplication(&values[output.exponent], output.factor)
	}
	return proofs
}

// transform sets output to the FFT of every stride-th point of input, where
// len(output)*stride is round.ColumnCount. The split-radix form replaces many
// multiplications by cheap ones with the fourth root of unity.
func (t *transformDecoder) transform(output, input []bls12381.G1Jac, stride int) {
	half, quarter := len(output)/2, len(output)/4
	if quarter == 0 {
		if output[0] = input[0]; half == 1 {
			output[0], output[1] = addAndSubtract(input[0], input[stride])
		}
		return
	}
	t.transform(output[:half], input, 2*stride)
	t.transform(output[half:half+quarter], input[stride:], 4*stride)
	t.transform(output[half+quarter:], input[3*stride:], 4*stride)
	for index := range quarter {
		first, third := &output[half+index], &output[half+quarter+index]
		if index > 0 {
			first.ScalarMultiplication(first, &t.powers[index*stride])
			third.ScalarMultiplication(third, &t.powers[3*index*stride])
		}
		sum, difference := addAndSubtract(*first, *third)
		output[index], *first = addAndSubtract(output[index], sum)
		output[quarter+index], *third = addAndSubtract(output[quarter+index], multiplyByFourthRoot(difference))
	}
}

func addAndSubtract(a, b bls12381.G1Jac) (sum, difference bls12381.G1Jac) {
	sum, difference = a, a
	return *sum.AddAssign(&b), *difference.SubAssign(&b)
}

// multiplyByFourthRoot multiplies by curveSeed and by lambda+1 = -lambda^2.
func multiplyByFourthRoot(point bls12381.G1Jac) bls12381.G1Jac {
	point.ScalarMultiplication(&point, curveSeed)
	point.X.Mul(&point.X, beta).Mul(&point.X, beta)
	return *point.Neg(&point)
}
