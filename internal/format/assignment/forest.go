package assignment

import (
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
	// Hubs serve all relays if they can serve minSingleTierShare of the custodians. With fewer
	// relays, a leaf would wait longer in its relay's queue than a further tier takes.
	minSingleTierShare = 1.0 / 12
	// Members' uplinks end custody within maxCustodyTime of their work, so that the seal overlaps the samples.
	maxCustodyTime = 0.8
	// tieredHubTime is the share of a member's download time in which hubs serve the first of several tiers.
	tieredHubTime = 0.3
	// A hub that serves fewer than minHubFanout relays of a tree gains less time than its own hop costs.
	minHubFanout = 6.0
	// With less than minHubShare of all uplinks, hubs cannot replace members that fail.
	minHubShare = 1.0 / 24
	// Until enough nodes have measured their links, a hub counts as assumedHubWeight members,
	// and all hubs as at most assumedHubShare of the uplinks.
	assumedHubWeight = 40
	assumedHubShare  = 1.0 / LaneCount
	// relayShareSteps quantizes the share of relays, so that it seldom changes.
	relayShareSteps = 48
	// A hub carries connectionsPerWeight members for each mean uplink of its own, up to maxHubConnections.
	connectionsPerWeight = 128
	maxHubConnections    = 1280
)

// Forest is the plan of all trees for one directory. The publisher sends a chunk to its
// tree's hub, the hub to the first tier of relays, each tier to the next, and all relays
// to the leaves. The hubs' uplinks decide the size of the first tier, and so the number of tiers.
// Hubs that could serve too few relays of every tree feed only some trees. In each of
// the others, the first tier is one member, which the publisher serves.
type Forest struct {
	// Hubs is ordered by node ID.
	Hubs []Hub
	// HubRate is the total uplink of Hubs. All rates are in bits per second.
	HubRate float64
	// These describe the members without full custody. The means are positive.
	MemberCount                 int
	MeanUplink, MeanColumnCount float64
	MedianDownlink              int64
	Shape
	// HubsPerMember is the mean number of hubs to which a member may stay connected.
	HubsPerMember float64
	// AreHubsSufficient is set if the hubs have the uplinks to replace some members.
	AreHubsSufficient bool

	directory     *membership.Directory
	failedHubs    []identity.NodeID
	quantizedHubs []Hub
	uplinkLimit   int64
	hubIndexes    *[TreeCount]int
	// layouts is filled on demand, so a Forest is not safe for concurrent use.
	layouts [round.ColumnCount]*[LaneCount]layout
}

// Shape divides the custodians of a tree into relays and leaves.
type Shape struct {
	// RelayShare is the share of the custodians that are relays.
	RelayShare float64
	// Hubs feed fedTreeShare of the trees, and serve firstTierShare of the custodians in each.
	fedTreeShare, firstTierShare float64
}

// GetHubChunkShare returns the share of members' custody chunks that hubs send.
func (s Shape) GetHubChunkShare() float64 { return s.fedTreeShare * s.firstTierShare }

// IsFedByHub reports whether a tree's hub serves its first tier.
func (s Shape) IsFedByHub(tree Tree) bool {
	// Multiples of the golden ratio spread these trees evenly over the release.
	_, fraction := math.Modf(math.Round(tree.GetReleaseShare()*TreeCount) * math.Phi)
	return fraction < s.fedTreeShare
}

// NewForest plans the trees without failedHubs. It reuses what it can of previous, which may be nil.
func NewForest(directory *membership.Directory, previous *Forest, failedHubs ...identity.NodeID) *Forest {
	if previous != nil && previous.directory == directory && slices.Equal(previous.failedHubs, failedHubs) {
		return previous
	}
	f := &Forest{directory: directory, failedHubs: failedHubs}
	f.measureMembers(directory)
	f.Hubs = slices.DeleteFunc(listHubs(directory, f.uplinkLimit), func(hub Hub) bool { return slices.Contains(failedHubs, hub.Record.NodeID) })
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
	f.planShape()
	if previous != nil {
		f.reuseLayouts(previous)
	}
	return f
}

// reuseLayouts keeps the layouts of the columns in which no custodian has changed its role.
func (f *Forest) reuseLayouts(previous *Forest) {
	if f.Shape != previous.Shape || f.MeanUplink != previous.MeanUplink || f.MeanColumnCount != previous.MeanColumnCount ||
		f.uplinkLimit != previous.uplinkLimit || f.directory.GetMemberRates().Uplink != previous.directory.GetMemberRates().Uplink {
		return
	}
	f.layouts = previous.layouts
	for before, after := range f.directory.ListChanges(previous.directory) {
		if hasSameRole(before, after) {
			continue
		}
		for _, record := range []*membership.Record{before, after} {
			if record != nil && !record.IsFullCustody() {
				for column := range record.Columns.All() {
					f.layouts[column] = nil
				}
			}
		}
	}
}

// hasSameRole reports whether two records of a member, which may be nil, agree in all that a layout depends on.
func hasSameRole(a, b *membership.Record) bool {
	return a != nil && b != nil && a.Columns == b.Columns && a.IsPublisher == b.IsPublisher && a.HasSameRates(b)
}

func (f *Forest) planShape() {
	memberCount := float64(f.MemberCount)
	custodianCount := memberCount * f.MeanColumnCount / round.ColumnCount
	// hubRatio relates the hubs' uplinks to the members'. While the publisher
	// sends a round, the hubs can pass it on to seedShare of the custodians.
	hubRatio, seedShare := f.HubRate/(memberCount*f.MeanUplink), 0.0
	areRatesKnown := f.directory.GetMemberRates().IsRepresentative && f.directory.GetFullCustodyRates().IsRepresentative
	if !areRatesKnown {
		hubRatio = min(assumedHubShare/(1-assumedHubShare), float64(len(f.Hubs))*assumedHubWeight/memberCount)
	} else if publisherRate := f.findPublisherRate(); publisherRate > 0 {
		seedShare = f.HubRate / float64(publisherRate) / custodianCount
	}
	for _, hub := range f.Hubs {
		weight := float64(hub.Rate) / f.MeanUplink
		if !areRatesKnown {
			weight = assumedHubWeight
		}
		f.HubsPerMember += min(maxHubConnections, connectionsPerWeight*weight) / memberCount
	}
	hubShare := hubRatio / (1 + hubRatio)
	f.AreHubsSufficient = hubShare >= minHubShare

	// Custody is half of the traffic. Hubs spend about half of their time on relays,
	// since a later relay delays its leaves, and more only if members would end custody too late.
	if share := max(hubShare, seedShare); share >= minSingleTierShare {
		share = max(1-2*maxCustodyTime*(1-hubShare), min(1.0/LaneCount, max(share, minRelayCount/custodianCount)))
		share = math.Round(share*relayShareSteps) / relayShareSteps
		f.Shape = Shape{RelayShare: share, fedTreeShare: 1, firstTierShare: share}
		return
	}
	hubChunkShare := roundMantissa(max(2*tieredHubTime*hubRatio, seedShare))
	firstTierShare := min(1.0/LaneCount, max(hubChunkShare, roundMantissa(minHubFanout/custodianCount)))
	f.Shape = Shape{RelayShare: 1.0 / LaneCount, fedTreeShare: hubChunkShare / firstTierShare, firstTierShare: firstTierShare}
}

// roundMantissa rounds value to 4 significant bits, so that a further member seldom changes the Shape.
func roundMantissa(value float64) float64 {
	fraction, exponent := math.Frexp(value)
	return math.Ldexp(math.Round(16*fraction)/16, exponent)
}

// findPublisherRate returns the highest uplink that a publisher has measured, or 0.
func (f *Forest) findPublisherRate() (rate int64) {
	for _, publisher := range f.directory.ListPublishers() {
		if !publisher.HasTypicalRates {
			rate = max(rate, f.GetUplink(publisher))
		}
	}
	return rate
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
	f.MemberCount, f.uplinkLimit = max(1, len(directory.ListRecords())-len(directory.ListFullCustody())), getMemberRateLimit(uplinks)
	var total int64
	for _, uplink := range uplinks {
		total += min(uplink, f.uplinkLimit)
	}
	f.MeanUplink, f.MeanColumnCount = float64(total)/float64(len(uplinks)), float64(columnCount)/float64(len(uplinks))
}

// getMemberRateLimit is getRateLimit, or less if the fastest fifth would then count for more than the
// others. Rates are only claims, and the others must remain relays in case that fifth forwards nothing.
func getMemberRateLimit(rates []int64) int64 {
	limit, slowerCount := getRateLimit(rates), len(rates)-len(rates)/5
	var remainingRate int64
	for _, rate := range rates[:slowerCount] {
		remainingRate += min(rate, limit)
	}
	for index, rate := range rates[slowerCount:] {
		if evenShare := remainingRate / int64(len(rates)-slowerCount-index); min(rate, limit) > evenShare {
			return evenShare
		}
		remainingRate -= min(rate, limit)
	}
	return limit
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

// ListTemporaryCustodians caches the function of that name. The caller must not modify the slice.
func (f *Forest) ListTemporaryCustodians(column int) []*membership.Record {
	type temporaryKey int
	return membership.Derive(f.directory, temporaryKey(column), func() []*membership.Record { return ListTemporaryCustodians(f.directory, column) })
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
