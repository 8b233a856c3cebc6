package g1

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

func (v *vector) getElement(lane int) *fp.Element {
	offset := lane & (laneCount - 1) * 8
	return (*fp.Element)(v[offset : offset+fp.Limbs : offset+fp.Limbs])
}

func loadPortable(z *vector, sources *elementPointers) {
	for lane, source := range sources {
		*z.getElement(lane) = *source
	}
}

func storePortable(elements *[laneCount]fp.Element, x *vector) {
	for lane := range elements {
		elements[lane] = *x.getElement(lane)
	}
}

func comparePortable(x, y *vector) (equal lanes) {
	for lane := range laneCount {
		if x.getElement(lane).Equal(y.getElement(lane)) {
			equal |= 1 << lane
		}
	}
	return equal
}

func mulPortable(z, x, y *vector, selected lanes) {
	for ; selected != 0; selected &= selected - 1 {
		lane := selected.getFirst()
		z.getElement(lane).Mul(x.getElement(lane), y.getElement(lane))
	}
}

func addPortable(z, x, y *vector, selected lanes) {
	for ; selected != 0; selected &= selected - 1 {
		lane := selected.getFirst()
		addElements(z.getElement(lane), x.getElement(lane), y.getElement(lane))
	}
}

func subPortable(z, x, y *vector, selected lanes) {
	for ; selected != 0; selected &= selected - 1 {
		lane := selected.getFirst()
		subtractElements(z.getElement(lane), x.getElement(lane), y.getElement(lane))
	}
}

// The words of the field's modulus, least significant first.
const (
	modulus0 = 0xb9feffffffffaaab
	modulus1 = 0x1eabfffeb153ffff
	modulus2 = 0x6730d2a0f6b0f624
	modulus3 = 0x64774b84f38512bf
	modulus4 = 0x4b1ba7b6434bacd7
	modulus5 = 0x1a0111ea397fe69a
)

// addElements is fp.Element.Add without its branch, which is mispredicted half of the time.
func addElements(z, x, y *fp.Element) {
	z0, carry := bits.Add64(x[0], y[0], 0)
	z1, carry := bits.Add64(x[1], y[1], carry)
	z2, carry := bits.Add64(x[2], y[2], carry)
	z3, carry := bits.Add64(x[3], y[3], carry)
	z4, carry := bits.Add64(x[4], y[4], carry)
	z5, _ := bits.Add64(x[5], y[5], carry)
	z0, borrow := bits.Sub64(z0, modulus0, 0)
	z1, borrow = bits.Sub64(z1, modulus1, borrow)
	z2, borrow = bits.Sub64(z2, modulus2, borrow)
	z3, borrow = bits.Sub64(z3, modulus3, borrow)
	z4, borrow = bits.Sub64(z4, modulus4, borrow)
	z5, _ = bits.Sub64(z5, modulus5, borrow)
	reduceDifference(z, z0, z1, z2, z3, z4, z5)
}

// subtractElements is fp.Element.Sub without its branch.
func subtractElements(z, x, y *fp.Element) {
	z0, borrow := bits.Sub64(x[0], y[0], 0)
	z1, borrow := bits.Sub64(x[1], y[1], borrow)
	z2, borrow := bits.Sub64(x[2], y[2], borrow)
	z3, borrow := bits.Sub64(x[3], y[3], borrow)
	z4, borrow := bits.Sub64(x[4], y[4], borrow)
	z5, _ := bits.Sub64(x[5], y[5], borrow)
	reduceDifference(z, z0, z1, z2, z3, z4, z5)
}

// reduceDifference sets z to the signed integer with the words z0 to z5, plus
// the modulus if that integer is negative.
func reduceDifference(z *fp.Element, z0, z1, z2, z3, z4, z5 uint64) {
	mask := uint64(int64(z5) >> 63)
	m0, m1, m2, m3, m4, m5 := modulus0&mask, modulus1&mask, modulus2&mask, modulus3&mask, modulus4&mask, modulus5&mask
	var carry uint64
	z[0], carry = bits.Add64(z0, m0, 0)
	z[1], carry = bits.Add64(z1, m1, carry)
	z[2], carry = bits.Add64(z2, m2, carry)
	z[3], carry = bits.Add64(z3, m3, carry)
	z[4], carry = bits.Add64(z4, m4, carry)
	z[5], _ = bits.Add64(z5, m5, carry)
}
