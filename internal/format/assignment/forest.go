package assignment

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// sampledMemberCount members, those with the lowest node IDs, stand for all.
	sampledMemberCount = 512
	// minRelayCount is the least mean number of relays in a tree.
	minRelayCount = 2.0
	// Up to this mean, the relays of a tree are counted out, because chance would
	// leave some trees with far too few.
	maxCountedRelays = 16
	// With less than minHubShare of all uplinks, hubs could serve so few relays that
	// most members would be idle until their only tree's chunk arrives.
	minHubShare = 1.0 / 24
	// assumedHubShare stands until enough nodes have measured their links.
	assumedHubShare = 1.0 / LaneCount
	// relayShareSteps quantizes the share of relays, so that it seldom changes.
	relayShareSteps = 48
)

// Forest is the plan of all trees for one directory. The publisher sends a chunk to
// its tree's hub, the hub to the tree's relays, and each relay to its leaves.
type Forest struct {
	// Hubs is ordered by node ID.
	Hubs []Hub
	// HubRate is the total uplink of Hubs. All rates are in bits per second.
	HubRate float64
	// These describe the members without full custody. The means are positive.
	MemberCount                 int
	MeanUplink, MeanColumnCount float64
	MedianDownlink              int64
	// RelayShare is the share of members' custody chunks that hubs send.
	RelayShare float64
	// AreHubsSufficient is false if the hubs can serve only some relays, which serve the others.
	AreHubsSufficient bool

	directory     *membership.Directory
	quantizedHubs []Hub
	// These are filled on demand, so a Forest is not safe for concurrent use.
	maxRelayRanks       [TreeCount]float64
	meanFanouts         [TreeCount]float32
	uplinkLimit         int64
	hubIndexes          *[TreeCount]int
	rankedCustodians    map[Tree][]*membership.Record
	temporaryCustodians map[int][]*membership.Record
}

// NewForest plans the trees. It reuses what it can of previous, which may be nil.
func NewForest(directory *membership.Directory, previous *Forest) *Forest {
	if previous != nil && previous.directory == directory {
		return previous
	}
	f := &Forest{
		directory: directory, rankedCustodians: map[Tree][]*membership.Record{},
		temporaryCustodians: map[int][]*membership.Record{},
	}
	f.measureMembers(directory)
	f.Hubs = listHubs(directory, f.uplinkLimit)
	for _, hub := range f.Hubs {
		f.HubRate += float64(hub.Rate)
	}
	if len(f.Hubs) > 0 {
		f.quantizedHubs = quantizeHubs(f.Hubs)
		if previous != nil && slices.EqualFunc(previous.quantizedHubs, f.quantizedHubs, isSameHub) {
			f.hubIndexes = previous.hubIndexes
		} else {
			f.hubIndexes = new(AssignHubs(f.quantizedHubs))
		}
	}

	// Custody is half of the traffic. Hubs spend about half of their time on relays,
	// since a later relay delays its leaves, and more only if samples cannot fill the rest.
	hubShare := f.HubRate / (f.HubRate + float64(f.MemberCount)*f.MeanUplink)
	areRatesKnown := directory.GetMemberRates().IsRepresentative && directory.GetFullCustodyRates().IsRepresentative
	if len(f.Hubs) > 0 && !areRatesKnown {
		hubShare = assumedHubShare
	}
	custodianCount := float64(f.MemberCount) * f.MeanColumnCount / round.ColumnCount
	share := max(2*hubShare-1, min(1.0/LaneCount, max(hubShare, minRelayCount/custodianCount)))
	f.AreHubsSufficient = hubShare >= minHubShare
	if !f.AreHubsSufficient {
		share = 1.0 / LaneCount
	}
	f.RelayShare = max(1, math.Round(share*relayShareSteps)) / relayShareSteps
	return f
}

func (f *Forest) measureMembers(directory *membership.Directory) {
	var uplinks, downlinks []int64
	columnCount := 0
	for _, record := range directory.ListRecords() {
		if len(uplinks) == sampledMemberCount {
			break
		}
		if !record.IsFullCustody() {
			downlinks = append(downlinks, f.GetDownlink(record))
			uplinks, columnCount = append(uplinks, f.GetUplink(record)), columnCount+record.Columns.Len()
		}
	}
	if len(uplinks) == 0 {
		uplinks, downlinks, columnCount = []int64{maxRate}, []int64{maxRate}, 1
	}
	slices.Sort(downlinks)
	f.MedianDownlink = downlinks[len(downlinks)/2]
	f.MemberCount, f.uplinkLimit = max(1, len(directory.ListRecords())-len(directory.ListFullCustody())), getRateLimit(uplinks)
	var total int64
	for _, uplink := range uplinks {
		total += min(uplink, f.uplinkLimit)
	}
	f.MeanUplink, f.MeanColumnCount = float64(total)/float64(len(uplinks)), float64(columnCount)/float64(len(uplinks))
}

// GetUplink returns a member's uplink, which is positive.
func (f *Forest) GetUplink(record *membership.Record) int64 {
	return boundRate(f.directory.GetUplink(record))
}

// GetDownlink returns a member's downlink, which is positive.
func (f *Forest) GetDownlink(record *membership.Record) int64 {
	return boundRate(f.directory.GetDownlink(record))
}

// GetWeight returns an uplink that a member counts with, relative to the mean.
func (f *Forest) GetWeight(uplinkBitsPerSecond int64) float64 {
	return float64(min(boundRate(uplinkBitsPerSecond), f.uplinkLimit)) / f.MeanUplink
}

// GetRank orders the custodians of a tree's column, relays first. A member's ranks
// in its trees are evenly spaced from 0 to the inverse of its weight per column, so
// it is a relay in a number of trees that follows the class of its uplink.
func (f *Forest) GetRank(record *membership.Record, tree Tree) float64 {
	columnCount, column := record.Columns.Len(), tree.GetColumn()
	offset := HashNode(record.NodeID, rankSalt)
	laneIndex := (uint64(tree) + HashNode(record.NodeID, laneSalt+uint64(column))>>32) % LaneCount
	columnIndex := (uint64(record.Columns.CountBelow(column)) + offset>>32) % uint64(columnCount)
	position := (float64(laneIndex*uint64(columnCount)+columnIndex) + float64(uint32(offset))/(1<<32)) / float64(LaneCount*columnCount)
	return math.Ldexp(position, -getRateClass(f.GetWeight(f.GetUplink(record))*f.MeanColumnCount/float64(columnCount)))
}

// ListByRank returns the custodians of a tree's column by ascending rank. The caller must not modify the slice.
func (f *Forest) ListByRank(tree Tree) []*membership.Record {
	if _, isCached := f.rankedCustodians[tree]; !isCached {
		custodians := slices.Clone(f.directory.ListCustodians(tree.GetColumn()))
		slices.SortFunc(custodians, func(a, b *membership.Record) int {
			return cmp.Compare(f.GetRank(a, tree), f.GetRank(b, tree))
		})
		f.rankedCustodians[tree] = custodians
	}
	return f.rankedCustodians[tree]
}

// ListTemporaryCustodians caches the function of that name. The caller must not modify the slice.
func (f *Forest) ListTemporaryCustodians(column int) []*membership.Record {
	if _, isCached := f.temporaryCustodians[column]; !isCached {
		f.temporaryCustodians[column] = ListTemporaryCustodians(f.directory, column)
	}
	return f.temporaryCustodians[column]
}

// IsRelay reports whether a custodian of a tree's column forwards that tree.
func (f *Forest) IsRelay(record *membership.Record, tree Tree) bool {
	if f.maxRelayRanks[tree] == 0 {
		f.maxRelayRanks[tree] = f.findMaxRelayRank(tree)
	}
	return f.GetRank(record, tree) <= f.maxRelayRanks[tree]
}

// IsRoot reports whether no custodian of a tree's column has a lower rank than record.
func (f *Forest) IsRoot(record *membership.Record, tree Tree) bool {
	rank := f.GetRank(record, tree)
	return !slices.ContainsFunc(f.directory.ListCustodians(tree.GetColumn()), func(other *membership.Record) bool {
		return f.GetRank(other, tree) < rank
	})
}

func (f *Forest) findMaxRelayRank(tree Tree) float64 {
	custodians := f.directory.ListCustodians(tree.GetColumn())
	meanCount := f.RelayShare * float64(len(custodians))
	if meanCount == 0 || meanCount > maxCountedRelays {
		return f.RelayShare
	}
	ranks := make([]float64, len(custodians))
	for index, record := range custodians {
		ranks[index] = f.GetRank(record, tree)
	}
	slices.Sort(ranks)
	return ranks[max(1, int(math.Round(meanCount)))-1]
}

// GetMeanFanout returns the number of a tree's leaves for each of its relays.
func (f *Forest) GetMeanFanout(tree Tree) float64 {
	if f.meanFanouts[tree] == 0 {
		custodians, relayCount := f.directory.ListCustodians(tree.GetColumn()), 0
		for _, record := range custodians {
			if f.IsRelay(record, tree) {
				relayCount++
			}
		}
		f.meanFanouts[tree] = max(1, float32(len(custodians)-relayCount)/float32(max(1, relayCount)))
	}
	return float64(f.meanFanouts[tree])
}

// IsHub reports whether id is in Hubs.
func (f *Forest) IsHub(id identity.NodeID) bool {
	_, isFound := slices.BinarySearchFunc(f.Hubs, id, func(hub Hub, id identity.NodeID) int { return hub.Record.NodeID.Compare(id) })
	return isFound
}

// GetHub returns a tree's hub, or nil if there are no hubs.
func (f *Forest) GetHub(tree Tree) *membership.Record {
	if len(f.Hubs) == 0 {
		return nil
	}
	return f.Hubs[f.hubIndexes[tree]].Record
}

// IterateHubs yields a tree's hub, and then its substitutes in order.
func (f *Forest) IterateHubs(tree Tree) iter.Seq[*membership.Record] {
	return func(yield func(*membership.Record) bool) {
		if len(f.Hubs) == 0 || !yield(f.GetHub(tree)) {
			return
		}
		for index := findNextHub(f.Hubs, tree, 0); index >= 0; index = findNextHub(f.Hubs, tree, getHubScore(f.Hubs, index, tree)) {
			if index != f.hubIndexes[tree] && !yield(f.Hubs[index].Record) {
				return
			}
		}
	}
}
