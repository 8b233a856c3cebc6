//go:build !amd64 || purego

package g1

func (b *affineBlock) load(points *pointPointers, negated lanes) { b.loadGeneric(points, negated) }

func prefetchPoints(*pointPointers) {}

func accumulateSlope(sum, addend *affineBlock, denominator, product *vector, hasSlope bool) {
	accumulateSlopeGeneric(sum, addend, denominator, product, hasSlope)
}

func invertProduct(product *vector) { product.invert() }

func finishAddition(sum, addend *affineBlock, denominator, product *vector) {
	finishAdditionGeneric(sum, addend, denominator, product)
}

func (*jacobianBlock) enterWorkingForm(lanes)            {}
func (*jacobianBlock) leaveWorkingForm()                 {}
func (p *jacobianBlock) double(l lanes, count int)       { p.doubleGeneric(l, count) }
func (p *jacobianBlock) addAffine(l lanes, a, b *vector) { p.addAffineGeneric(l, a, b) }
