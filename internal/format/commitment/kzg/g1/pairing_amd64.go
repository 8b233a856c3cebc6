//go:build !purego

package g1

import (
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

// vectorLines holds the two or four lines of each step. Line n belongs to point n%2 and has
// the value 1 + a*x*w^2 + b*y*w^3 at (x, y), with a in lane 2n and b in lane 2n+1. That is
// gnark-crypto's line times a factor in Fp2, which the final exponentiation removes.
type vectorLines [millerStepCount]extension

// lineFormulas[n] multiplies by line n without its constant term.
var lineFormulas = func() (formulas [laneCount / 2]formula) {
	for line := range formulas {
		formulas[line] = newFormula(func(_, j int) (int, bool) { return 2*line + j - 2, j == 2 || j == 3 })
	}
	return formulas
}()

// pairingWorkspace is on the heap, where its vectors are aligned to cache lines.
type pairingWorkspace struct {
	multiplier
	result, temporary extension
	factors           vector
}

var pairingWorkspaces = sync.Pool{New: func() any { return new(pairingWorkspace) }}

var (
	// A base is scaled by baseScale, so that a product with it keeps the other factor's scale.
	baseScale = fp.NewElement(productDivisor)
	// powerScale is the scale that squareCyclotomic preserves.
	powerScale        = fp.NewElement(3 * productDivisor)
	inversePowerScale = *new(fp.Element).Inverse(&powerScale)
)

func countLines(step int) int { return 2 + 2*int(seed>>step&1) }

// newVectorPairing returns nil without IFMA, or if a line has no constant term.
func newVectorPairing(lines *[2]millerLines) func([2]Point) bls12381.GT {
	if activeBackend != backendIFMA {
		return nil
	}
	converted := new(vectorLines)
	for step := range converted {
		var coefficients []*bls12381.E2
		for index := range countLines(step) {
			line := &lines[index%2][index/2][step]
			if line.R1.IsZero() {
				return nil
			}
			inverse, slope := new(bls12381.E2).Inverse(&line.R1), new(bls12381.E2).Neg(&line.R0)
			coefficients = append(coefficients, slope.Mul(slope, inverse), inverse)
		}
		converted[step].setCoefficients(coefficients)
	}
	return func(points [2]Point) bls12381.GT {
		w := pairingWorkspaces.Get().(*pairingWorkspace)
		defer pairingWorkspaces.Put(w)
		product := w.runMillerLoop(converted, points)
		timeslice.YieldIfExpired()
		return w.applyFinalExponent(product)
	}
}

// runMillerLoop ignores factors in Fp. All lines are 1 at the point at infinity, which is (0, 0).
func (w *pairingWorkspace) runMillerLoop(lines *vectorLines, points [2]Point) bls12381.GT {
	var coordinates vector
	a, b := &points[0], &points[1]
	coordinates.load(&elementPointers{&a.X, &a.Y, &b.X, &b.Y, &a.X, &a.Y, &b.X, &b.Y})
	w.factors.broadcast(baseScale)
	allLanes.mul(&w.factors, &w.factors, &coordinates)
	w.result.setCoefficients([]*bls12381.E2{new(bls12381.E2).SetOne()})
	for step := millerStepCount - 1; step >= 0; step-- {
		w.temporary.setScaled(&lines[step], &w.factors)
		setRightIFMA(&w.multiplier, &w.result)
		w.applyFormula(&w.result, &w.result, &squareFormula, &zeroExtension)
		setRightIFMA(&w.multiplier, &w.temporary)
		for line := range countLines(step) {
			w.applyFormula(&w.result, &w.result, &lineFormulas[line], &w.result)
		}
	}
	product := w.result.getElement()
	return *product.Conjugate(&product) // The curve's parameter is negative.
}

// raiseToParameter returns x^-seed, for x in the cyclotomic subgroup.
func (w *pairingWorkspace) raiseToParameter(x bls12381.GT) bls12381.GT {
	w.result.setCoefficients(listCoefficients(&x))
	w.factors.broadcast(baseScale)
	w.temporary.setScaled(&w.result, &w.factors)
	w.factors.broadcast(powerScale)
	w.result.setScaled(&w.result, &w.factors)
	for bit := millerStepCount - 1; bit >= 0; bit-- {
		w.squareCyclotomic(&w.result)
		if seed>>bit&1 == 1 {
			setRightIFMA(&w.multiplier, &w.temporary)
			w.applyFormula(&w.result, &w.result, &productFormula, &zeroExtension)
		}
	}
	w.factors.broadcast(inversePowerScale)
	w.result.setScaled(&w.result, &w.factors)
	x = w.result.getElement()
	return *x.Conjugate(&x)
}

// applyFinalExponent equals bls12381.FinalExponentiation. With t = -seed, the exponent is
// (p^6 - 1)(p^2 + 1) times (t - 1)^2 (t + p)(t^2 + p^2 - 1) + 3 (https://eprint.iacr.org/2020/875).
// After the first two factors, the conjugate is the inverse.
func (w *pairingWorkspace) applyFinalExponent(x bls12381.GT) bls12381.GT {
	var factor bls12381.GT
	factor.Inverse(&x)
	x.Conjugate(&x).Mul(&x, &factor)
	x.Mul(&x, factor.FrobeniusSquare(&x))
	power := x
	for range 2 {
		power.Mul(new(w.raiseToParameter(power)), factor.Conjugate(&power))
	}
	power.Mul(new(w.raiseToParameter(power)), factor.Frobenius(&power))
	result := w.raiseToParameter(w.raiseToParameter(power))
	result.Mul(&result, factor.FrobeniusSquare(&power))
	result.Mul(&result, factor.Conjugate(&power))
	result.Mul(&result, factor.CyclotomicSquare(&x))
	return *result.Mul(&result, &x)
}
