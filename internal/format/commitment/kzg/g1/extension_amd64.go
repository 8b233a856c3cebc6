//go:build !purego

package g1

import (
	"unsafe"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	extensionDegree = 6
	// zeroLane is 0 in every extension, so it pads a formula.
	zeroLane = laneCount - 1
)

// extension holds re + im*u of Fp2 in each lane, where u^2 = -1. As an element of
// Fp12, lane k is the coefficient of w^k, where w^6 = 1 + u, and the last two lanes are 0.
type extension struct{ re, im vector }

var zeroExtension extension

func listCoefficients(e *bls12381.GT) []*bls12381.E2 {
	return []*bls12381.E2{&e.C0.B0, &e.C1.B0, &e.C0.B1, &e.C1.B1, &e.C0.B2, &e.C1.B2}
}

// setCoefficients sets the first lanes, and the others to 0.
func (e *extension) setCoefficients(coefficients []*bls12381.E2) {
	var re, im [laneCount]fp.Element
	for lane, coefficient := range coefficients {
		re[lane], im[lane] = coefficient.A0, coefficient.A1
	}
	e.re.setElements(&re)
	e.im.setElements(&im)
}

func (e *extension) getElement() (element bls12381.GT) {
	re, im := e.re.getElements(), e.im.getElements()
	for lane, coefficient := range listCoefficients(&element) {
		coefficient.A0, coefficient.A1 = re[lane], im[lane]
	}
	return element
}

// setScaled sets each lane to that of x times that of factors.
func (e *extension) setScaled(x *extension, factors *vector) {
	allLanes.mul(&e.re, &x.re, factors)
	allLanes.mul(&e.im, &x.im, factors)
}

// multiplier holds the operands of a formula. Each field has 16 lanes: the upper ones
// are the lower ones times 1 + u on the left, and times 2 on the right.
type multiplier struct {
	leftRe, leftIm                   [2]vector
	rightRe, rightIm, negatedRightIm [2]vector
}

// laneProduct multiplies two fields of a multiplier, given by their offsets. Lane k of
// the result is the product of their lanes leftLanes[k] and rightLanes[k].
type laneProduct struct {
	leftLanes, rightLanes   [laneCount]uint8
	leftOffset, rightOffset uintptr
}

// formula lists the products that sum to each part of a result.
type formula struct{ re, im []laneProduct }

// newFormula returns the sum of left[i] * right[getRightLane(i, j)] * w^(i+j), over the
// pairs for which isIncluded is set.
func newFormula(getRightLane func(i, j int) (lane int, isIncluded bool)) (f formula) {
	var termCounts [extensionDegree]int
	var terms []laneProduct
	for i := range extensionDegree {
		for j := range extensionDegree {
			rightLane, isIncluded := getRightLane(i, j)
			if !isIncluded {
				continue
			}
			lane := (i + j) % extensionDegree
			if termCounts[lane] == len(terms) {
				const z = zeroLane
				terms = append(terms, laneProduct{leftLanes: [laneCount]uint8{z, z, z, z, z, z, z, z}})
			}
			term := &terms[termCounts[lane]]
			term.leftLanes[lane], term.rightLanes[lane] = uint8(i+(i+j)/extensionDegree*laneCount), uint8(rightLane)
			termCounts[lane]++
		}
	}
	var m *multiplier
	const leftRe, leftIm, rightRe = unsafe.Offsetof(m.leftRe), unsafe.Offsetof(m.leftIm), unsafe.Offsetof(m.rightRe)
	const rightIm, negatedRightIm = unsafe.Offsetof(m.rightIm), unsafe.Offsetof(m.negatedRightIm)
	for _, term := range terms {
		left, right := term.leftLanes, term.rightLanes
		f.re = append(f.re, laneProduct{left, right, leftRe, rightRe}, laneProduct{left, right, leftIm, negatedRightIm})
		f.im = append(f.im, laneProduct{left, right, leftRe, rightIm}, laneProduct{left, right, leftIm, rightRe})
	}
	return f
}

// newSquareFormula includes each product of two different coefficients once, with a doubled
// factor, and only if stride divides the difference of their exponents.
func newSquareFormula(stride int) formula {
	return newFormula(func(i, j int) (int, bool) {
		if i == j {
			return j, true
		}
		return laneCount + j, i < j && (j-i)%stride == 0
	})
}

var (
	productFormula = newFormula(func(_, j int) (int, bool) { return j, true })
	squareFormula  = newSquareFormula(1)
	// cyclotomicFormula squares the three coefficients over Fp4 separately.
	cyclotomicFormula = newSquareFormula(3)
)

// applyFormula sets z to f of x and the right operand, plus addend. z may alias x and addend.
func (m *multiplier) applyFormula(z, x *extension, f *formula, addend *extension) {
	setLeftIFMA(m, x)
	sumProductsIFMA(&z.re, m, f.re, &addend.re, 0)
	sumProductsIFMA(&z.im, m, f.im, &addend.im, 0)
}

// squareCyclotomic replaces 3x by 3x^2, for x in the cyclotomic subgroup. By Granger and Scott,
// x^2 is 3*cyclotomicFormula(x) minus twice the conjugate of x, so the factor 3 saves the tripling.
func (m *multiplier) squareCyclotomic(z *extension) {
	const evenLanes lanes = 0b010101
	setLeftIFMA(m, z)
	setRightIFMA(m, z)
	sumProductsIFMA(&z.re, m, cyclotomicFormula.re, &m.rightRe[1], evenLanes)
	sumProductsIFMA(&z.im, m, cyclotomicFormula.im, &m.rightIm[1], evenLanes)
}

//go:noescape
func setLeftIFMA(m *multiplier, x *extension)

//go:noescape
func setRightIFMA(m *multiplier, y *extension)

// sumProductsIFMA sets z to the sum of 1 to 100 products, divided by productDivisor, with one reduction.
// It adds addend, or subtracts it in the lanes of negated.
//
//go:noescape
func sumProductsIFMA(z *vector, operands *multiplier, products []laneProduct, addend *vector, negated lanes)
