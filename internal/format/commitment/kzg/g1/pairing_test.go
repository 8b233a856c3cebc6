package g1

import (
	"math/big"
	"math/rand/v2"
	"sync"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func drawFactor(random *rand.Rand) *big.Int { return new(big.Int).SetBytes(drawBytes(random, 31)) }

func drawFixedPoints(random *rand.Rand) (fixed [2]bls12381.G2Affine) {
	for index := range fixed {
		fixed[index].ScalarMultiplicationBase(drawFactor(random))
	}
	return fixed
}

func TestPairingAgreesWithGnark(t *testing.T) {
	runBackends(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 8))
		for range 4 {
			fixed := drawFixedPoints(random)
			pairing := NewPairing(fixed)
			require.Equal(t, activeBackend == backendIFMA, pairing.pairOnVectors != nil)
			for iteration := range 25 {
				var points [2]Point // The first three iterations have the point at infinity.
				for index := range points {
					if iteration > 2 || iteration == index {
						points[index].ScalarMultiplicationBase(drawFactor(random))
					}
				}
				expected, err := bls12381.Pair(points[:], fixed[:])
				require.NoError(t, err)
				actual, err := pairing.ComputeProduct(points)
				require.NoError(t, err)
				require.Equal(t, expected, actual, "iteration %d", iteration)
			}
		}
	})
}

// With the fixed points Q and 2Q, the product for aP and bP is 1 exactly if a + 2b is 0.
func TestConcurrentPairingsOfEqualAndOppositePoints(t *testing.T) {
	var fixed [2]bls12381.G2Affine
	fixed[1].Double(fixed[0].ScalarMultiplicationBase(big.NewInt(1)))
	runBackends(t, func(t *testing.T) {
		pairing := NewPairing(fixed)
		var group sync.WaitGroup
		for a := -2; a <= 2; a++ {
			group.Go(func() {
				for b := -2; b <= 2; b++ {
					product, err := pairing.ComputeProduct([2]Point{multiplyGenerator(a), multiplyGenerator(b)})
					assert.NoError(t, err)
					assert.Equal(t, a+2*b == 0, product.IsOne(), "a is %d and b is %d", a, b)
				}
			})
		}
		group.Wait()
	})
}

func BenchmarkPairing(b *testing.B) {
	runBackends(b, func(b *testing.B) {
		pairing := NewPairing(drawFixedPoints(rand.New(rand.NewPCG(7, 8))))
		points := [2]Point{multiplyGenerator(2), multiplyGenerator(3)}
		for b.Loop() {
			_, err := pairing.ComputeProduct(points)
			require.NoError(b, err)
		}
	})
}
