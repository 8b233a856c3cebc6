package g1

import "github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

// jacobianBlock holds the point (x/z^2, y/z^3) in each lane.
//
// The formulas are incomplete: adding equal or opposite points sets z to 0, and z
// then stays 0. So a result is correct if z != 0, and the caller must check that.
// They do not use the curve's constant, so they hold on every curve y^2 = x^3 + b.
//
// From setAffine until leaveWorkingForm, the coordinates are in a form that only the backend's formulas read.
type jacobianBlock struct {
	x, y, z     vector
	temporaries [4]vector
}

func (p *jacobianBlock) setAffine(l lanes, x, y *vector) {
	var one vector
	one.broadcast(fp.One())
	l.set(&p.x, x)
	l.set(&p.y, y)
	l.set(&p.z, &one)
	p.enterWorkingForm(l)
}

// doubleGeneric doubles the lanes of l count times, and may overwrite the others. count is positive.
func (p *jacobianBlock) doubleGeneric(l lanes, count int) {
	for range count {
		p.doubleOnce(l)
	}
}

// doubleOnce computes, with m = 3x^2 and s = 4xy^2, the point
// (m^2 - 2s, m(s - x') - 8y^4, 2yz), where x' is the new x.
func (p *jacobianBlock) doubleOnce(l lanes) {
	m, s, t := &p.temporaries[0], &p.temporaries[1], &p.temporaries[2]
	l.mul(s, &p.x, &p.x)
	l.mul(t, &p.y, &p.y)
	l.triple(m, s)
	l.add(t, t, t)
	l.mul(&p.z, &p.z, &p.y)
	l.mul(s, &p.x, t)
	l.add(&p.z, &p.z, &p.z)
	l.mul(&p.x, m, m)
	l.add(s, s, s)
	l.mul(t, t, t)
	l.sub(&p.x, &p.x, s)
	l.sub(&p.x, &p.x, s)
	l.sub(s, s, &p.x)
	l.mul(&p.y, m, s)
	l.add(t, t, t)
	l.sub(&p.y, &p.y, t)
}

// addAffineGeneric adds the point (a, b). With h = az^2 - x and r = bz^3 - y, the sum is
// (r^2 - h^3 - 2xh^2, r(xh^2 - x') - yh^3, zh).
func (p *jacobianBlock) addAffineGeneric(l lanes, a, b *vector) {
	h, r, t := &p.temporaries[0], &p.temporaries[1], &p.temporaries[2]
	l.mul(t, &p.z, &p.z)
	l.mul(r, b, &p.z)
	l.mul(h, a, t)
	l.mul(r, r, t)
	l.sub(h, h, &p.x)
	l.sub(r, r, &p.y)
	l.mul(t, h, h)
	l.mul(&p.z, &p.z, h)
	l.mul(h, h, t)
	l.mul(t, t, &p.x)
	l.mul(&p.x, r, r)
	l.mul(&p.y, &p.y, h)
	l.sub(&p.x, &p.x, h)
	l.sub(&p.x, &p.x, t)
	l.sub(&p.x, &p.x, t)
	l.sub(t, t, &p.x)
	l.mul(t, t, r)
	l.sub(&p.y, t, &p.y)
}

// setJacobian reads the lanes of l, and ends the working form of p. The other lanes,
// and those in which p.z is 0, become the point at infinity.
func (b *affineBlock) setJacobian(p *jacobianBlock, l lanes) {
	p.leaveWorkingForm()
	b.finite = l &^ l.selectEqual(&p.z, &zeroVector)
	var inverse vector
	b.finite.set(&inverse, &p.z)
	inverse.invert()
	b.finite.mul(&b.y, &p.y, &inverse)
	b.finite.mul(&inverse, &inverse, &inverse)
	b.finite.mul(&b.x, &p.x, &inverse)
	b.finite.mul(&b.y, &b.y, &inverse)
}
