package dissemination

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// hubChoiceCount is the number of live hubs of a tree that a member tries.
	hubChoiceCount = 2
	// maxRejectionCount is the number of relays that a leaf tries before a hub.
	maxRejectionCount = 6
	// relayFanout is the fanout among relays that have no hub.
	relayFanout = 8
	// fallbackRounds is how long a fallback parent is kept before a new search.
	fallbackRounds = 8
)

// forest gives each tree three levels. The publisher sends a chunk to the
// tree's hub, a full-custody node. The hub sends it to the tree's relays, one in
// six of the column's custodians, and to the other full-custody nodes. Each
// relay sends it to about five leaves. Relays that no hub accepts form a tree
// among themselves, whose root subscribes at the publisher.
type forest struct{ *Overlay }

func (forest) getNeighborTarget() int { return sourceTarget }

func (f forest) maintain() {
	if f.context.Config.IsPublisher {
		return
	}
	for column := range f.columns.All() {
		for lane := range f.laneCount {
			tree := f.getTree(column, lane)
			if f.upstream.parents[tree] == nil {
				f.upstream.parents[tree] = &parentState{}
			}
			if f.isFullCustody() {
				f.maintainFullCustodyParent(tree)
			} else {
				f.maintainMemberParent(tree, f.upstream.parents[tree])
			}
		}
	}
}

// getHub returns the full-custody node that a tree prefers at position choice.
// Consecutive trees have different hubs, and one hub's trees different backups.
func getHub(fullCustody []*membership.Record, tree Tree, choice int) *membership.Record {
	offset := 0
	if count := len(fullCustody); choice > 0 && count > 1 {
		offset = 1 + (int(tree)/count+choice-1)%(count-1)
	}
	return fullCustody[(int(tree)+offset)%len(fullCustody)]
}

// IsHub reports whether id is the full-custody node that normally gets a chunk first.
func (o *Overlay) IsHub(id identity.NodeID, column, stripe int) bool {
	fullCustody := o.context.Directory.ListFullCustody()
	return len(fullCustody) > 0 && getHub(fullCustody, o.getTree(column, stripe), 0).NodeID == id
}

// maintainFullCustodyParent subscribes at the tree's first responsive hub, or at
// the publisher if that hub is this node.
func (f forest) maintainFullCustodyParent(tree Tree) {
	parent, isHub := f.GetPublisher(), true
	fullCustody := f.context.Directory.ListFullCustody()
	for choice := range fullCustody {
		id := getHub(fullCustody, tree, choice).NodeID
		if id == f.context.Config.NodeID {
			break
		}
		if peer := f.context.Peers.Get(id); peer != nil && !peer.IsSuspect && !f.IsAvoided(id) {
			parent, isHub = peer, false
			break
		}
	}
	if parent != nil && !parent.IsSuspect && !f.IsAvoided(parent.ID) && parent != f.upstream.parents[tree].parent {
		f.setParent(tree, parent, isHub)
	}
}

func (f forest) maintainMemberParent(tree Tree, state *parentState) {
	isRelay := f.isRelay(f.context.Config.NodeID, tree)
	if f.needsNewSearch(tree, state, isRelay) {
		f.clearParent(tree)
		state.rejectionCount = 0
	}
	if state.parent != nil {
		return
	}
	var record *membership.Record
	if !isRelay && state.rejectionCount < maxRejectionCount {
		record = f.chooseRelay(tree)
	}
	isFallback := record == nil && !isRelay
	if record == nil {
		record = f.chooseHub(tree)
	}
	if record == nil {
		record, isRelay, isFallback = f.chooseLowerRank(tree), true, true
	}
	if record == nil {
		return
	}
	peer := f.context.Peers.Get(record.NodeID)
	if peer == nil {
		f.dialer.dial(record)
		return
	}
	f.setParent(tree, peer, isRelay)
	if isFallback {
		// A network that is still forming offers better parents soon.
		age := min(fallbackRounds*f.context.Config.Interval, f.context.Now-peer.ConnectedAt+2*time.Second)
		state.reviewAt = f.context.Now + age
	}
}

// needsNewSearch reports whether to give up a fallback parent, or the parent of
// a relay whose hub has changed with the directory. It leaves the search most of
// the idle time.
func (f forest) needsNewSearch(tree Tree, state *parentState, isRelay bool) bool {
	context := f.context
	if elapsed := context.Now - context.NewestRoundSeenAt; context.NewestRoundSeenAt > 0 &&
		elapsed > context.Config.Interval/3 && elapsed < 2*context.Config.Interval {
		return false
	}
	if fullCustody := context.Directory.ListFullCustody(); isRelay && len(fullCustody) > 0 {
		if hub := getHub(fullCustody, tree, 0).NodeID; hub != state.hub {
			state.hub = hub
			return state.parent != nil && state.parent.ID != hub
		}
	}
	return state.reviewAt != 0 && state.reviewAt <= context.Now
}

// isEligible reports whether record is worth subscribing at, or dialing for it.
func (f forest) isEligible(record *membership.Record) bool {
	peers, id := f.context.Peers, record.NodeID
	return peers.IsReachable(id) && !isLost(peers, id) && !f.IsAvoided(id)
}

// chooseRelay returns the nearest connected relay of tree, or else the one that
// a rendezvous hash weighted by capacity prefers, or nil.
func (f forest) chooseRelay(tree Tree) *membership.Record {
	var nearest *core.Peer
	for _, peer := range f.getSources().custodians[tree.getColumn()] {
		if f.isRelay(peer.ID, tree) && f.isEligible(peer.Record) && (nearest == nil || peer.RoundTrip < nearest.RoundTrip) {
			nearest = peer
		}
	}
	if nearest != nil {
		return nearest.Record
	}
	var best *membership.Record
	bestCost, salt := 0.0, binary.BigEndian.Uint64(f.context.Config.NodeID[:])
	for _, record := range f.context.Directory.ListCustodians(tree.getColumn()) {
		if !f.isRelay(record.NodeID, tree) {
			continue
		}
		cost := float64(hashNode(record.NodeID, salt)) / f.capacity.GetSampleWeight(record)
		if (best == nil || cost < bestCost) && f.isEligible(record) {
			best, bestCost = record, cost
		}
	}
	return best
}

// chooseHub returns a preferred hub of tree, or else any connected full-custody
// node, or nil.
func (f forest) chooseHub(tree Tree) *membership.Record {
	fullCustody := f.context.Directory.ListFullCustody()
	for choice := range min(hubChoiceCount, len(fullCustody)) {
		hub := getHub(fullCustody, tree, choice)
		if f.isEligible(hub) {
			return hub
		}
		if isLost(f.context.Peers, hub.NodeID) {
			f.dialer.dial(hub) // A hub that is back is found by the next search.
			break
		}
	}
	for _, peer := range f.getSources().full {
		if f.isEligible(peer.Record) {
			return peer.Record
		}
	}
	return nil
}

// chooseLowerRank returns this member's parent in a relayFanout-ary tree over
// the custodians in rank order, the nearest eligible substitute, or else the
// publisher. It returns nil if none is eligible.
func (f forest) chooseLowerRank(tree Tree) *membership.Record {
	ownRank := f.getRank(f.context.Config.NodeID, tree)
	lower := slices.DeleteFunc(slices.Clone(f.context.Directory.ListCustodians(tree.getColumn())), func(record *membership.Record) bool {
		return f.getRank(record.NodeID, tree) >= ownRank
	})
	slices.SortFunc(lower, func(a, b *membership.Record) int {
		return cmp.Compare(f.getRank(a.NodeID, tree), f.getRank(b.NodeID, tree))
	})
	for offset := range lower {
		if record := lower[((len(lower)-1)/relayFanout+offset)%len(lower)]; f.isEligible(record) {
			return record
		}
	}
	if publisher := f.context.Directory.GetPublisher(); publisher != nil && f.isEligible(publisher) {
		return publisher
	}
	return nil
}
