package g1

import (
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
)

const (
	laneCount       = 8
	allLanes  lanes = 1<<laneCount - 1
)

// backend is an implementation of the field arithmetic, with its layout of a
// vector. A CPU that supports one also supports the lower ones.
type backend int

const (
	backendPortable backend = iota // Each lane is an fp.Element, padded to 8 words.
	backendAVX2                    // 8 signed limbs of 48 bits, each with one double for every lane.
	backendIFMA                    // 8 limbs of 52 bits, each with one word for every lane.
)

var activeBackend = detectBackend()

// vector holds one field element in each lane, in the Montgomery form of fp.Element.
// It is fully reduced except with AVX2, so only selectEqual can compare two.
type vector [laneCount * 8]uint64

// lanes is a bit mask. Its methods compute on the selected lanes and leave the
// other lanes of the result z unchanged. z may alias an operand.
type lanes uint8

// elementPointers holds one address for each lane. None is nil.
type elementPointers [laneCount]*fp.Element

var zeroVector vector

func (l lanes) getFirst() int { return bits.TrailingZeros8(uint8(l)) }

func (l lanes) has(lane int) bool { return l>>lane&1 != 0 }

func (v *vector) getElements() (elements [laneCount]fp.Element) {
	v.store(&elements)
	return elements
}

func (v *vector) setElements(e *[laneCount]fp.Element) {
	v.load(&elementPointers{&e[0], &e[1], &e[2], &e[3], &e[4], &e[5], &e[6], &e[7]})
}

func (v *vector) broadcast(e fp.Element) { v.load(&elementPointers{&e, &e, &e, &e, &e, &e, &e, &e}) }

// invert inverts every lane. A lane that is 0 stays 0. It is fp.BatchInvert without allocations.
func (v *vector) invert() {
	var inverses [laneCount]fp.Element
	elements, product := v.getElements(), fp.One()
	for lane := range elements {
		if !elements[lane].IsZero() {
			inverses[lane] = product
			product.Mul(&product, &elements[lane])
		}
	}
	product.Inverse(&product)
	for lane := laneCount - 1; lane >= 0; lane-- {
		if !elements[lane].IsZero() {
			inverses[lane].Mul(&inverses[lane], &product)
			product.Mul(&product, &elements[lane])
		}
	}
	v.setElements(&inverses)
}

// squareGeneric squares z count times. count is positive.
func (l lanes) squareGeneric(z *vector, count int) {
	for range count {
		l.mul(z, z, z)
	}
}

func (l lanes) set(z, x *vector) { l.sub(z, x, &zeroVector) }

func (l lanes) negate(z *vector) { l.sub(z, &zeroVector, z) }

// triple requires that z does not alias x.
func (l lanes) triple(z, x *vector) {
	l.add(z, x, x)
	l.add(z, z, x)
}
