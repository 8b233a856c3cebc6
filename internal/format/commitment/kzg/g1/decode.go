package g1

import (
	"errors"
	"fmt"
	"math/big"
	"math/bits"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

// PointBytes is the size of a compressed point.
const PointBytes = fp.Bytes

// Flags in the first byte of a compressed point.
const (
	flagCompressed = 0x80
	flagInfinity   = 0x40
	flagLargestY   = 0x20
)

var (
	errNotOnCurve    = errors.New("point is not on the curve")
	errNotInSubgroup = errors.New("point is not in the subgroup G1")

	// squareRootExponent is (p+1)/4 for the field's modulus p, which is 3 mod 4.
	squareRootExponent = new(big.Int).Rsh(new(big.Int).Add(fp.Modulus(), big.NewInt(1)), 2)
)

// DecodePoints fails unless every entry is the canonical compressed form of a point of G1.
func DecodePoints(encoded [][]byte) ([]Point, error) {
	points, err := DecodeTrustedPoints(encoded)
	if err != nil {
		return nil, err
	}
	for block := range slices.Chunk(points, laneCount) {
		if !areInSubgroup(block) {
			return nil, errNotInSubgroup
		}
	}
	return points, nil
}

// DecodeTrustedPoints is DecodePoints without the subgroup check.
func DecodeTrustedPoints(encoded [][]byte) ([]Point, error) {
	points := make([]Point, len(encoded))
	for first := 0; first < len(points); first += laneCount {
		timeslice.YieldIfExpired()
		if err := decompressBlock(points[first:], encoded[first:min(first+laneCount, len(points))]); err != nil {
			return nil, err
		}
	}
	return points, nil
}

func decompressBlock(points []Point, encoded [][]byte) error {
	var block affineBlock
	var x [laneCount]fp.Element
	for lane, compressed := range encoded {
		isFinite, err := parseX(&x[lane], compressed)
		if err != nil {
			return err
		}
		if isFinite {
			block.finite |= 1 << lane
		}
	}
	block.x.setElements(&x)
	var expected, square vector
	l := block.finite
	l.mul(&square, &block.x, &block.x)
	l.mul(&square, &square, &block.x)
	expected.broadcast(fp.NewElement(4))
	l.add(&expected, &expected, &square)
	l.exponentiate(&block.y, &expected, squareRootExponent)
	l.mul(&square, &block.y, &block.y)
	if l.selectEqual(&square, &expected) != l {
		return errNotOnCurve
	}
	block.store(points[:len(encoded)])
	for lane, compressed := range encoded {
		if y := &points[lane].Y; y.LexicographicallyLargest() != (compressed[0]&flagLargestY != 0) {
			y.Neg(y)
		}
	}
	return nil
}

func parseX(x *fp.Element, compressed []byte) (isFinite bool, err error) {
	if len(compressed) != PointBytes {
		return false, fmt.Errorf("point has %d bytes, expected %d", len(compressed), PointBytes)
	}
	encoded := [PointBytes]byte(compressed)
	if encoded == [PointBytes]byte{flagCompressed | flagInfinity} {
		return false, nil
	}
	if encoded[0]&(flagCompressed|flagInfinity) != flagCompressed {
		return false, fmt.Errorf("point has invalid flags in its first byte %#02x", encoded[0])
	}
	encoded[0] &^= flagCompressed | flagLargestY
	*x, err = fp.BigEndian.Element(&encoded)
	return true, err
}

// exponentiate sets z to x^exponent with a sliding window. Unlike the other
// methods of lanes, it overwrites the lanes that are not selected.
func (l lanes) exponentiate(z, x *vector, exponent *big.Int) {
	const window = 4
	var oddPowers [1 << (window - 1)]vector
	oddPowers[0] = *x
	l.mul(z, x, x)
	for index := 1; index < len(oddPowers); index++ {
		l.mul(&oddPowers[index], &oddPowers[index-1], z)
	}
	z.broadcast(fp.One())
	for bit := exponent.BitLen() - 1; bit >= 0; {
		last := bit
		if exponent.Bit(bit) == 1 {
			last = max(0, bit-window+1)
			for exponent.Bit(last) == 0 {
				last++
			}
		}
		var digit uint
		for ; bit >= last; bit-- {
			l.mul(z, z, z)
			digit = digit<<1 | exponent.Bit(bit)
		}
		if digit != 0 {
			l.mul(z, z, &oddPowers[digit/2])
		}
	}
}

// areInSubgroup applies Scott's test, as gnark-crypto does, to up to laneCount
// points of the curve: P is in G1 exactly if the endomorphism maps it to seed^2*P.
func areInSubgroup(points []Point) bool {
	var block affineBlock
	block.setPoints(points)
	l := block.finite
	// (first.x, first.y) is an affine point of the isomorphic curve y^2 = x^3 + 4*first.z^6.
	first := multiplyBySeed(l, &block.x, &block.y)
	product := multiplyBySeed(l, &first.x, &first.y)
	l.mul(&product.z, &product.z, &first.z)
	if l.selectEqual(&product.z, &zeroVector) != 0 {
		return false // Only a point of order below 2^129 meets an exceptional case.
	}
	block.applyEndomorphism()
	l.mul(&block.y, &block.y, &product.z)
	l.mul(&product.z, &product.z, &product.z)
	l.mul(&block.x, &block.x, &product.z)
	l.mul(&block.y, &block.y, &product.z)
	return l.selectEqual(&block.x, &product.x).selectEqual(&block.y, &product.y) == l
}

func multiplyBySeed(l lanes, x, y *vector) (product jacobianBlock) {
	timeslice.YieldIfExpired()
	product.setAffine(l, x, y)
	for bit := bits.Len64(seed) - 2; bit >= 0; bit-- {
		product.double(l)
		if seed>>bit&1 == 1 {
			product.addAffine(l, x, y)
		}
	}
	return product
}
