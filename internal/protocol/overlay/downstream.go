package overlay

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// maxPublisherFanout bounds the members that the publisher serves in one tree.
const maxPublisherFanout = 2

// fanoutSlack is how far a relay's leaves may exceed the mean of its tree.
const fanoutSlack = 1.2

// Child is a peer to which this node pushes one tree's chunks.
type Child struct {
	Peer *core.Peer
	// IsRelay is set if the child forwards the chunks.
	IsRelay bool

	isFullCustody bool
}

// Subscriber is a peer that subscribes to anything at this node.
type Subscriber struct {
	Peer             *core.Peer
	WantsHeaders     bool
	AnnouncedColumns round.ColumnSet
	trees            []assignment.Tree
}

type downstream struct {
	subscribers    []*Subscriber
	subscriberByID map[identity.NodeID]*Subscriber
	children       map[assignment.Tree][]Child
	leafCount      int
	relayCount     int
}

// ListSubscribers returns the subscribers. The caller must not modify them.
func (o *Overlay) ListSubscribers() []*Subscriber { return o.downstream.subscribers }

// ListChildren returns the peers to which this node pushes a chunk. The caller
// must not modify the slice.
func (o *Overlay) ListChildren(column, stripe int) []Child {
	return o.downstream.children[assignment.GetTree(column, stripe)]
}

func (o *Overlay) handleSubscribe(peer *core.Peer, message *wire.Subscribe) {
	previous := o.removeSubscriber(peer.ID)
	subscriber := &Subscriber{
		Peer: peer, WantsHeaders: message.WantsHeaders, AnnouncedColumns: round.DecodeColumnSet(message.AnnouncedColumns),
	}
	reply := &wire.SubscribeReply{}
	var isSeen [assignment.TreeCount]bool
	for index, value := range slices.Concat(message.RelayTrees, message.LeafTrees) {
		tree, child := assignment.Tree(value), Child{Peer: peer, IsRelay: index < len(message.RelayTrees), isFullCustody: peer.Record != nil && peer.Record.IsFullCustody()}
		switch {
		case isSeen[tree]:
		case slices.Contains(previous.trees, tree) && o.columns.Has(tree.GetColumn()), o.isAdmissible(tree, child):
			subscriber.trees = append(subscriber.trees, tree)
			o.downstream.children[tree] = append(o.downstream.children[tree], child)
			o.downstream.countChild(child, 1)
		default:
			reply.RejectedTrees = append(reply.RejectedTrees, value)
		}
		isSeen[tree] = true
	}
	o.context.Send(peer.ID, reply)
	if subscriber.WantsHeaders && !previous.WantsHeaders && len(o.listFailedHubs()) > 0 {
		o.context.Send(peer.ID, o.outages.report)
	}
	if o.isFullCustody() {
		o.scheduleMaintenance() // A tree with a new child needs its chunks sooner.
	}
	// A member that is not in the directory yet keeps its header subscription;
	// confirmation serves it once it is.
	if subscriber.WantsHeaders || len(subscriber.trees) > 0 || !subscriber.AnnouncedColumns.IsEmpty() {
		o.downstream.subscribers = append(o.downstream.subscribers, subscriber)
		o.downstream.subscriberByID[peer.ID] = subscriber
	}
}

func (o *Overlay) isAdmissible(tree assignment.Tree, child Child) bool {
	record, column := child.Peer.Record, tree.GetColumn()
	if record == nil || !record.Columns.Has(column) || !o.columns.Has(column) {
		return false
	}
	fanout := len(o.downstream.children[tree])
	budget := o.capacity.maxChildCount
	switch {
	case o.isFullCustody() && record.IsFullCustody():
		return true
	case o.isActivePublisher():
		// A dead root must not keep its successor out until its connection closes.
		responsive := slices.DeleteFunc(slices.Clone(o.downstream.children[tree]), func(other Child) bool { return other.Peer.IsSuspect || other.isFullCustody })
		return len(responsive) < maxPublisherFanout && fanout <= 2*maxPublisherFanout
	case o.isFullCustody():
		return o.downstream.leafCount+o.downstream.relayCount < budget || o.isEssentialChild(tree, record)
	case child.IsRelay:
		return fanout < o.getMaxLeafFanout(tree)+assignment.TierFanout && o.downstream.relayCount < max(budget, assignment.TierFanout)
	default:
		// Planned relays take no position from the leaves.
		if own := o.context.Directory.GetRecord(o.context.Config.NodeID); own != nil {
			fanout -= o.countLaterTiers(own, tree)
		}
		return fanout < o.getMaxLeafFanout(tree) && o.downstream.leafCount < budget && !o.isRefusingLeaves()
	}
}

// isEssentialChild reports whether this hub serves record, which may be nil, beyond its budget: as a
// planned relay, or as the root of a tree that lost its hub, which would otherwise connect to the publisher.
func (o *Overlay) isEssentialChild(tree assignment.Tree, record *membership.Record) bool {
	if record == nil || !o.plan.IsFedByHub(tree) || !o.plan.IsRelay(record, tree) {
		return false
	}
	if o.plan.GetHub(tree).NodeID == o.context.Config.NodeID {
		return o.plan.GetTier(record, tree) == 1
	}
	return o.plan.AreHubsSufficient && o.capacity.HasLostFullCustody && o.plan.IsRoot(record, tree)
}

// countLaterTiers returns the number of this relay's children in tree that are relays of a later tier.
func (o *Overlay) countLaterTiers(own *membership.Record, tree assignment.Tree) (count int) {
	ownTier := o.plan.GetTier(own, tree)
	for _, child := range o.downstream.children[tree] {
		if child.IsRelay && child.Peer.Record != nil && o.plan.GetTier(child.Peer.Record, tree) > ownTier {
			count++
		}
	}
	return count
}

// getMaxLeafFanout keeps the relays of a tree about equally busy.
func (o *Overlay) getMaxLeafFanout(tree assignment.Tree) int {
	return 1 + int(fanoutSlack*o.plan.GetMeanFanout(tree))
}

// shedChildren rejects members, the latest subscribers first, while this node has
// clearly more children than its uplink now carries, or a tree has more than its share.
func (o *Overlay) shedChildren() {
	d := &o.downstream
	excessCount := d.leafCount - o.capacity.maxChildCount
	if o.isFullCustody() {
		excessCount += d.relayCount
	}
	if o.isActivePublisher() || o.isNearRelease() {
		return
	}
	if 8*excessCount <= o.capacity.maxChildCount {
		excessCount = 0
	}
	if o.isRefusingLeaves() {
		excessCount = d.leafCount
	}
	if excessCount == 0 && (o.isFullCustody() || !o.hasOverfullTree()) {
		return
	}
	for _, subscriber := range slices.Backward(d.subscribers) {
		var rejected []uint32
		subscriber.trees = slices.DeleteFunc(subscriber.trees, func(tree assignment.Tree) bool {
			child := d.children[tree][d.findChild(tree, subscriber.Peer)]
			isTreeFull := !o.isFullCustody() && d.countLeaves(tree) > o.getMaxLeafFanout(tree)
			if excessCount <= 0 && !isTreeFull || child.isFullCustody || child.IsRelay && (!o.isFullCustody() || o.isEssentialChild(tree, child.Peer.Record)) {
				return false
			}
			excessCount--
			d.removeChild(tree, subscriber.Peer)
			rejected = append(rejected, uint32(tree))
			return true
		})
		if len(rejected) > 0 {
			o.context.Send(subscriber.Peer.ID, &wire.SubscribeReply{RejectedTrees: rejected})
		}
	}
}

func (o *Overlay) hasOverfullTree() bool {
	for tree := range o.downstream.children {
		if o.downstream.countLeaves(tree) > o.getMaxLeafFanout(tree) {
			return true
		}
	}
	return false
}

func (d *downstream) countLeaves(tree assignment.Tree) (count int) {
	for _, child := range d.children[tree] {
		if !child.IsRelay {
			count++
		}
	}
	return count
}

func (d *downstream) findChild(tree assignment.Tree, peer *core.Peer) int {
	return slices.IndexFunc(d.children[tree], func(child Child) bool { return child.Peer == peer })
}

func (d *downstream) removeChild(tree assignment.Tree, peer *core.Peer) {
	index := d.findChild(tree, peer)
	d.countChild(d.children[tree][index], -1)
	d.children[tree] = slices.Delete(d.children[tree], index, index+1)
}

// countChild leaves out full-custody nodes, which are always admitted.
func (d *downstream) countChild(child Child, delta int) {
	switch {
	case child.isFullCustody:
	case child.IsRelay:
		d.relayCount += delta
	default:
		d.leafCount += delta
	}
}

// removeSubscriber ends a peer's subscription and returns it, or the zero value.
func (o *Overlay) removeSubscriber(id identity.NodeID) Subscriber {
	d := &o.downstream
	subscriber := d.subscriberByID[id]
	if subscriber == nil {
		return Subscriber{}
	}
	delete(d.subscriberByID, id)
	index := slices.Index(d.subscribers, subscriber)
	d.subscribers = slices.Delete(d.subscribers, index, index+1)
	for _, tree := range subscriber.trees {
		d.removeChild(tree, subscriber.Peer)
	}
	return *subscriber
}
