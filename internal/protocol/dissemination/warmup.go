package dissemination

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// initialWindowBytes is quic-go's initial congestion window.
	initialWindowBytes = 32 * 1280
	// maxWarmUpBytes stays below the transport's limit of unsent bytes per peer.
	maxWarmUpBytes = 3 << 20
	// maxWarmUpTime of the subscriber's downlink bounds the window. A wider one
	// only overflows its router's queue.
	maxWarmUpTime = 250 * time.Millisecond
	// reopenRatio is the growth of a window at which its connection is reopened.
	reopenRatio  = 2
	paddingBytes = 16 << 10
	// Padding between full-custody nodes takes pacedLinkShare of their links, and
	// makes up for a timer that is late by up to pacingSlack.
	pacedLinkShare = 0.75
	pacingSlack    = 2 * time.Millisecond
)

// warmUp is the padding of one connection. It outlasts subscriptions.
type warmUp struct {
	paddedBytes, targetBytes int
	// bitsPerSecond paces the padding, of which the next message is due at nextAt.
	bitsPerSecond int64
	nextAt        time.Duration
	isPacing      bool
}

func (w *warmUp) isComplete() bool { return initialWindowBytes+w.paddedBytes >= w.targetBytes }

// warmUpConnections sends padding until each subscriber's congestion window can
// hold what a round sends it in one round trip, so that slow start precedes the
// round. Slow start widens the window by about half the bytes sent, and idle time
// does not narrow it, so each connection needs this once.
//
// A queue of 4 ms ends slow start for good. So the padding of full-custody nodes,
// whose windows are the widest, is paced and precedes that of members.
func (o *Overlay) warmUpConnections() {
	treeCount := 0
	for _, subscriber := range o.downstream.subscribers {
		if record := subscriber.Peer.Record; record != nil && record.IsFullCustody() {
			treeCount += len(subscriber.trees)
		}
	}
	treeCount = max(treeCount, round.ColumnCount*o.laneCount)
	isPacing := false
	for _, subscriber := range o.downstream.subscribers {
		if record := subscriber.Peer.Record; record != nil && record.IsFullCustody() {
			isPacing = o.warmUpFullCustody(subscriber, treeCount) || isPacing
		}
	}
	if isPacing {
		return
	}
	for _, subscriber := range o.downstream.subscribers {
		if record := subscriber.Peer.Record; record != nil && !record.IsFullCustody() {
			for state := o.updateWarmUp(subscriber); !state.isComplete(); {
				o.sendPadding(subscriber.Peer.ID, state, nil)
			}
		}
	}
}

// updateWarmUp returns a subscriber's warm-up with the target that its trees need.
func (o *Overlay) updateWarmUp(subscriber *Subscriber) *warmUp {
	state := o.downstream.warmUps[subscriber.Peer.ID]
	if state == nil {
		state = &warmUp{}
		o.downstream.warmUps[subscriber.Peer.ID] = state
	}
	state.targetBytes = 0
	if roundBytes := len(subscriber.trees) * o.capacity.columnBytes / o.laneCount; roundBytes > initialWindowBytes {
		pathBytes := int(float64(o.context.Config.UplinkBitsPerSecond) / 8 * subscriber.Peer.RoundTrip.Seconds())
		queueBytes := int(float64(subscriber.downlinkBitsPerSecond) / 8 * maxWarmUpTime.Seconds())
		state.targetBytes = min(2*roundBytes, 2*pathBytes, queueBytes, maxWarmUpBytes)
	}
	return state
}

// warmUpFullCustody paces a subscriber's padding at its share of treeCount trees,
// and reports whether that padding is making progress.
func (o *Overlay) warmUpFullCustody(subscriber *Subscriber, treeCount int) bool {
	state, peer := o.updateWarmUp(subscriber), subscriber.Peer
	linkRate := min(o.context.Config.UplinkBitsPerSecond, subscriber.downlinkBitsPerSecond)
	state.bitsPerSecond = max(1, int64(pacedLinkShare*float64(linkRate)*float64(len(subscriber.trees))/float64(treeCount)))
	switch {
	case state.isComplete():
		return false
	case state.isPacing:
	case peer.ConnectedAt < o.context.NewestRoundSeenAt && state.paddedBytes > 0 &&
		state.targetBytes > reopenRatio*(initialWindowBytes+state.paddedBytes):
		// A connection that has carried rounds has left slow start, after which its
		// window grows by one packet per round trip. A new one gets there sooner.
		o.context.Peers.Disconnect(peer.ID, "reopening for a wider congestion window")
		return false
	default:
		o.sendPacedPadding(peer.ID, state)
	}
	return (state.nextAt - o.context.Now).Abs() < maintenancePeriod
}

// sendPacedPadding sends one padding message, and the next once it has left and
// its time has passed. It stops for a round, and maintenance resumes it.
func (o *Overlay) sendPacedPadding(id identity.NodeID, state *warmUp) {
	state.isPacing = o.downstream.warmUps[id] == state && !state.isComplete() && o.context.IsBetweenRounds()
	if !state.isPacing {
		return
	}
	state.nextAt = max(state.nextAt, o.context.Now-pacingSlack) + upload.GetTransferTime(paddingBytes, state.bitsPerSecond)
	o.sendPadding(id, state, func() {
		o.context.After(max(0, state.nextAt-o.context.Now), func() { o.sendPacedPadding(id, state) })
	})
}

func (o *Overlay) sendPadding(id identity.NodeID, state *warmUp, onSent func()) {
	state.paddedBytes += paddingBytes
	o.scheduler.Enqueue(&upload.Item{Peer: id, Class: upload.ClassBulk, Message: &wire.Padding{Zeros: zeros[:]}, OnSent: onSent})
}

var zeros [paddingBytes]byte
