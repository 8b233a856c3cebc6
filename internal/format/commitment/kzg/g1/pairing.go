package g1

import (
	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

// millerStepCount is the number of doublings in the Miller loop.
const millerStepCount = len(bls12381.LoopCounter) - 1

// millerLines holds the first line of each step for a point of G2, and the second of each step that also adds.
type millerLines = [2][millerStepCount]bls12381.LineEvaluationAff

// Pairing multiplies the pairings with two fixed points of G2. It is immutable.
type Pairing struct {
	lines [2]millerLines
	// pairOnVectors is nil unless the CPU has IFMA.
	pairOnVectors func([2]Point) bls12381.GT
}

// NewPairing precomputes the lines of fixed.
func NewPairing(fixed [2]bls12381.G2Affine) *Pairing {
	p := &Pairing{lines: [2]millerLines{bls12381.PrecomputeLines(fixed[0]), bls12381.PrecomputeLines(fixed[1])}}
	p.pairOnVectors = newVectorPairing(&p.lines)
	return p
}

// ComputeProduct returns e(points[0], fixed[0]) * e(points[1], fixed[1]). The points are in G1.
func (p *Pairing) ComputeProduct(points [2]Point) (bls12381.GT, error) {
	timeslice.YieldIfExpired()
	if p.pairOnVectors != nil {
		return p.pairOnVectors(points), nil
	}
	lines := p.lines // A copy: the Miller loop overwrites its lines.
	product, err := bls12381.MillerLoopFixedQ(points[:], lines[:])
	if err != nil {
		return product, err
	}
	timeslice.YieldIfExpired()
	return bls12381.FinalExponentiation(&product), nil
}
