package dissemination

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxMemberFanout bounds a member's children in one tree.
	maxMemberFanout = 12
	// maxPublisherFanout bounds the members that the publisher serves in one tree.
	maxPublisherFanout = 2
)

// Child is a peer to which this node pushes one tree's chunks.
type Child struct {
	Peer *core.Peer
	// IsRelay is set if the child forwards the chunks.
	IsRelay bool
	// DownlinkBitsPerSecond is the rate that the child declared. It is positive.
	DownlinkBitsPerSecond int64
}

// Subscriber is a peer that subscribes to anything at this node.
type Subscriber struct {
	Peer                  *core.Peer
	WantsHeaders          bool
	AnnouncedColumns      round.ColumnSet
	trees                 []Tree
	downlinkBitsPerSecond int64
}

type downstream struct {
	subscribers []*Subscriber
	children    map[Tree][]Child
	warmUps     map[identity.NodeID]*warmUp
	leafCount   int
	relayCount  int
}

// ListSubscribers returns the subscribers. The caller must not modify them.
func (o *Overlay) ListSubscribers() []*Subscriber { return o.downstream.subscribers }

// ListChildren returns the peers to which this node pushes a chunk. The caller
// must not modify the slice.
func (o *Overlay) ListChildren(column, stripe int) []Child {
	return o.downstream.children[o.getTree(column, stripe)]
}

func (o *Overlay) handleSubscribe(peer *core.Peer, message *wire.Subscribe) {
	previous := o.removeSubscriber(peer.ID)
	downlink := max(1, int64(message.DownlinkBitsPerSecond))
	subscriber := &Subscriber{
		Peer: peer, WantsHeaders: message.WantsHeaders, AnnouncedColumns: round.DecodeColumnSet(message.AnnouncedColumns),
		downlinkBitsPerSecond: downlink,
	}
	reply := &wire.SubscribeReply{}
	var isSeen [wire.TreeCount]bool
	for index, value := range slices.Concat(message.RelayTrees, message.LeafTrees) {
		tree, child := Tree(value), Child{Peer: peer, IsRelay: index < len(message.RelayTrees), DownlinkBitsPerSecond: downlink}
		switch {
		case isSeen[tree]:
		case slices.Contains(previous.trees, tree) && o.columns.Has(tree.getColumn()), o.isAdmissible(tree, child):
			subscriber.trees = append(subscriber.trees, tree)
			o.downstream.children[tree] = append(o.downstream.children[tree], child)
			o.downstream.countChild(child, 1)
		default:
			reply.RejectedTrees = append(reply.RejectedTrees, value)
		}
		isSeen[tree] = true
	}
	o.context.Send(peer.ID, reply)
	// A member that is not in the directory yet keeps its header subscription;
	// confirmation serves it once it is.
	if subscriber.WantsHeaders || len(subscriber.trees) > 0 || !subscriber.AnnouncedColumns.IsEmpty() {
		o.downstream.subscribers = append(o.downstream.subscribers, subscriber)
	}
}

func (o *Overlay) isAdmissible(tree Tree, child Child) bool {
	record, column := child.Peer.Record, tree.getColumn()
	if record == nil || !record.Columns.Has(column) || !o.columns.Has(column) {
		return false
	}
	fanout := len(o.downstream.children[tree])
	budget := max(1, int(o.capacity.treeBudget*float64(o.laneCount)))
	switch {
	case o.isFullCustody() && record.IsFullCustody():
		return true
	case o.context.Config.IsPublisher:
		// A dead root must not keep its successor out until its connection closes.
		responsive := slices.DeleteFunc(slices.Clone(o.downstream.children[tree]), func(other Child) bool { return other.Peer.IsSuspect })
		return len(responsive) < maxPublisherFanout && fanout < 2*maxPublisherFanout
	case o.isFullCustody():
		return o.downstream.leafCount+o.downstream.relayCount < budget
	case child.IsRelay:
		return fanout < maxMemberFanout+relayFanout && o.downstream.relayCount < max(budget, relayFanout)
	default:
		return fanout < maxMemberFanout && o.downstream.leafCount < budget
	}
}

func (d *downstream) countChild(child Child, delta int) {
	if child.IsRelay {
		d.relayCount += delta
	} else {
		d.leafCount += delta
	}
}

// removeSubscriber ends a peer's subscription and returns it, or the zero value.
func (o *Overlay) removeSubscriber(id identity.NodeID) Subscriber {
	d := &o.downstream
	index := slices.IndexFunc(d.subscribers, func(subscriber *Subscriber) bool { return subscriber.Peer.ID == id })
	if index < 0 {
		return Subscriber{}
	}
	subscriber := d.subscribers[index]
	d.subscribers = slices.Delete(d.subscribers, index, index+1)
	for _, tree := range subscriber.trees {
		children := d.children[tree]
		childIndex := slices.IndexFunc(children, func(child Child) bool { return child.Peer == subscriber.Peer })
		d.countChild(children[childIndex], -1)
		d.children[tree] = slices.Delete(children, childIndex, childIndex+1)
	}
	return *subscriber
}
