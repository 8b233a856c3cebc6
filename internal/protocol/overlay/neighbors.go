package overlay

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// journal/decisions/tree-plan.md has the measurements behind these constants.
const (
	// A leaf asks its queriedPeerCount nearest members for their neighbors, each once in queryPeriod.
	queriedPeerCount = 12
	queryPeriod      = 30 * time.Minute
	maxReferralCount = 192
	// It dials maxReferralDialCount of those in a queryPeriod. A larger network always has nearer ones, which gain less.
	maxReferralDialCount = 32
	// A relay replaces a parent if its round trip is below nearerRatio of the parent's, less minGain.
	nearerRatio = 0.9
	minGain     = 2 * time.Millisecond
	// A leaf keeps its parent once maxRefusalCount nearer relays have refused it.
	maxRefusalCount = 8
)

// neighborSearch moves a leaf to relays with short round trips. The neighbors of a near peer are
// near too, so the leaf asks its nearest peers for theirs, and dials those that are relays of its trees.
// No position is advertised. A reply only decides whom to dial, and a relay is judged by
// the round trip that this node has measured, so a false reply costs some handshakes.
type neighborSearch struct {
	queries map[identity.NodeID]neighborQuery
	// referrals holds members that were not connected, the nearest first.
	referrals []referral
	// dialTimes holds the times of the dials within queryPeriod.
	dialTimes []time.Duration
}

type neighborQuery struct {
	sentAt     time.Duration
	isAnswered bool
}

type referral struct {
	id      identity.NodeID
	columns round.ColumnSet
	// roundTrip is an estimate.
	roundTrip, expiresAt time.Duration
	isDialed             bool
}

// listNearestMembers returns up to count responsive members without full custody that isSelected, the nearest first.
func (o *Overlay) listNearestMembers(count int, isSelected func(*core.Peer) bool) []*core.Peer {
	peers := slices.DeleteFunc(slices.Clone(o.context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || peer.Record.IsFullCustody() || peer.IsSuspect || peer.IsRelayed || !isSelected(peer)
	})
	slices.SortStableFunc(peers, func(a, b *core.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	return peers[:min(len(peers), count)]
}

func (o *Overlay) handleNeighborsRequest(requester *core.Peer) {
	if requester.Record == nil || o.isFullCustody() || o.context.IsSelfConstrained() {
		return
	}
	reply := &wire.NeighborsReply{}
	for _, peer := range o.listNearestMembers(wire.MaxNeighborCount, func(peer *core.Peer) bool {
		return peer != requester && !peer.Record.Columns.Intersect(requester.Record.Columns).IsEmpty()
	}) {
		reply.NodeIds = append(reply.NodeIds, peer.ID[:]...)
		reply.RoundTripMilliseconds = append(reply.RoundTripMilliseconds, uint32(peer.RoundTrip.Milliseconds()))
	}
	o.context.Send(requester.ID, reply)
}

func (o *Overlay) handleNeighborsReply(peer *core.Peer, reply *wire.NeighborsReply) {
	search := &o.neighbors
	query, isQueried := search.queries[peer.ID]
	if !isQueried || query.isAnswered {
		return
	}
	search.queries[peer.ID] = neighborQuery{sentAt: query.sentAt, isAnswered: true}
	for index, milliseconds := range reply.RoundTripMilliseconds {
		id, reported := identity.NodeID(reply.NodeIds[index*len(peer.ID):]), time.Duration(milliseconds)*time.Millisecond
		isKnown := slices.ContainsFunc(search.referrals, func(other referral) bool { return other.id == id })
		if record := o.context.Directory.GetRecord(id); record != nil && !isKnown && o.context.Peers.Get(id) == nil {
			// The sum would count the access link of peer twice, and the two paths may point in one direction.
			search.referrals = append(search.referrals, referral{
				id: id, columns: record.Columns, roundTrip: max(peer.RoundTrip, reported), expiresAt: query.sentAt + queryPeriod,
			})
		}
	}
	slices.SortStableFunc(search.referrals, func(a, b referral) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
	search.referrals = search.referrals[:min(len(search.referrals), maxReferralCount)]
	o.scheduleMaintenance()
}

// seekNearerParents advances the search. It is optional work, so it yields to any congestion.
func (o *Overlay) seekNearerParents() {
	own := o.context.Directory.GetRecord(o.context.Config.NodeID)
	if o.context.Config.Design != core.DesignForest || own == nil || own.IsFullCustody() || o.isNearRelease() || o.isCongested() {
		return
	}
	o.queryNeighbors()
	for column := range own.Columns.All() {
		for lane := range countLanes(o.context.Config) {
			tree := assignment.GetTree(column, lane)
			state := o.upstream.parents[tree]
			if state != nil && state.parent != nil && !state.isRelay && !state.parent.Record.IsFullCustody() &&
				state.successor == nil && len(state.refusedSuccessors) < maxRefusalCount {
				o.seekNearerRelay(tree, state)
			}
		}
	}
}

func (o *Overlay) queryNeighbors() {
	queries, now := o.neighbors.queries, o.context.Now
	maps.DeleteFunc(queries, func(_ identity.NodeID, query neighborQuery) bool { return now-query.sentAt > queryPeriod })
	o.neighbors.referrals = slices.DeleteFunc(o.neighbors.referrals, func(referred referral) bool { return now > referred.expiresAt })
	o.neighbors.dialTimes = slices.DeleteFunc(o.neighbors.dialTimes, func(dialedAt time.Duration) bool { return now-dialedAt > queryPeriod })
	for _, peer := range o.listNearestMembers(queriedPeerCount, func(*core.Peer) bool { return true }) {
		if _, isQueried := queries[peer.ID]; !isQueried && len(queries) < maxReferralCount {
			queries[peer.ID] = neighborQuery{sentAt: now}
			o.context.Send(peer.ID, &wire.NeighborsRequest{})
		}
	}
}

// seekNearerRelay subscribes at the nearest connected relay of tree if that is clearly nearer
// than the parent, unless a referral promises a clearly nearer one still. It dials that first.
func (o *Overlay) seekNearerRelay(tree assignment.Tree, state *parentState) {
	getLimit := func(peer *core.Peer) time.Duration {
		return time.Duration(nearerRatio*float64(peer.RoundTrip)) - minGain
	}
	isCandidate := func(record *membership.Record) bool {
		return record != nil && !record.IsFullCustody() && record.Columns.Has(tree.GetColumn()) && o.plan.IsRelay(record, tree) &&
			!slices.Contains(state.refusedSuccessors, record.NodeID) && o.isEligible(record, state) && !o.mayBeConstrained(record)
	}
	nearest := state.parent
	for _, peer := range o.getSources().custodians[tree.GetColumn()] {
		if peer.RoundTrip < min(nearest.RoundTrip, getLimit(state.parent)) && isCandidate(peer.Record) {
			nearest = peer
		}
	}
	for index := range o.neighbors.referrals {
		referred := &o.neighbors.referrals[index]
		if referred.roundTrip >= getLimit(nearest) {
			break
		}
		peers := o.context.Peers
		if !referred.columns.Has(tree.GetColumn()) || peers.Get(referred.id) != nil {
			continue
		}
		mayDial := !referred.isDialed && len(o.neighbors.dialTimes) < maxReferralDialCount
		switch record := o.context.Directory.GetRecord(referred.id); {
		case !isCandidate(record):
		case peers.IsDialing(referred.id):
			return
		case mayDial:
			o.dialer.dial(record)
			if referred.isDialed = peers.IsDialing(referred.id); referred.isDialed {
				o.neighbors.dialTimes = append(o.neighbors.dialTimes, o.context.Now)
			}
			return
		}
	}
	if nearest != state.parent {
		entry := o.editSubscription(nearest)
		state.successor, entry.leafTrees = nearest, append(entry.leafTrees, uint32(tree))
	}
}

// settleSuccessors makes peer the parent of the trees in which it is the successor, unless reply rejects them.
func (o *Overlay) settleSuccessors(peer *core.Peer, reply *wire.SubscribeReply) {
	entry := o.upstream.subscriptions[peer]
	if entry == nil {
		return
	}
	for _, value := range slices.Clone(entry.leafTrees) {
		switch state := o.upstream.parents[assignment.Tree(value)]; {
		case state.successor != peer:
			continue
		case slices.Contains(reply.RejectedTrees, value):
			o.dropSuccessor(assignment.Tree(value))
		default:
			o.unsubscribe(assignment.Tree(value), state.parent)
			state.parent, state.successor, state.strikeCount = peer, nil, 0
		}
		o.sendSubscriptions()
		o.scheduleMaintenance()
	}
}

func (o *Overlay) dropSuccessor(tree assignment.Tree) {
	state := o.upstream.parents[tree]
	o.unsubscribe(tree, state.successor)
	state.successor, state.refusedSuccessors = nil, append(state.refusedSuccessors, state.successor.ID)
}
