//go:build !purego

package g1

import "github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

// The IFMA routines divide each product by 2^416, which is productDivisor times the Montgomery factor of fp.Element.
const productDivisor = 1 << 32

var (
	// jacobianScale multiplies the coordinates of a jacobianBlock, so that a product of two has it too.
	jacobianScale, inverseJacobianScale = fp.NewElement(productDivisor), invertInteger(productDivisor)
	// An additionBatch inverts its product times slopeScale. The divisors of the two passes cancel
	// but for one, so each slope has a factor of 2^16, and its square none.
	slopeScale = invertInteger(productDivisor << 16)
)

func invertInteger(value uint64) fp.Element {
	return *new(fp.Element).Inverse(new(fp.NewElement(value)))
}

// scale sets z to x times factor.
func (l lanes) scale(z, x *vector, factor fp.Element) {
	var factors vector
	factors.broadcast(factor)
	l.mul(z, &factors, x)
}

func (b *affineBlock) load(points *pointPointers, negated lanes) {
	if activeBackend == backendIFMA {
		loadPointsIFMA(b, points, negated)
	} else {
		b.loadGeneric(points, negated)
	}
}

func accumulateSlope(sum, addend *affineBlock, denominator, product *vector, hasSlope bool) {
	if activeBackend == backendIFMA {
		accumulateSlopeIFMA(sum, addend, denominator, product, hasSlope)
	} else {
		accumulateSlopeGeneric(sum, addend, denominator, product, hasSlope)
	}
}

func invertProduct(product *vector) {
	if activeBackend == backendIFMA {
		allLanes.scale(product, product, slopeScale)
	}
	product.invert()
}

func finishAddition(sum, addend *affineBlock, denominator, product *vector) {
	if activeBackend == backendIFMA {
		finishAdditionIFMA(sum, addend, denominator, product)
	} else {
		finishAdditionGeneric(sum, addend, denominator, product)
	}
}

func (p *jacobianBlock) scaleCoordinates(l lanes, factor fp.Element) {
	if activeBackend == backendIFMA {
		l.scale(&p.x, &p.x, factor)
		l.scale(&p.y, &p.y, factor)
		l.scale(&p.z, &p.z, factor)
	}
}

func (p *jacobianBlock) enterWorkingForm(l lanes) { p.scaleCoordinates(l, jacobianScale) }

// leaveWorkingForm also reduces the coordinates, because inverseJacobianScale is only 2^352 in Montgomery form.
func (p *jacobianBlock) leaveWorkingForm() { p.scaleCoordinates(allLanes, inverseJacobianScale) }

func (p *jacobianBlock) double(l lanes, count int) {
	if activeBackend == backendIFMA {
		doubleIFMA(p, count)
	} else {
		p.doubleGeneric(l, count)
	}
}

func (p *jacobianBlock) addAffine(l lanes, a, b *vector) {
	if activeBackend == backendIFMA {
		addAffineIFMA(p, a, b, l)
	} else {
		p.addAffineGeneric(l, a, b)
	}
}

// prefetchPoints needs no vector instructions.
//
//go:noescape
func prefetchPoints(points *pointPointers)

//go:noescape
func loadPointsIFMA(block *affineBlock, points *pointPointers, negated lanes)

//go:noescape
func accumulateSlopeIFMA(sum, addend *affineBlock, denominator, product *vector, hasSlope bool)

//go:noescape
func finishAdditionIFMA(sum, addend *affineBlock, denominator, product *vector)

//go:noescape
func doubleIFMA(p *jacobianBlock, count int)

//go:noescape
func addAffineIFMA(p *jacobianBlock, a, b *vector, selected lanes)
