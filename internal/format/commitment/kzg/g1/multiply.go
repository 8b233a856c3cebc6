package g1

import (
	"math/bits"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

const (
	halfBits         = 127
	minWindow        = 3
	maxPositionCount = halfBits/minWindow + 1
)

// Table holds P, 2P, ..., 2^(window-1)*P for a point P.
type Table []Point

// Term is the product of a point of G1 and a scalar.
type Term struct {
	Table  Table
	Scalar Scalar
}

// NewTerms returns the product of tables[i] and scalars[i], for every i.
func NewTerms(tables []Table, scalars []fr.Element) []Term {
	timeslice.YieldIfExpired()
	terms := make([]Term, len(tables))
	for index, table := range tables {
		terms[index] = Term{table, NewScalar(&scalars[index])}
	}
	return terms
}

// ChooseWindow returns the fastest window for a point that is multiplied by
// scalarCount full-size scalars.
func ChooseWindow(scalarCount int) int {
	// With its allocation and its store, a table entry costs about 2 additions.
	countAdditions := func(window int) int { return 1<<window + 2*scalarCount*countPositions(halfBits, window) }
	window := minWindow
	for countAdditions(window+1) < countAdditions(window) {
		window++
	}
	return window
}

// NewTables returns the table of each point. window is between 3 and 15.
func NewTables(points []Point, window int) []Table {
	size := 1 << (window - 1)
	entries, tables := make([]Point, len(points)*size), make([]Table, len(points))
	for index, point := range points {
		tables[index] = entries[index*size:][:size]
		tables[index][0] = point
	}
	for level := range window - 1 {
		knownCount := 1 << level
		addPairs(len(points)*knownCount, func(index int) (sum, a, b *Point) {
			table, entry := tables[index>>level], index&(knownCount-1)
			return &table[knownCount+entry], &table[knownCount-1], &table[entry]
		})
	}
	return tables
}

// SumTerms returns the sum of each list of terms. All tables have the same window.
//
// It is Straus's method, reordered: the table entries of each digit position are
// summed first, with independent affine additions, and the doublings follow.
func SumTerms(lists ...[]Term) []Point {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	results := make([]Point, len(lists))
	for first := 0; first < len(lists); first += laneCount {
		if group := newListGroup(lists[first:min(first+laneCount, len(lists))]); group.positionCount > 0 {
			w.sumWindows(group, w.windowSums[:])
			w.combineWindows(results[first:], group)
		}
	}
	return results
}

// SumLists returns the sum of the terms of all lists. There are fewer than laneCount,
// and they share one sequence of doublings. The tables of one list have the same window.
func SumLists(lists ...[]Term) Point {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	groups := make([]listGroup, len(lists))
	for index := range lists {
		if groups[index] = newListGroup(lists[index : index+1]); groups[index].positionCount > 0 {
			w.sumWindows(groups[index], w.windowSums[index*maxPositionCount:])
		}
	}
	timeslice.YieldIfExpired()
	return evaluateHorner(groups, func(group, position int) *Point {
		return &w.windowSums[group*maxPositionCount+position]
	})
}

// listGroup is up to laneCount lists of terms. The window sum of a digit position
// and a list has the index position*len(lists) + list.
type listGroup struct {
	lists [][]Term
	// termCount is the length of the longest list. positionCount is 0 if all scalars are.
	termCount, positionCount, window int
}

func newListGroup(lists [][]Term) listGroup {
	group, bitCount := listGroup{lists: lists}, 0
	for _, terms := range lists {
		group.termCount = max(group.termCount, len(terms))
		for index := range terms {
			bitCount = max(bitCount, terms[index].Scalar.bitCount)
			group.window = bits.Len(uint(len(terms[index].Table)))
		}
	}
	if bitCount > 0 {
		group.positionCount = countPositions(bitCount, group.window)
	}
	return group
}

// loadAddends sets blocks to what one half of one term of each list adds to the window sums.
func (g listGroup) loadAddends(blocks []affineBlock, termIndex, half int) {
	var entries [maxPositionCount * laneCount]*Point
	var negative [maxPositionCount]lanes
	for list, terms := range g.lists {
		if termIndex >= len(terms) {
			continue
		}
		term := &terms[termIndex]
		for position := range g.positionCount {
			if digit := term.Scalar.getDigit(half, position, uint(g.window)); digit != 0 {
				// sign is -1 or 0. A branch on it would be mispredicted half of the time.
				index, sign := uint(position*len(g.lists)+list), digit>>31
				entries[index] = &term.Table[(digit^sign)-sign-1]
				negative[index/laneCount] |= lanes(sign&1) << (index % laneCount)
			}
		}
	}
	for index := range blocks {
		blocks[index].load(entries[index*laneCount:])
		negative[index].negate(&blocks[index].y)
	}
}

// sumWindows sets windowSums. To fill a batch, it distributes the terms over
// several partial sums, which it adds at the end.
func (w *workspace) sumWindows(group listGroup, windowSums []Point) {
	blockCount := countBlocks(group.positionCount * len(group.lists))
	partCount := min(batchBlockCount/blockCount, group.termCount)
	sums := w.sums[:partCount*blockCount]
	addHalf := func(half int) {
		for first := 0; first < group.termCount; first += partCount {
			count := min(partCount, group.termCount-first)
			for part := range count {
				group.loadAddends(w.addends[part*blockCount:][:blockCount], first+part, half)
			}
			w.addBlocks(sums[:count*blockCount], w.addends[:])
		}
	}
	for index := range sums {
		sums[index].finite = 0
	}
	addHalf(highHalf)
	for index := range sums {
		sums[index].applyEndomorphism()
	}
	addHalf(lowHalf)
	for count := partCount; count > 1; count -= count / 2 {
		w.addBlocks(sums[:count/2*blockCount], sums[(count-count/2)*blockCount:])
	}
	for index := range blockCount {
		sums[index].store(windowSums[index*laneCount:])
	}
}

// combineWindows computes each list's result from w.windowSums by Horner's rule.
func (w *workspace) combineWindows(results []Point, group listGroup) {
	timeslice.YieldIfExpired()
	listCount := len(group.lists)
	if listCount == 1 { // Scalar code is faster than a vector with one lane in use.
		results[0] = w.combineListWindows(group, 0)
		return
	}
	var sum jacobianBlock
	var block affineBlock
	var started lanes
	for position := group.positionCount - 1; position >= 0; position-- {
		for count := 0; count < group.window && started != 0; count++ {
			sum.double(started)
		}
		block.setPoints(w.windowSums[position*listCount:][:listCount])
		sum.addAffine(block.finite&started, &block.x, &block.y)
		sum.setAffine(block.finite&^started, &block.x, &block.y)
		started |= block.finite
	}
	block.setJacobian(&sum)
	block.store(results[:listCount])
	for list := range listCount {
		if isExceptional := (started &^ block.finite).has(list); isExceptional {
			results[list] = w.combineListWindows(group, list)
		}
	}
}

// combineListWindows is combineWindows for one list, with gnark-crypto's complete addition.
func (w *workspace) combineListWindows(group listGroup, list int) Point {
	return evaluateHorner([]listGroup{group}, func(_, position int) *Point {
		return &w.windowSums[position*len(group.lists)+list]
	})
}

// evaluateHorner returns the sum of 2^(position*window) times the window sum, over all groups and positions.
func evaluateHorner(groups []listGroup, getWindowSum func(group, position int) *Point) Point {
	topBit := 0
	for _, group := range groups {
		topBit = max(topBit, (group.positionCount-1)*group.window)
	}
	var sum bls12381.G1Jac
	for bit := topBit; bit >= 0; bit-- {
		sum.DoubleAssign()
		for index, group := range groups {
			if bit < group.positionCount*group.window && bit%group.window == 0 {
				sum.AddMixed(getWindowSum(index, bit/group.window))
			}
		}
	}
	return *new(Point).FromJacobian(&sum)
}
