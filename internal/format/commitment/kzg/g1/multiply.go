package g1

import (
	"math/bits"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
)

const (
	halfBits         = 127
	minWindow        = 3
	maxPositionCount = halfBits/minWindow + 1
	// prefetchBlockCount is how many blocks ahead table entries are requested from memory.
	prefetchBlockCount = 4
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
		group := newListGroup(lists[first:min(first+laneCount, len(lists))])
		w.sumWindows(group)
		w.combineWindows(results[first:], group)
	}
	return results
}

// SumLists returns the sum of the terms of all lists. There are at most laneCount,
// and they share one sequence of doublings. The tables of one list have the same window.
func SumLists(lists ...[]Term) Point {
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	group := newListGroup(lists)
	w.sumWindows(group)
	timeslice.YieldIfExpired()
	return w.evaluateHorner(group.lists)
}

// termList is terms whose tables have one window. Its window sum of a digit position
// has the index offset + position.
type termList struct {
	terms []Term
	// positionCount is 0 if all scalars are.
	offset, positionCount, window int
}

// listGroup is up to laneCount lists, whose window sums are computed together.
type listGroup struct {
	lists []termList
	// termCount is the length of the longest list, and blockCount holds the window sums of all.
	termCount, blockCount int
}

func newListGroup(lists [][]Term) listGroup {
	group, offset := listGroup{lists: make([]termList, len(lists))}, 0
	for index, terms := range lists {
		list, bitCount := termList{terms: terms, offset: offset}, 0
		for index := range terms {
			bitCount = max(bitCount, terms[index].Scalar.bitCount)
		}
		if bitCount > 0 {
			list.window = bits.Len(uint(len(terms[0].Table)))
			list.positionCount = countPositions(bitCount, list.window)
		}
		group.lists[index], group.termCount = list, max(group.termCount, len(terms))
		offset += list.positionCount
	}
	group.blockCount = countBlocks(offset)
	return group
}

// selection is the table entries that one block adds to its window sums.
type selection struct {
	entries pointPointers
	// used has the lanes with a digit other than 0, and negated those with a negative one.
	used, negated lanes
}

// selectEntries sets selections to the entries for one half of one term of each list.
func (g listGroup) selectEntries(selections []selection, termIndex, half int) {
	for index := range selections {
		selections[index] = selection{entries: infinityPointers}
	}
	for _, list := range g.lists {
		if termIndex >= len(list.terms) {
			continue
		}
		term := &list.terms[termIndex]
		for position := range list.positionCount {
			if digit := term.Scalar.getDigit(half, position, uint(list.window)); digit != 0 {
				// sign is -1 or 0. A branch on it would be mispredicted half of the time.
				index, sign := uint(list.offset+position), digit>>31
				selected, lane := &selections[index/laneCount], index%laneCount
				selected.entries[lane] = &term.Table[(digit^sign)-sign-1]
				selected.used |= 1 << lane
				selected.negated |= lanes(sign&1) << lane
			}
		}
	}
}

// sumWindows sets w.windowSums. To fill a batch, it distributes the terms over several partial
// sums, which it adds at the end. Each has the blocks of the low halves, then those of the high halves.
func (w *workspace) sumWindows(group listGroup) {
	if group.blockCount == 0 {
		return
	}
	partBlockCount := 2 * group.blockCount
	partCount := min(batchBlockCount/partBlockCount, group.termCount)
	var selections [batchBlockCount]selection
	for first := 0; first < group.termCount; first += partCount {
		halfCount := 2 * min(partCount, group.termCount-first)
		for index := range halfCount {
			group.selectEntries(selections[index*group.blockCount:][:group.blockCount], first+index/2, index%2)
		}
		w.addSelections(selections[:halfCount*group.blockCount], first == 0)
	}
	for count := partCount; count > 1; count -= count / 2 {
		w.foldSums(count/2*partBlockCount, (count-count/2)*partBlockCount)
	}
	for index := range group.blockCount {
		w.sums[group.blockCount+index].applyEndomorphism()
	}
	w.foldSums(group.blockCount, group.blockCount)
	for index := range group.blockCount {
		w.sums[index].store(w.windowSums[index*laneCount:])
	}
}

// addSelections adds selections[i] to w.sums[i], or replaces that if isFirst is set.
func (w *workspace) addSelections(selections []selection, isFirst bool) {
	for index := range min(prefetchBlockCount, len(selections)) {
		prefetchPoints(&selections[index].entries)
	}
	for index := range selections {
		if index+prefetchBlockCount < len(selections) {
			prefetchPoints(&selections[index+prefetchBlockCount].entries)
		}
		switch selected := &selections[index]; {
		case isFirst:
			w.sums[index].load(&selected.entries, selected.negated)
		case selected.used != 0:
			// Consecutive addends keep the memory of a sparse batch small.
			addend := &w.addends[w.additions.pairCount]
			addend.load(&selected.entries, selected.negated)
			w.additions.start(&w.sums[index], addend)
		}
	}
	w.additions.finish()
}

// foldSums adds w.sums[distance+i] to w.sums[i], for each i below count.
func (w *workspace) foldSums(count, distance int) {
	for index := range count {
		w.additions.start(&w.sums[index], &w.sums[distance+index])
	}
	w.additions.finish()
}

// combineWindows computes each list's result from w.windowSums by Horner's rule.
func (w *workspace) combineWindows(results []Point, group listGroup) {
	timeslice.YieldIfExpired()
	if len(group.lists) == 1 { // Scalar code is faster than a vector with one lane in use.
		results[0] = w.evaluateHorner(group.lists)
		return
	}
	longest := slices.MaxFunc(group.lists, func(a, b termList) int { return a.positionCount - b.positionCount })
	sum, block := &w.jacobians[0], &w.sums[0]
	var started lanes
	for position := longest.positionCount - 1; position >= 0; position-- {
		pointers := infinityPointers
		for lane, list := range group.lists {
			if position < list.positionCount {
				pointers[lane] = &w.windowSums[list.offset+position]
			}
		}
		block.load(&pointers, 0)
		if started != 0 {
			sum.double(started, longest.window)
			sum.addAffine(block.finite&started, &block.x, &block.y)
		}
		if starting := block.finite &^ started; starting != 0 {
			sum.setAffine(starting, &block.x, &block.y)
			started |= starting
		}
	}
	block.setJacobian(sum, started)
	block.store(results[:len(group.lists)])
	for lane := range group.lists {
		if isExceptional := (started &^ block.finite).has(lane); isExceptional {
			results[lane] = w.evaluateHorner(group.lists[lane : lane+1])
		}
	}
}

// evaluateHorner returns the sum of 2^(position*window) times the window sum, over all lists and
// positions. It uses gnark-crypto's complete addition.
func (w *workspace) evaluateHorner(lists []termList) Point {
	topBit := 0
	for _, list := range lists {
		topBit = max(topBit, (list.positionCount-1)*list.window)
	}
	var sum bls12381.G1Jac
	for bit := topBit; bit >= 0; bit-- {
		sum.DoubleAssign()
		for _, list := range lists {
			if bit < list.positionCount*list.window && bit%list.window == 0 {
				sum.AddMixed(&w.windowSums[list.offset+bit/list.window])
			}
		}
	}
	return *new(Point).FromJacobian(&sum)
}
