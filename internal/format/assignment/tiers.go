package assignment

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// TierFanout is the number of relays that a relay of the preceding tier serves.
	TierFanout = 8
	// Up to this mean, the relays of a tree are counted out, because chance would
	// leave some trees with far too few.
	maxCountedRelays = 16
	// A layout lists at least minLowestCount custodians, as substitutes for parents that fail.
	minLowestCount = 64
	// maxRecordsPerStep records take under 10 ms.
	maxRecordsPerStep = 16_000
)

// phaseOrder has, for each of a member's trees modulo LaneCount, the sixth of the ranks that it gets.
var phaseOrder = [LaneCount]uint64{0, 2, 4, 1, 3, 5}

// layout is the part of one tree's plan that depends on all its custodians.
type layout struct {
	// maxRanks has the highest rank of each tier of relays.
	maxRanks []float64
	// lowestIndexes has the indexes in Directory.ListCustodians of those with the lowest ranks, in that order.
	lowestIndexes []uint32
	// After the first tier, relays form groups of TierFanout. The k-th group starts at
	// groupRanks[k], and its parent is the k-th custodian of lowestIndexes.
	groupRanks []float32
	// relayBits has a bit for each custodian, which is set for a relay. relayKeys has each relay's getNodeKey.
	relayBits, relayKeys []uint64
	// meanFanout is the number of leaves for each relay.
	meanFanout float64
}

// ranker holds what a member's ranks in the trees of one column share.
type ranker struct {
	key, hash, columnCount, columnIndex uint64
	scale                               float64
}

func (f *Forest) newRanker(record *membership.Record, column int) ranker {
	columnCount := record.Columns.Len()
	class := getRateClass(f.GetWeight(f.GetUplink(record)) * f.MeanColumnCount / float64(columnCount))
	return ranker{
		key: getNodeKey(record.NodeID), hash: HashNode(record.NodeID, rankSalt), columnCount: uint64(columnCount), columnIndex: uint64(record.Columns.CountBelow(column)),
		scale: math.Ldexp(1/float64(LaneCount*columnCount), -class),
	}
}

func (r ranker) getRank(tree Tree) float64 {
	index := (uint64(tree.getWave())*r.columnCount + r.columnIndex + r.hash>>32) % (LaneCount * r.columnCount)
	return (float64(phaseOrder[index%LaneCount]*r.columnCount+index/LaneCount) + float64(uint32(r.hash))/(1<<32)) * r.scale
}

// GetRank orders the custodians of a tree's column, relays first. A member's ranks
// in its trees are evenly spaced from 0 to the inverse of its weight per column, so
// it is a relay in a number of trees that follows the class of its uplink. Every sixth of its
// trees in release order has one of the lowest ranks, so its uplink starts early and has no gaps.
func (f *Forest) GetRank(record *membership.Record, tree Tree) float64 {
	return f.newRanker(record, tree.GetColumn()).getRank(tree)
}

// ListTierParents returns the relays of the tiers before that of record, its planned parent first.
// It omits those that the plan gives no relay as a child, except for a few substitutes.
func (f *Forest) ListTierParents(record *membership.Record, tree Tree) []*membership.Record {
	planned, tier := f.getLayout(tree), f.GetTier(record, tree)
	if tier < 2 {
		return nil
	}
	rank := float32(f.GetRank(record, tree))
	groupCount := sort.Search(len(planned.groupRanks), func(index int) bool { return planned.groupRanks[index] > rank })
	return rotate(f.listLowest(tree, planned.maxRanks[tier-2]), max(0, groupCount-1))
}

// ListFallbackParents returns custodians with a lower rank than record. The first is its parent
// in a tree of all custodians in rank order, which members form if their planned parents fail.
func (f *Forest) ListFallbackParents(record *membership.Record, tree Tree) []*membership.Record {
	rank := f.GetRank(record, tree)
	parents := f.listLowest(tree, math.Nextafter(rank, -1))
	lowerCount := len(parents)
	if lowerCount == len(f.getLayout(tree).lowestIndexes) {
		lowerCount = max(lowerCount, int(min(1, rank)*float64(len(f.directory.ListCustodians(tree.GetColumn())))))
	}
	return rotate(parents, max(0, lowerCount-1)/TierFanout)
}

// listLowest returns the custodians of layout.lowestIndexes up to maxRank.
func (f *Forest) listLowest(tree Tree, maxRank float64) []*membership.Record {
	custodians, indexes := f.directory.ListCustodians(tree.GetColumn()), f.getLayout(tree).lowestIndexes
	records := make([]*membership.Record, sort.Search(len(indexes), func(index int) bool { return f.GetRank(custodians[indexes[index]], tree) > maxRank }))
	for index := range records {
		records[index] = custodians[indexes[index]]
	}
	return records
}

// rotate returns records in cyclic order from startIndex on.
func rotate(records []*membership.Record, startIndex int) []*membership.Record {
	startIndex %= max(1, len(records))
	return slices.Concat(records[startIndex:], records[:startIndex])
}

// IsRoot reports whether no custodian of a tree's column has a lower rank than record.
func (f *Forest) IsRoot(record *membership.Record, tree Tree) bool {
	return len(f.listLowest(tree, math.Nextafter(f.GetRank(record, tree), -1))) == 0
}

// IsRelay reports whether a custodian of a tree's column forwards that tree.
func (f *Forest) IsRelay(record *membership.Record, tree Tree) bool {
	if f.countMeanRelays(tree.GetColumn()) > maxCountedRelays {
		return f.GetRank(record, tree) <= f.RelayShare
	}
	return f.GetTier(record, tree) > 0
}

// IsFirstTier reports whether a tree's hub serves a custodian of its column. In a large network it
// compares only the rank, which is wrong for a few custodians at the tier's end, but needs no layout.
func (f *Forest) IsFirstTier(record *membership.Record, tree Tree) bool {
	if f.countMeanRelays(tree.GetColumn()) > maxCountedRelays {
		return f.IsFedByHub(tree) && f.GetRank(record, tree) <= f.firstTierShare
	}
	return f.IsFedByHub(tree) && f.GetTier(record, tree) == 1
}

// GetTier returns a custodian's tier of relays, which is at least 1, or 0 for a leaf.
func (f *Forest) GetTier(record *membership.Record, tree Tree) int {
	rank := f.GetRank(record, tree)
	return 1 + slices.IndexFunc(f.getLayout(tree).maxRanks, func(maxRank float64) bool { return rank <= maxRank })
}

// GetMeanFanout returns the number of a tree's leaves for each of its relays.
func (f *Forest) GetMeanFanout(tree Tree) float64 { return f.getLayout(tree).meanFanout }

// CountMeanTiers returns the number of tiers in a tree of a column with the mean number of custodians.
func (f *Forest) CountMeanTiers(tree Tree) int {
	custodianCount := float64(f.MemberCount) * f.MeanColumnCount / round.ColumnCount
	tierCount, size := 1, 1.0
	if f.IsFedByHub(tree) {
		size = f.firstTierShare * custodianCount
	}
	for ; size < f.RelayShare*custodianCount; size *= 1 + TierFanout {
		tierCount++
	}
	return tierCount
}

func (f *Forest) countMeanRelays(column int) float64 {
	return f.RelayShare * float64(len(f.directory.ListCustodians(column)))
}

func (f *Forest) getLayout(tree Tree) *layout {
	column := tree.GetColumn()
	if f.layouts[column] == nil {
		// The forest's other inputs to a layout follow from the directory.
		type layoutKey struct {
			column int
			shape  Shape
		}
		f.layouts[column] = membership.Derive(f.directory, layoutKey{column, f.Shape}, func() *[LaneCount]layout { return f.planColumn(column) })
	}
	return &f.layouts[column][tree%LaneCount]
}

// planColumn reads a column's custodians once for all its trees.
func (f *Forest) planColumn(column int) *[LaneCount]layout {
	custodians := f.directory.ListCustodians(column)
	rankers := make([]ranker, len(custodians))
	for index, record := range custodians {
		rankers[index] = f.newRanker(record, column)
	}
	layouts := new([LaneCount]layout)
	for lane := range LaneCount {
		layouts[lane] = f.planLayout(GetTree(column, lane), rankers)
	}
	return layouts
}

// IterateRelays yields the custodians for which IsRelay is true, by ascending node ID, each with its
// HashNode for salt. It reads no record, which would be a cache miss for each of hundreds of relays.
func (f *Forest) IterateRelays(tree Tree, salt uint64) iter.Seq2[*membership.Record, uint64] {
	return func(yield func(*membership.Record, uint64) bool) {
		custodians, planned := f.directory.ListCustodians(tree.GetColumn()), f.getLayout(tree)
		keys := planned.relayKeys
		for wordIndex, word := range planned.relayBits {
			for ; word != 0; word, keys = word&(word-1), keys[1:] {
				if !yield(custodians[64*wordIndex+bits.TrailingZeros64(word)], hashKey(keys[0], salt)) {
					return
				}
			}
		}
	}
}

// PlanColumns plans the trees of columns ahead of their use, and reports whether it has
// finished. One call reads about maxRecordsPerStep records, so that it is short in any network.
func (f *Forest) PlanColumns(columns round.ColumnSet) (isFinished bool) {
	recordCount := 0
	for column := range columns.All() {
		if f.layouts[column] != nil {
			continue
		}
		if recordCount >= maxRecordsPerStep {
			return false
		}
		recordCount += len(f.directory.ListCustodians(column))
		f.getLayout(GetTree(column, 0))
	}
	return true
}

// planLayout divides the relays of a tree into tiers by rank. rankers has an entry for each custodian.
func (f *Forest) planLayout(tree Tree, rankers []ranker) layout {
	type rankedIndex struct {
		rank  float64
		index int
	}
	meanCount := f.countMeanRelays(tree.GetColumn())
	isCounted, maxRank := meanCount <= maxCountedRelays, f.RelayShare
	ranked := make([]rankedIndex, 0, len(rankers)/(LaneCount-1))
	for index, ranker := range rankers {
		if rank := ranker.getRank(tree); isCounted || rank <= maxRank {
			ranked = append(ranked, rankedIndex{rank, index})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedIndex) int { return cmp.Compare(a.rank, b.rank) })
	relays := ranked
	if isCounted && len(ranked) > 0 {
		relays = ranked[:max(1, int(math.Round(meanCount)))]
		maxRank = relays[len(relays)-1].rank
	}
	planned := layout{
		meanFanout:    max(1, float64(len(rankers)-len(relays))/float64(max(1, len(relays)))),
		lowestIndexes: make([]uint32, min(len(ranked), max(minLowestCount, 1+len(relays)/TierFanout))),
	}
	planned.relayBits = make([]uint64, (len(rankers)+63)/64)
	for _, relay := range relays {
		planned.relayBits[relay.index/64] |= 1 << (relay.index % 64)
	}
	planned.relayKeys = make([]uint64, 0, len(relays))
	for index, ranker := range rankers {
		if planned.relayBits[index/64]>>(index%64)&1 != 0 {
			planned.relayKeys = append(planned.relayKeys, ranker.key)
		}
	}
	for position := range planned.lowestIndexes {
		planned.lowestIndexes[position] = uint32(ranked[position].index)
	}
	firstTierSize := 1
	switch {
	case !f.IsFedByHub(tree):
	case f.firstTierShare == f.RelayShare:
		firstTierSize = max(1, len(relays))
	default:
		firstTierSize = max(1, int(math.Round(f.firstTierShare*float64(len(rankers)))))
	}
	for end := firstTierSize; end < len(relays); end = firstTierSize + TierFanout*end {
		planned.maxRanks = append(planned.maxRanks, relays[end-1].rank)
	}
	planned.maxRanks = append(planned.maxRanks, maxRank)
	for start := firstTierSize; start < len(relays); start += TierFanout {
		planned.groupRanks = append(planned.groupRanks, float32(relays[start].rank))
	}
	return planned
}
