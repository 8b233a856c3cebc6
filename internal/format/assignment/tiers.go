package assignment

import (
	"cmp"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

const (
	// TierFanout is the number of relays that a relay of the preceding tier serves.
	TierFanout = 8
	// Up to this mean, the relays of a tree are counted out, because chance would
	// leave some trees with far too few.
	maxCountedRelays = 16
)

// phaseOrder has, for each of a member's trees modulo LaneCount, the sixth of the ranks that it gets.
var phaseOrder = [LaneCount]uint64{0, 2, 4, 1, 3, 5}

// layout is the part of one tree's plan that depends on all its custodians.
type layout struct {
	// maxRanks has the highest rank of each tier of relays.
	maxRanks []float64
	// firstTierSize is at least 1, and meanFanout is the number of leaves for each relay.
	firstTierSize int
	meanFanout    float64
}

// ranker holds what a member's ranks in the trees of one column share.
type ranker struct {
	hash, columnCount, columnIndex uint64
	scale                          float64
}

func (f *Forest) newRanker(record *membership.Record, column int) ranker {
	columnCount := record.Columns.Len()
	class := getRateClass(f.GetWeight(f.GetUplink(record)) * f.MeanColumnCount / float64(columnCount))
	return ranker{
		hash: HashNode(record.NodeID, rankSalt), columnCount: uint64(columnCount), columnIndex: uint64(record.Columns.CountBelow(column)),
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

// ListLowerRanks returns the custodians of a tree's column whose rank is below that of record, the lowest first.
func (f *Forest) ListLowerRanks(record *membership.Record, tree Tree) []*membership.Record {
	type rankedRecord struct {
		*membership.Record
		rank float64
	}
	var ranked []rankedRecord
	limit := f.GetRank(record, tree)
	for _, custodian := range f.directory.ListCustodians(tree.GetColumn()) {
		if rank := f.GetRank(custodian, tree); rank < limit {
			ranked = append(ranked, rankedRecord{custodian, rank})
		}
	}
	slices.SortFunc(ranked, func(a, b rankedRecord) int { return cmp.Compare(a.rank, b.rank) })
	records := make([]*membership.Record, len(ranked))
	for index, entry := range ranked {
		records[index] = entry.Record
	}
	return records
}

// IsRoot reports whether no custodian of a tree's column has a lower rank than record.
func (f *Forest) IsRoot(record *membership.Record, tree Tree) bool {
	rank := f.GetRank(record, tree)
	return !slices.ContainsFunc(f.directory.ListCustodians(tree.GetColumn()), func(other *membership.Record) bool {
		return f.GetRank(other, tree) < rank
	})
}

// IsRelay reports whether a custodian of a tree's column forwards that tree.
func (f *Forest) IsRelay(record *membership.Record, tree Tree) bool {
	if f.countMeanRelays(tree.GetColumn()) > maxCountedRelays {
		return f.GetRank(record, tree) <= f.RelayShare
	}
	return f.GetTier(record, tree) > 0
}

// GetTier returns a custodian's tier of relays, which is at least 1, or 0 for a leaf.
func (f *Forest) GetTier(record *membership.Record, tree Tree) int {
	rank := f.GetRank(record, tree)
	return 1 + slices.IndexFunc(f.getLayout(tree).maxRanks, func(maxRank float64) bool { return rank <= maxRank })
}

// GetFirstTierSize returns the number of relays that a tree's hub or the publisher serves, which is at least 1.
func (f *Forest) GetFirstTierSize(tree Tree) int { return f.getLayout(tree).firstTierSize }

// GetMeanFanout returns the number of a tree's leaves for each of its relays.
func (f *Forest) GetMeanFanout(tree Tree) float64 { return f.getLayout(tree).meanFanout }

// CountMeanTiers returns the number of tiers in a tree of a column with the mean number of custodians.
func (f *Forest) CountMeanTiers(tree Tree) int {
	custodianCount := float64(f.MemberCount) * f.MeanColumnCount * LaneCount / TreeCount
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

// getLayout reads a column's custodians once for all its trees.
func (f *Forest) getLayout(tree Tree) *layout {
	column := tree.GetColumn()
	if f.layouts[column] == nil {
		custodians := f.directory.ListCustodians(column)
		rankers := make([]ranker, len(custodians))
		for index, record := range custodians {
			rankers[index] = f.newRanker(record, column)
		}
		f.layouts[column] = new([LaneCount]layout)
		for lane := range LaneCount {
			f.layouts[column][lane] = f.planLayout(GetTree(column, lane), rankers)
		}
	}
	return &f.layouts[column][tree%LaneCount]
}

// planLayout divides the relays of a tree into tiers by rank. rankers has an entry for each custodian.
func (f *Forest) planLayout(tree Tree, rankers []ranker) layout {
	meanCount := f.countMeanRelays(tree.GetColumn())
	isCounted, maxRank := meanCount <= maxCountedRelays, f.RelayShare
	var ranks []float64
	for _, ranker := range rankers {
		if rank := ranker.getRank(tree); isCounted || rank <= maxRank {
			ranks = append(ranks, rank)
		}
	}
	slices.Sort(ranks)
	if isCounted && len(ranks) > 0 {
		ranks = ranks[:max(1, int(math.Round(meanCount)))]
		maxRank = ranks[len(ranks)-1]
	}
	planned := layout{firstTierSize: 1, meanFanout: max(1, float64(len(rankers)-len(ranks))/float64(max(1, len(ranks))))}
	if f.IsFedByHub(tree) {
		planned.firstTierSize = max(1, int(math.Round(f.firstTierShare*float64(len(rankers)))))
		if f.firstTierShare == f.RelayShare {
			planned.firstTierSize = max(1, len(ranks))
		}
	}
	for end := planned.firstTierSize; end < len(ranks); end = planned.firstTierSize + TierFanout*end {
		planned.maxRanks = append(planned.maxRanks, ranks[end-1])
	}
	planned.maxRanks = append(planned.maxRanks, maxRank)
	return planned
}
