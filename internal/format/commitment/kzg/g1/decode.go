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

const rootWindow = 4

var (
	errNotOnCurve    = errors.New("point is not on the curve")
	errNotInSubgroup = errors.New("point is not in the subgroup G1")

	// rootSteps forms the exponent (p+1)/4 for the field's modulus p, which is 3 mod 8.
	rootSteps = listExponentSteps(new(big.Int).Rsh(new(big.Int).Add(fp.Modulus(), big.NewInt(1)), 2))
)

// DecodePoints fails unless every entry is the canonical compressed form of a point of G1.
func DecodePoints(encoded [][]byte) ([]Point, error) {
	points, err := DecodeTrustedPoints(encoded)
	if err != nil {
		return nil, err
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for block := range slices.Chunk(points, laneCount) {
		if !w.areInSubgroup(block) {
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
	l.computeRoot(&block.y, &expected)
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

// computeRoot sets z to a square root of x, if there is one. Unlike the other
// methods of lanes, it overwrites the lanes that are not selected.
func (l lanes) computeRoot(z, x *vector) {
	var oddPowers [1 << (rootWindow - 1)]vector
	oddPowers[0] = *x
	l.mul(z, x, x)
	for index := 1; index < len(oddPowers); index++ {
		l.mul(&oddPowers[index], &oddPowers[index-1], z)
	}
	*z = oddPowers[rootSteps[0].digit/2]
	for _, step := range rootSteps[1:] {
		l.square(z, step.shift)
		l.mul(z, z, &oddPowers[step.digit/2])
	}
}

// exponentStep shifts an exponent to the left and adds an odd digit.
type exponentStep struct{ shift, digit int }

// listExponentSteps splits an odd exponent into sliding windows of up to rootWindow bits.
func listExponentSteps(exponent *big.Int) (steps []exponentStep) {
	var step exponentStep
	for bit := exponent.BitLen() - 1; bit >= 0; bit-- {
		step.shift, step.digit = step.shift+1, step.digit<<1|int(exponent.Bit(bit))
		isLast := step.digit != 0
		for next := 1; next <= min(bit, rootWindow-bits.Len(uint(step.digit))); next++ {
			isLast = isLast && exponent.Bit(bit-next) == 0
		}
		if isLast {
			steps, step = append(steps, step), exponentStep{}
		}
	}
	return steps
}

// areInSubgroup applies Scott's test, as gnark-crypto does, to up to laneCount
// points of the curve: P is in G1 exactly if the endomorphism maps it to seed^2*P.
func (w *workspace) areInSubgroup(points []Point) bool {
	block, first, product := &w.sums[0], &w.jacobians[0], &w.jacobians[1]
	block.setPoints(points)
	l := block.finite
	// (first.x, first.y) is an affine point of the isomorphic curve y^2 = x^3 + 4*first.z^6.
	first.multiplyBySeed(l, &block.x, &block.y)
	product.multiplyBySeed(l, &first.x, &first.y)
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

func (p *jacobianBlock) multiplyBySeed(l lanes, x, y *vector) {
	timeslice.YieldIfExpired()
	p.setAffine(l, x, y)
	for remaining := seed; remaining != 0; {
		// The highest bit of remaining is in p already.
		topBit := bits.Len64(remaining) - 1
		remaining &^= 1 << topBit
		p.double(l, topBit-max(0, bits.Len64(remaining)-1))
		if remaining != 0 {
			p.addAffine(l, x, y)
		}
	}
	p.leaveWorkingForm()
}
