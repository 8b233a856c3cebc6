package overlay

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxRejectionCount is the number of relays that a leaf tries before a hub.
	maxRejectionCount = 6
	// maxSubstituteCount is the number of a lost hub's substitutes that a member dials.
	maxSubstituteCount = 2
)

// parentKind ranks the possible parents of a member, the best first.
type parentKind int

const (
	// parentPlanned is the tree's hub or the publisher for the first tier, a relay of an
	// earlier tier for the other relays, and any relay for a leaf.
	parentPlanned parentKind = iota
	parentOtherHub
	// parentLowerRank is a member with a lower rank, or the publisher.
	parentLowerRank
	parentNone
)

// forest subscribes as assignment.Forest plans. Members that no hub or relay
// accepts form a tree among themselves, whose root subscribes at the publisher.
// A member moves to a better kind of parent whenever one is available, so the
// trees return to the plan after any fault.
type forest struct{ *Overlay }

func (forest) getNeighborTarget() int { return sourceTarget }

func (f forest) maintain() {
	own := f.context.Directory.GetRecord(f.context.Config.NodeID)
	if f.isActivePublisher() || own == nil {
		return
	}
	var leafTrees []assignment.Tree
	for column := range f.columns.Intersect(own.Columns).All() {
		for lane := range countLanes(f.context.Config) {
			tree := assignment.GetTree(column, lane)
			state := f.upstream.parents[tree]
			if state == nil {
				state = &parentState{}
				f.upstream.parents[tree] = state
			}
			maps.DeleteFunc(state.rejectedUntil, func(_ identity.NodeID, until time.Duration) bool { return until <= f.context.Now })
			switch {
			case own.IsFullCustody():
				f.maintainFullCustodyParent(tree, state)
			case f.plan.IsRelay(own, tree):
				f.maintainMemberParent(own, tree, state)
			default:
				leafTrees = append(leafTrees, tree)
			}
		}
	}
	// Hubs get the first dials: other members depend on a relay, and a hub has every column.
	for _, tree := range leafTrees {
		f.maintainMemberParent(own, tree, f.upstream.parents[tree])
	}
}

// maintainFullCustodyParent subscribes at the tree's first responsive hub, or at
// the publisher if that hub is this node.
func (f forest) maintainFullCustodyParent(tree assignment.Tree, state *parentState) {
	parent, isHub := f.GetPublisher(), true
	for hub := range f.plan.IterateHubs(tree) {
		if hub.NodeID == f.context.Config.NodeID {
			break
		}
		if peer := f.context.Peers.Get(hub.NodeID); peer != nil && f.isEligible(hub, state) {
			parent, isHub = peer, false
			break
		}
	}
	f.isUnsettled = f.isUnsettled || state.parent == nil || len(state.rejectedUntil) > 0
	isRelay := isHub || len(f.downstream.children[tree]) > 0
	if parent != nil && (parent != state.parent || isRelay != state.isRelay) && f.isEligible(parent.Record, state) {
		f.setParent(tree, parent, isRelay)
	}
}

func (f forest) maintainMemberParent(own *membership.Record, tree assignment.Tree, state *parentState) {
	tier := f.plan.GetTier(own, tree)
	isRelay, current := tier > 0, parentNone
	if state.parent != nil {
		current = f.classifyParent(own, state.parent.Record, tree)
	}
	if current == parentNone || state.isRelay != (isRelay || current == parentLowerRank) {
		f.clearParent(tree)
		current = parentNone
	}
	f.isUnsettled = f.isUnsettled || current != parentPlanned
	// A working parent is given up only while there is time to find another.
	if current == parentPlanned || current != parentNone && f.isNearRelease() {
		return
	}
	var record *membership.Record
	switch publisher := f.context.GetPublisher(); {
	case len(state.rejectedUntil) >= maxRejectionCount:
	case !isRelay:
		record = f.chooseRelay(tree, state)
	case tier > 1:
		record = f.findEligible(f.plan.ListTierParents(own, tree), state)
	case !f.plan.IsFedByHub(tree) && publisher != nil && f.isEligible(publisher, state):
		record = publisher
	}
	if record == nil {
		record = f.chooseHub(tree, state, tier == 1 || f.plan.AreHubsSufficient)
	}
	if record == nil && current == parentNone {
		record = f.chooseLowerRank(own, tree, state)
	}
	if record == nil && current == parentNone {
		for id, until := range state.rejectedUntil {
			state.rejectedUntil[id] = min(until, f.context.Now+subscribeTimeout)
		}
	}
	if record == nil {
		return
	}
	switch kind, peer := f.classifyParent(own, record, tree), f.context.Peers.Get(record.NodeID); {
	case kind >= current:
	case peer == nil && current != parentNone && (f.context.Link.IsUplinkCongested() || f.isUnmeasuredJoiner(record)):
	case peer == nil:
		f.dialer.dial(record)
	default:
		f.setParent(tree, peer, isRelay || kind == parentLowerRank)
	}
}

// classifyParent never admits a member of a higher rank, so trees have no cycles.
func (f forest) classifyParent(own, parent *membership.Record, tree assignment.Tree) parentKind {
	tier := f.plan.GetTier(own, tree)
	switch {
	case f.IsAvoided(parent.NodeID):
		return parentNone
	case parent == f.context.GetPublisher() && tier == 1 && !f.plan.IsFedByHub(tree):
		return parentPlanned
	case parent == f.context.GetPublisher():
		return parentLowerRank
	case f.plan.IsHub(parent.NodeID) && tier == 1 && f.plan.IsFedByHub(tree) && f.plan.GetHub(tree).NodeID == parent.NodeID:
		return parentPlanned
	case f.plan.IsHub(parent.NodeID):
		return parentOtherHub
	case parent.IsFullCustody() || f.plan.GetRank(parent, tree) >= f.plan.GetRank(own, tree):
		return parentNone
	case tier == 0 && f.plan.IsRelay(parent, tree), tier > 1 && f.plan.GetTier(parent, tree) < tier:
		return parentPlanned
	default:
		return parentLowerRank
	}
}

// isNearRelease reports whether most of the time to the next round has passed.
func (o *Overlay) isNearRelease() bool {
	elapsed, interval := o.context.Now-o.context.NewestRoundSeenAt, o.context.Config.Interval
	return o.context.NewestRound > 0 && elapsed > interval*3/4 && elapsed < 2*interval
}

// isEligible reports whether record is worth subscribing at, or dialing for it.
func (o *Overlay) isEligible(record *membership.Record, state *parentState) bool {
	peers, id := o.context.Peers, record.NodeID
	return peers.IsReachable(id) && !isLost(peers, id) && !o.IsAvoided(id) && state.rejectedUntil[id] == 0
}

// chooseRelay returns the nearest connected relay of tree, or else the one that
// a rendezvous hash prefers, or nil.
func (f forest) chooseRelay(tree assignment.Tree, state *parentState) *membership.Record {
	var nearest *core.Peer
	for _, peer := range f.getSources().custodians[tree.GetColumn()] {
		if (nearest == nil || peer.RoundTrip < nearest.RoundTrip) && f.plan.IsRelay(peer.Record, tree) && f.isEligible(peer.Record, state) {
			nearest = peer
		}
	}
	if nearest != nil {
		return nearest.Record
	}
	var best *membership.Record
	bestCost, salt := uint64(0), binary.BigEndian.Uint64(f.context.Config.NodeID[:])
	for record, cost := range f.plan.IterateRelays(tree, salt) {
		switch {
		case best != nil && cost >= bestCost:
		case f.isEligible(record, state):
			best, bestCost = record, cost
		case isLost(f.context.Peers, record.NodeID):
			f.dialer.dial(record) // It may be back.
		}
	}
	return best
}

// chooseHub returns the first hub of tree that is not lost, which gets the chunks
// first, or else a connected one, or nil. Without mayDial it returns only a connected one.
// Only the first substitutes are dialed, or all members would crowd on the last few.
func (f forest) chooseHub(tree assignment.Tree, state *parentState, mayDial bool) *membership.Record {
	position := 0
	for hub := range f.plan.IterateHubs(tree) {
		if f.isEligible(hub, state) && (mayDial || f.context.Peers.Get(hub.NodeID) != nil) {
			return hub
		}
		mayDial = mayDial && isLost(f.context.Peers, hub.NodeID)
		if mayDial && position == 0 {
			f.dialer.dial(hub) // It may be back.
		}
		position++
		mayDial = mayDial && position <= maxSubstituteCount
	}
	return nil
}

// findEligible returns the first eligible one of records, or nil.
func (f forest) findEligible(records []*membership.Record, state *parentState) *membership.Record {
	for _, record := range records {
		if f.isEligible(record, state) {
			return record
		}
	}
	return nil
}

// chooseLowerRank returns this member's parent in a tree over all custodians in rank
// order, the nearest eligible substitute, or else the publisher. It returns nil if none is eligible.
func (f forest) chooseLowerRank(own *membership.Record, tree assignment.Tree, state *parentState) *membership.Record {
	if record := f.findEligible(f.plan.ListFallbackParents(own, tree), state); record != nil {
		return record
	}
	f.dialUntriedHubs()
	if publisher := f.context.GetPublisher(); publisher != nil && f.isEligible(publisher, state) && !f.isHubPending(tree) {
		return publisher
	}
	return nil
}

// dialUntriedHubs makes the root of a tree search for a surviving hub once it has lost all of its own.
// Roots are too few to crowd the hubs, but hundreds of them would otherwise connect to the publisher.
func (f forest) dialUntriedHubs() {
	if !f.capacity.HasLostFullCustody || len(f.ListFullCustody()) > 0 || !f.hasFailedHub() {
		return
	}
	var untried []*membership.Record
	for _, hub := range f.plan.Hubs {
		if !isLost(f.context.Peers, hub.Record.NodeID) {
			untried = append(untried, hub.Record)
		}
	}
	f.dialer.dialRandom(untried, len(untried), f.dialer.dial)
}

// isHubPending reports whether the first dial to the hub of tree is in progress.
// After a start, that is slow because of this node's own handshakes.
func (f forest) isHubPending(tree assignment.Tree) bool {
	hub := f.plan.GetHub(tree)
	return f.plan.IsFedByHub(tree) && f.context.Peers.IsDialing(hub.NodeID) && !f.context.Peers.HasFailedDial(hub.NodeID)
}
