// Package g1 computes on many points of the BLS12-381 curve y^2 = x^3 + 4 at once.
//
// Every algorithm is written once, on vectors of eight field elements. These use
// AVX-512 IFMA or AVX2 if available, and gnark-crypto's multiplication elsewhere.
// Additions are correct for all points of the curve, also outside G1.
//
// Functions run on the calling goroutine and are safe for concurrent use. None
// runs in constant time, so inputs must be public or used only once.
package g1

import (
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

// Point is a point of the curve. The zero value is the point at infinity.
type Point = bls12381.G1Affine

// batchBlockCount is the largest number of blocks that share one inversion.
const batchBlockCount = 128

var infinity Point

// affineBlock holds one point in each lane.
type affineBlock struct {
	x, y vector
	// finite excludes the points at infinity, whose x and y are arbitrary.
	finite lanes
	_      [63]byte // Keeps the vectors of an array aligned to cache lines.
}

// load reads up to laneCount points. A nil or missing one is the point at infinity.
func (b *affineBlock) load(points []*Point) {
	var x, y elementPointers
	var finite lanes
	for lane := range laneCount {
		point := &infinity
		if lane < len(points) && points[lane] != nil && !points[lane].IsInfinity() {
			point = points[lane]
			finite |= 1 << lane
		}
		x[lane], y[lane] = &point.X, &point.Y
	}
	b.x.load(&x)
	b.y.load(&y)
	b.finite = finite
}

// setPoints is load for the first laneCount entries of points.
func (b *affineBlock) setPoints(points []Point) {
	var pointers [laneCount]*Point
	for lane := range min(laneCount, len(points)) {
		pointers[lane] = &points[lane]
	}
	b.load(pointers[:])
}

// store writes up to laneCount points.
func (b *affineBlock) store(points []Point) {
	x, y := b.x.getElements(), b.y.getElements()
	for lane := range min(laneCount, len(points)) {
		points[lane] = infinity
		if b.finite.has(lane) {
			points[lane] = Point{X: x[lane], Y: y[lane]}
		}
	}
}

func countBlocks(pointCount int) int { return (pointCount + laneCount - 1) / laneCount }

// workspace is the memory of one batch of additions.
type workspace struct {
	sums, addends [batchBlockCount]affineBlock
	denominators  [batchBlockCount]vector
	windowSums    [maxPositionCount * laneCount]Point
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// addBlocks adds addends[i] to sums[i] and overwrites addends. All slopes share
// one inversion (Montgomery's trick), so an addition takes 6 multiplications.
func (w *workspace) addBlocks(sums, addends []affineBlock) {
	timeslice.YieldIfExpired()
	var product, slope, x vector
	product.broadcast(fp.One())
	var anyActive lanes
	for index := range sums {
		addend, denominator := &addends[index], &w.denominators[index]
		prepareSlope(&sums[index], addend, denominator)
		if active := addend.finite; active != 0 {
			active.mul(&addend.y, &addend.y, &product)
			active.mul(&product, &product, denominator)
			anyActive |= active
		}
	}
	if anyActive == 0 {
		return
	}
	product.invert()
	for index := len(sums) - 1; index >= 0; index-- {
		sum, addend := &sums[index], &addends[index]
		if active := addend.finite; active != 0 {
			x = sum.x
			active.mul(&slope, &addend.y, &product)
			active.add(&addend.x, &addend.x, &x)
			active.mul(&sum.x, &slope, &slope)
			active.mul(&product, &product, &w.denominators[index])
			active.sub(&sum.x, &sum.x, &addend.x)
			active.sub(&x, &x, &sum.x)
			active.mul(&slope, &slope, &x)
			active.sub(&sum.y, &slope, &sum.y)
		}
	}
}

// prepareSlope completes the additions in which an operand or the result is the
// point at infinity. It sets addend.finite to the remaining lanes, whose slope is
// then addend.y / denominator. No denominator is 0: the curve has no point of order 2.
func prepareSlope(sum, addend *affineBlock, denominator *vector) {
	if copied := addend.finite &^ sum.finite; copied != 0 {
		copied.set(&sum.x, &addend.x)
		copied.set(&sum.y, &addend.y)
	}
	active := sum.finite & addend.finite
	sum.finite, addend.finite = sum.finite|addend.finite, active
	if active == 0 {
		return
	}
	active.sub(denominator, &addend.x, &sum.x)
	active.sub(&addend.y, &addend.y, &sum.y)
	if sameX := active.selectEqual(&addend.x, &sum.x); sameX != 0 {
		doubled := sameX.selectEqual(&addend.y, &zeroVector)
		doubled.mul(denominator, &sum.x, &sum.x)
		doubled.triple(&addend.y, denominator)
		doubled.add(denominator, &sum.y, &sum.y)
		opposite := sameX &^ doubled
		sum.finite &^= opposite
		addend.finite &^= opposite
	}
}

// addPairs computes count independent additions, whose addresses getPair returns.
func addPairs(count int, getPair func(index int) (sum, a, b *Point)) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	var sums, a, b [batchBlockCount * laneCount]*Point
	for first := 0; first < count; first += len(sums) {
		pairCount := min(len(sums), count-first)
		for index := range pairCount {
			sums[index], a[index], b[index] = getPair(first + index)
		}
		blockCount := countBlocks(pairCount)
		for block := range blockCount {
			w.sums[block].load(a[block*laneCount : pairCount])
			w.addends[block].load(b[block*laneCount : pairCount])
		}
		w.addBlocks(w.sums[:blockCount], w.addends[:blockCount])
		var results [laneCount]Point
		for index, sum := range sums[:pairCount] {
			if index%laneCount == 0 {
				w.sums[index/laneCount].store(results[:])
			}
			*sum = results[index%laneCount]
		}
	}
}

// AddPoints adds addends[i] to sums[i], for every i.
func AddPoints(sums, addends []Point) {
	addPairs(len(sums), func(index int) (sum, a, b *Point) { return &sums[index], &sums[index], &addends[index] })
}
