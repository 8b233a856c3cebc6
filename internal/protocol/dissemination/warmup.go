package dissemination

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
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
)

// warmUpConnection sends padding until a subscriber's congestion window can hold
// what a round sends it in one round trip, so that slow start precedes the round.
// Slow start widens the window by about half the bytes sent, and idle time does
// not narrow it, so each connection needs this once.
func (o *Overlay) warmUpConnection(subscriber *Subscriber) {
	roundBytes := len(subscriber.trees) * o.capacity.columnBytes / o.laneCount
	pathBytes := int(float64(o.context.Config.UplinkBitsPerSecond) / 8 * subscriber.Peer.RoundTrip.Seconds())
	if roundBytes <= initialWindowBytes {
		return
	}
	targetBytes := min(2*roundBytes, 2*pathBytes, int(float64(subscriber.downlinkBitsPerSecond)/8*maxWarmUpTime.Seconds()), maxWarmUpBytes)
	padded, id := o.downstream.paddedBytes, subscriber.Peer.ID
	// A connection that has carried rounds has left slow start, after which its
	// window grows by one packet per round trip. A new one gets there sooner.
	if subscriber.Peer.Record.IsFullCustody() && subscriber.Peer.ConnectedAt < o.context.NewestRoundSeenAt &&
		padded[id] > 0 && targetBytes > reopenRatio*(initialWindowBytes+padded[id]) {
		o.context.Peers.Disconnect(id, "reopening for a wider congestion window")
		return
	}
	for ; initialWindowBytes+padded[id] < targetBytes; padded[id] += paddingBytes {
		o.scheduler.Enqueue(&upload.Item{Peer: id, Class: upload.ClassBulk, Message: &wire.Padding{Zeros: zeros[:]}})
	}
}

var zeros [paddingBytes]byte
