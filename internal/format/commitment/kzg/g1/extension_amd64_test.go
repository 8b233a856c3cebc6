//go:build !purego

package g1

import (
	"math/rand/v2"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/stretchr/testify/require"
)

// The operands of a pairing are pseudorandom, so only this test has limbs that are 0 or maximal.
func TestExtensionAgreesWithGnarkOnEdgeElements(t *testing.T) {
	if activeBackend != backendIFMA {
		t.Skip("the CPU lacks AVX-512 IFMA")
	}
	random, edges, w := rand.New(rand.NewPCG(9, 10)), listEdgeElements(), new(pairingWorkspace)
	maximalLimbs := fp.Element{1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<64 - 1, 1<<60 - 1}
	edges = append([]fp.Element{maximalLimbs, {}, *new(fp.Element).Neg(&fp.Element{1}), fp.One()}, edges...)
	drawElement := func() (element bls12381.GT) {
		count := []int{1, 2, 4, len(edges)}[random.IntN(4)]
		for _, coefficient := range listCoefficients(&element)[:random.IntN(extensionDegree+1)] {
			coefficient.A0, coefficient.A1 = edges[random.IntN(count)], edges[random.IntN(count)]
		}
		return element
	}
	for iteration := range 5000 {
		// Comparing the vectors also checks that the result is reduced, and that the unused lanes are 0.
		requireResult := func(expected *bls12381.GT) {
			w.temporary.setCoefficients(listCoefficients(expected))
			w.factors.broadcast(*new(fp.Element).Inverse(&baseScale))
			w.temporary.setScaled(&w.temporary, &w.factors)
			require.Equal(t, w.temporary, w.result, "iteration %d", iteration)
		}
		x, y := drawElement(), drawElement()
		w.result.setCoefficients(listCoefficients(&x))
		w.temporary.setCoefficients(listCoefficients(&y))
		setRightIFMA(&w.multiplier, &w.temporary)
		w.applyFormula(&w.result, &w.result, &productFormula, &zeroExtension)
		requireResult(new(bls12381.GT).Mul(&x, &y))

		w.result.setCoefficients(listCoefficients(&x))
		setRightIFMA(&w.multiplier, &w.result)
		w.applyFormula(&w.result, &w.result, &squareFormula, &zeroExtension)
		requireResult(new(bls12381.GT).Square(&x))

		if iteration < 200 {
			require.Equal(t, bls12381.FinalExponentiation(&x), w.applyFinalExponent(x), "iteration %d", iteration)
		}
	}
}
