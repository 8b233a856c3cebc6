package overlay

import (
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	subscribeTimeout = 2 * time.Second
	// rejectionRounds bounds how long a parent without capacity is not asked again.
	rejectionRounds = 2
	// A parent that is late maxStrikeCount more times than it is on time is
	// avoided for lateAvoidRounds.
	maxStrikeCount  = 2
	lateAvoidRounds = 10
	// hubAvoidRatio is steep because each trial of a slow hub delays a whole round.
	hubAvoidRatio = 32
)

// subscription is what this node subscribes to at one peer.
type subscription struct {
	peer             *core.Peer
	wantsHeaders     bool
	relayTrees       []uint32
	leafTrees        []uint32
	announcedColumns round.ColumnSet
	isChanged        bool
}

// parentState is this node's position in one tree.
type parentState struct {
	parent *core.Peer
	// isRelay is the role in which this node subscribed.
	isRelay     bool
	strikeCount int
	// subscribedAt is the time of the last call of setParent.
	subscribedAt time.Duration
	// successor is a nearer relay at which this node has subscribed too. It becomes the parent once
	// it accepts. refusedSuccessors holds those that did not, since the parent was chosen.
	successor         *core.Peer
	refusedSuccessors []identity.NodeID
	// rejectedUntil holds the peers that had no capacity for this tree.
	rejectedUntil map[identity.NodeID]time.Duration
}

type upstream struct {
	// hubAvoidRounds is how long each late hub was last avoided.
	hubAvoidRounds map[identity.NodeID]int
	subscriptions  map[*core.Peer]*subscription
	ordered        []*subscription
	parents        map[assignment.Tree]*parentState
}

// GetParent returns the peer that pushes a chunk to this node, or nil.
func (o *Overlay) GetParent(column, stripe int) *core.Peer {
	if state := o.upstream.parents[assignment.GetTree(column, stripe)]; state != nil {
		return state.parent
	}
	return nil
}

// HasSubscribedSince reports whether this node has chosen the parent of a chunk after since.
func (o *Overlay) HasSubscribedSince(column, stripe int, since time.Duration) bool {
	state := o.upstream.parents[assignment.GetTree(column, stripe)]
	return state != nil && state.subscribedAt > since
}

// ListAnnouncers returns the peers that announce column's chunks unasked.
func (o *Overlay) ListAnnouncers(column int) []*core.Peer {
	var peers []*core.Peer
	for _, subscription := range o.upstream.ordered {
		if subscription.announcedColumns.Has(column) {
			peers = append(peers, subscription.peer)
		}
	}
	return peers
}

// ReportParent records whether the parent of a chunk delivered it before a
// repair did. A parent that is repeatedly late loses its position.
func (o *Overlay) ReportParent(column, stripe int, isOnTime bool) {
	tree := assignment.GetTree(column, stripe)
	state := o.upstream.parents[tree]
	switch {
	case state == nil || state.parent == nil || o.isFullCustody() || o.plan.IsHub(state.parent.ID):
	case isOnTime:
		state.strikeCount = max(0, state.strikeCount-1)
	default:
		state.strikeCount++
		if state.strikeCount >= maxStrikeCount {
			o.Avoid(state.parent, lateAvoidRounds)
			o.clearParent(tree)
		}
	}
}

// ReportHubs records which hubs delivered a round in time. A late one is avoided for
// one round, and hubAvoidRatio times longer each time that it is late again.
func (o *Overlay) ReportHubs(onTime, late []*core.Peer) {
	counts := o.upstream.hubAvoidRounds
	maps.DeleteFunc(counts, func(id identity.NodeID, _ int) bool {
		return o.context.Directory.GetRecord(id) == nil || slices.Contains(onTime, o.context.Peers.Get(id))
	})
	for _, hub := range late {
		counts[hub.ID] = min(max(1, hubAvoidRatio*counts[hub.ID]), hubAvoidRatio*hubAvoidRatio)
		o.Avoid(hub, counts[hub.ID])
	}
}

func (o *Overlay) editSubscription(peer *core.Peer) *subscription {
	entry := o.upstream.subscriptions[peer]
	if entry == nil {
		entry = &subscription{peer: peer}
		o.upstream.subscriptions[peer] = entry
		o.upstream.ordered = append(o.upstream.ordered, entry)
	}
	entry.isChanged, o.isUnsettled = true, true
	return entry
}

func (o *Overlay) setParent(tree assignment.Tree, parent *core.Peer, isRelay bool) {
	o.clearParent(tree)
	state, entry := o.upstream.parents[tree], o.editSubscription(parent)
	state.parent, state.isRelay, state.subscribedAt = parent, isRelay, o.context.Now
	if isRelay {
		entry.relayTrees = append(entry.relayTrees, uint32(tree))
	} else {
		entry.leafTrees = append(entry.leafTrees, uint32(tree))
	}
}

func (o *Overlay) clearParent(tree assignment.Tree) {
	state := o.upstream.parents[tree]
	o.unsubscribe(tree, state.parent)
	o.unsubscribe(tree, state.successor)
	state.parent, state.successor, state.refusedSuccessors, state.strikeCount = nil, nil, nil, 0
}

// unsubscribe removes tree from the subscription at peer, which may be nil.
func (o *Overlay) unsubscribe(tree assignment.Tree, peer *core.Peer) {
	if peer != nil {
		entry := o.editSubscription(peer)
		isTree := func(other uint32) bool { return other == uint32(tree) }
		entry.relayTrees, entry.leafTrees = slices.DeleteFunc(entry.relayTrees, isTree), slices.DeleteFunc(entry.leafTrees, isTree)
	}
}

func (o *Overlay) handleSubscribeReply(peer *core.Peer, reply *wire.SubscribeReply) {
	o.settleSuccessors(peer, reply)
	for _, tree := range reply.RejectedTrees {
		if state := o.upstream.parents[assignment.Tree(tree)]; state != nil && state.parent == peer {
			o.clearParent(assignment.Tree(tree))
			if state.rejectedUntil == nil {
				state.rejectedUntil = map[identity.NodeID]time.Duration{}
			}
			// On a new connection the peer may only lack this node's record.
			now := o.context.Now
			state.rejectedUntil[peer.ID] = now + min(subscribeTimeout+now-peer.ConnectedAt, rejectionRounds*o.context.Config.Interval)
			o.scheduleMaintenance()
		}
	}
}

// dropFailedSubscriptions ends the subscriptions at peers that do not respond,
// and those for columns that either side no longer advertises.
func (o *Overlay) dropFailedSubscriptions() {
	for _, entry := range o.upstream.ordered {
		var shared round.ColumnSet
		if peer := entry.peer; !peer.IsSuspect && peer.Record != nil {
			shared = o.columns.Intersect(peer.Record.Columns)
		} else if entry.wantsHeaders {
			entry.wantsHeaders, entry.isChanged = false, true
		}
		if !shared.Contains(entry.announcedColumns) {
			entry.announcedColumns, entry.isChanged = entry.announcedColumns.Intersect(shared), true
		}
		for _, tree := range slices.Concat(entry.relayTrees, entry.leafTrees) {
			switch tree := assignment.Tree(tree); {
			case shared.Has(tree.GetColumn()):
			case o.upstream.parents[tree].successor == entry.peer:
				o.dropSuccessor(tree)
			default:
				o.clearParent(tree)
			}
		}
	}
}

// sendSubscriptions sends the changed subscriptions and forgets the empty ones.
func (o *Overlay) sendSubscriptions() {
	o.upstream.ordered = slices.DeleteFunc(o.upstream.ordered, func(entry *subscription) bool {
		if entry.isChanged && o.context.Peers.Get(entry.peer.ID) == entry.peer {
			o.context.Send(entry.peer.ID, entry.toMessage())
			o.context.Peers.ExpectReply(entry.peer, subscribeTimeout)
		}
		entry.isChanged = false
		if !entry.isEmpty() {
			return false
		}
		delete(o.upstream.subscriptions, entry.peer)
		return true
	})
}

func (s *subscription) isEmpty() bool {
	return !s.wantsHeaders && len(s.relayTrees)+len(s.leafTrees) == 0 && s.announcedColumns.IsEmpty()
}

func (s *subscription) toMessage() *wire.Subscribe {
	message := &wire.Subscribe{
		WantsHeaders: s.wantsHeaders, RelayTrees: slices.Clone(s.relayTrees), LeafTrees: slices.Clone(s.leafTrees),
	}
	if !s.announcedColumns.IsEmpty() {
		message.AnnouncedColumns = s.announcedColumns.Encode()
	}
	return message
}
