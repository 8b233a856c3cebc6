package g1

import (
	"encoding/binary"
	"math/bits"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
)

// seed is the absolute value of the curve's parameter. The order of G1 is seed^4 - seed^2 + 1.
const seed uint64 = 0xd201000000010000

// cubeRoot is the cube root of unity for which (x, y) -> (cubeRoot*x, -y) is
// multiplication by seed^2 on G1.
var cubeRoot, _ = new(fp.Element).SetString("0x5f19672fdf76ce51ba69c6076a0f77eaddb3a93be6f89688de17d813620a00022e01fffffffefffe")

var seedSquared = new(fr.Element).Square(new(fr.NewElement(seed)))

// applyEndomorphism multiplies points of G1 by seed^2.
func (b *affineBlock) applyEndomorphism() {
	var factor vector
	factor.broadcast(*cubeRoot)
	b.finite.mul(&b.x, &b.x, &factor)
	b.finite.negate(&b.y)
}

// Indexes of Scalar.halves.
const (
	lowHalf = iota
	highHalf
)

// Scalar is low + high*seed^2, where both halves are signed 128-bit integers.
type Scalar struct {
	// halves holds twice each half in little-endian two's complement.
	halves [2][20]byte
	// bitCount is the length of the longer half, without its sign.
	bitCount int
}

// NewScalar splits value into its halves.
func NewScalar(value *fr.Element) (scalar Scalar) {
	quotient := value.Bits()
	var remainders [2]uint64
	for division := range remainders {
		for word := len(quotient) - 1; word >= 0; word-- {
			quotient[word], remainders[division] = bits.Div64(remainders[division], quotient[word], seed)
		}
	}
	low, high := multiplyWords(remainders[1], seed).add(int128{0, remainders[0]}), int128{quotient[1], quotient[0]}
	// Both are now unsigned and below seed^2. One that reads as negative is reduced by seed^2.
	one, negatedBase := int128{0, 1}, multiplyWords(seed, seed).negate()
	if low.getSignMask() != 0 {
		low, high = low.add(negatedBase), high.add(one)
	}
	if high.getSignMask() != 0 { // seed^4 = seed^2 - 1 modulo the group's order.
		low, high = low.add(one.negate()), high.add(negatedBase).add(one)
	}
	scalar.setHalf(lowHalf, low)
	scalar.setHalf(highHalf, high)
	return scalar
}

// int128 is an integer modulo 2^128.
type int128 struct{ upper, lower uint64 }

func multiplyWords(a, b uint64) (product int128) {
	product.upper, product.lower = bits.Mul64(a, b)
	return product
}

func (a int128) add(b int128) int128 {
	lower, carry := bits.Add64(a.lower, b.lower, 0)
	return int128{a.upper + b.upper + carry, lower}
}

func (a int128) negate() int128 { return int128{^a.upper, ^a.lower}.add(int128{0, 1}) }

func (a int128) getSignMask() uint64 { return -(a.upper >> 63) }

// JoinHalves returns low + high*seed^2. Distinct arguments give distinct
// results, and a multiplication by one takes only 64 doublings.
func JoinHalves(low, high int64) fr.Element {
	value := new(fr.Element).SetInt64(high)
	return *value.Mul(value, seedSquared).Add(value, new(fr.Element).SetInt64(low))
}

func (s *Scalar) setHalf(half int, value int128) {
	sign := value.getSignMask()
	binary.LittleEndian.PutUint64(s.halves[half][:], value.lower<<1)
	binary.LittleEndian.PutUint64(s.halves[half][8:], value.upper<<1|value.lower>>63)
	binary.LittleEndian.PutUint32(s.halves[half][16:], uint32(sign))
	bitCount := max(bits.Len64(value.lower^sign), int(sign&1)) // Only 0 has length 0.
	if value.upper != sign {
		bitCount = 64 + bits.Len64(value.upper^sign)
	}
	s.bitCount = max(s.bitCount, bitCount)
}

// getDigit returns the Booth digit of weight 2^(position*window) of one half. Its
// absolute value is at most 2^(window-1).
func (s *Scalar) getDigit(half, position int, window uint) int {
	window &= 15 // No window is larger, and the bound removes the checks from the shifts.
	offset := uint(position) * window
	value := int(binary.LittleEndian.Uint32(s.halves[half][offset/8&15:]) >> (offset % 8) & (2<<window - 1))
	return (value+1)>>1 - value>>window<<window
}

// countPositions returns the number of Booth digits of a half of bitCount bits.
func countPositions(bitCount, window int) int { return bitCount/window + 1 }
