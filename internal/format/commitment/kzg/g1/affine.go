// Package g1 computes on many points of the BLS12-381 curve y^2 = x^3 + 4 at once.
//
// The algorithms work on vectors of eight field elements. These use AVX-512 IFMA, or AVX2
// with FMA, if available, and gnark-crypto's multiplication elsewhere. With IFMA, one assembly
// routine replaces each function whose name ends in Generic.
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

// pointPointers holds one address for each lane. None is nil.
type pointPointers [laneCount]*Point

var infinityPointers = pointPointers{&infinity, &infinity, &infinity, &infinity, &infinity, &infinity, &infinity, &infinity}

// loadGeneric reads points, and negates those in the lanes of negated.
func (b *affineBlock) loadGeneric(points *pointPointers, negated lanes) {
	var x, y elementPointers
	for lane, point := range points {
		x[lane], y[lane] = &point.X, &point.Y
	}
	b.x.load(&x)
	b.y.load(&y)
	b.finite = ^allLanes.selectEqual(&b.y, &zeroVector) // The curve has no point of order 2.
	if negated != 0 {
		negated.negate(&b.y)
	}
}

// setPoints reads the first laneCount entries of points. A missing one is the point at infinity.
func (b *affineBlock) setPoints(points []Point) {
	pointers := infinityPointers
	for lane := range min(laneCount, len(points)) {
		pointers[lane] = &points[lane]
	}
	b.load(&pointers, 0)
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

// workspace is on the heap, where its vectors are aligned to cache lines.
type workspace struct {
	sums, addends [batchBlockCount]affineBlock
	jacobians     [2]jacobianBlock
	additions     additionBatch
	// windowSums holds the results of sumWindows.
	windowSums [maxPositionCount * laneCount]Point
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// additionBatch adds up to batchBlockCount pairs of blocks. All slopes share one
// inversion (Montgomery's trick), so an addition takes 6 multiplications.
type additionBatch struct {
	product      vector
	denominators [batchBlockCount]vector
	pairs        [batchBlockCount]struct{ sum, addend *affineBlock }
	pairCount    int
}

// start begins to add addend to sum, and overwrites addend. Neither may be used until finish returns.
func (b *additionBatch) start(sum, addend *affineBlock) {
	if copied := addend.finite &^ sum.finite; copied != 0 {
		copied.set(&sum.x, &addend.x)
		copied.set(&sum.y, &addend.y)
	}
	sum.finite, addend.finite = sum.finite|addend.finite, sum.finite&addend.finite
	if addend.finite == 0 {
		return
	}
	if b.pairCount == 0 {
		b.product.broadcast(fp.One())
	}
	denominator, sameX := &b.denominators[b.pairCount], addend.finite.selectEqual(&addend.x, &sum.x)
	if sameX != 0 {
		setExceptionalSlope(sum, addend, denominator, sameX)
	}
	accumulateSlope(sum, addend, denominator, &b.product, sameX != 0)
	b.pairs[b.pairCount].sum, b.pairs[b.pairCount].addend = sum, addend
	b.pairCount++
}

// finish completes all additions that were started.
func (b *additionBatch) finish() {
	timeslice.YieldIfExpired()
	if b.pairCount > 0 {
		invertProduct(&b.product)
	}
	for ; b.pairCount > 0; b.pairCount-- {
		pair := b.pairs[b.pairCount-1]
		finishAddition(pair.sum, pair.addend, &b.denominators[b.pairCount-1], &b.product)
	}
}

// setSlope makes addend.y / denominator the slope of the line through both points.
func setSlope(sum, addend *affineBlock, denominator *vector) {
	addend.finite.sub(denominator, &addend.x, &sum.x)
	addend.finite.sub(&addend.y, &addend.y, &sum.y)
}

// setExceptionalSlope is setSlope with the tangent for equal points. It completes the addition of
// opposite points, and removes them from addend.finite. No other denominator is then 0.
func setExceptionalSlope(sum, addend *affineBlock, denominator *vector, sameX lanes) {
	setSlope(sum, addend, denominator)
	doubled := sameX.selectEqual(&addend.y, &zeroVector)
	doubled.mul(denominator, &sum.x, &sum.x)
	doubled.triple(&addend.y, denominator)
	doubled.add(denominator, &sum.y, &sum.y)
	opposite := sameX &^ doubled
	sum.finite &^= opposite
	addend.finite &^= opposite
}

// accumulateSlopeGeneric calls setSlope unless hasSlope is set. It multiplies the slope's
// numerator by product, which holds the earlier denominators, and then product by denominator.
func accumulateSlopeGeneric(sum, addend *affineBlock, denominator, product *vector, hasSlope bool) {
	if !hasSlope {
		setSlope(sum, addend, denominator)
	}
	addend.finite.mul(&addend.y, &addend.y, product)
	addend.finite.mul(product, product, denominator)
}

// finishAdditionGeneric takes the inverse of the denominators up to this one in product, and removes this one from it.
func finishAdditionGeneric(sum, addend *affineBlock, denominator, product *vector) {
	active, slope, x := addend.finite, &addend.y, sum.x
	active.mul(slope, slope, product)
	active.add(&addend.x, &addend.x, &x)
	active.mul(&sum.x, slope, slope)
	active.mul(product, product, denominator)
	active.sub(&sum.x, &sum.x, &addend.x)
	active.sub(&x, &x, &sum.x)
	active.mul(slope, slope, &x)
	active.sub(&sum.y, slope, &sum.y)
}

// addPairs computes count independent additions, whose addresses getPair returns.
func addPairs(count int, getPair func(index int) (sum, a, b *Point)) {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	for first := 0; first < count; first += batchBlockCount * laneCount {
		pairCount := min(batchBlockCount*laneCount, count-first)
		for block := range countBlocks(pairCount) {
			a, b := infinityPointers, infinityPointers
			for lane := range min(laneCount, pairCount-block*laneCount) {
				_, a[lane], b[lane] = getPair(first + block*laneCount + lane)
			}
			w.sums[block].load(&a, 0)
			w.addends[block].load(&b, 0)
			w.additions.start(&w.sums[block], &w.addends[block])
		}
		w.additions.finish()
		var results [laneCount]Point
		for index := range pairCount {
			if index%laneCount == 0 {
				w.sums[index/laneCount].store(results[:])
			}
			sum, _, _ := getPair(first + index)
			*sum = results[index%laneCount]
		}
	}
}

// AddPoints adds addends[i] to sums[i], for every i.
func AddPoints(sums, addends []Point) {
	addPairs(len(sums), func(index int) (sum, a, b *Point) { return &sums[index], &sums[index], &addends[index] })
}
