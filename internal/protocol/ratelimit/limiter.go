// Package ratelimit bounds, for each peer, the messages that cause a reply outside
// the upload scheduler or a signature check on the event loop. Requests for stored
// data have their own limits in the components that serve them.
//
// A peer above its rate is disconnected but not banned: a pause of this node also
// makes messages arrive in a burst.
package ratelimit

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
)

// Costs and allowances are in bytes.
const (
	// packetCost is charged beyond a message's size, for the packet of its reply.
	packetCost = 128
	// signatureCost is charged, whatever the size, for a message with signed headers.
	signatureCost = 1 << 10
	// Every peer has a token bucket of baseBurst that refills at baseRate a second.
	baseBurst = 64 << 10
	baseRate  = 2 << 10
	// A member's bucket adds chunkAllowance per interval for each chunk that this
	// node may hold or fetch, and has capacity for burstIntervalCount intervals.
	chunkAllowance     = 1 << 10
	burstIntervalCount = 4
	// uncustodiedColumnCount allows for samples and temporary custody.
	uncustodiedColumnCount = 2 * sampling.SampleCount
)

// bucket is the cost that a peer has incurred and the rate has not yet repaid.
type bucket struct {
	usedCost  float64
	updatedAt time.Duration
}

// Limiter is the core.Component that disconnects peers above their rate.
type Limiter struct {
	context *core.Context
	buckets map[identity.NodeID]bucket
	// isRenewed holds the members whose bucket a disconnection has reset within burstIntervalCount intervals.
	isRenewed map[identity.NodeID]bool
}

// NewLimiter returns a limiter without peers.
func NewLimiter(context *core.Context) *Limiter {
	return &Limiter{context: context, buckets: map[identity.NodeID]bucket{}, isRenewed: map[identity.NodeID]bool{}}
}

// HandleEvent implements core.Component.
func (l *Limiter) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		if cost := l.getCost(event); cost > 0 {
			l.chargePeer(l.context.Peers.Get(event.Peer), cost)
		}
	case core.PeerDisconnected:
		l.renewBucket(event.Peer)
	}
}

// renewBucket resets the bucket of a disconnected peer. A member's is reset at most once in
// the time that it needs to refill.
func (l *Limiter) renewBucket(id identity.NodeID) {
	if l.isRenewed[id] {
		return
	}
	if l.buckets[id].usedCost > 0 && l.context.Directory.GetRecord(id) != nil {
		l.isRenewed[id] = true
		l.context.After(burstIntervalCount*l.context.Config.Interval, func() {
			delete(l.isRenewed, id)
			if l.context.Peers.Get(id) == nil {
				delete(l.buckets, id)
			}
		})
	}
	delete(l.buckets, id)
}

func (l *Limiter) getCost(event core.MessageReceived) int {
	switch message := event.Message.(type) {
	case *wire.CertificatePush, *wire.CheckpointPush:
		// A publisher may commit at any rate. The signatures to check grow with the size.
		if record := l.context.Directory.GetRecord(event.Peer); record != nil && record.IsPublisher {
			return 0
		}
		if message.(interface{ GetIsAbbreviated() bool }).GetIsAbbreviated() {
			return signatureCost + wire.GetFrameBytes(message) // It has the same signatures in under half the bytes.
		}
		return signatureCost + wire.GetFrameBytes(message)/2
	case *wire.ProvenHeader:
		return signatureCost + wire.GetFrameBytes(message)/2
	case *wire.Probe:
		if message.IsLast && !message.IsRequested {
			return packetCost
		}
		return 0
	case *wire.Ping, *wire.ProbeRequest, *wire.HeaderQuery, *wire.AttestationRequest, *wire.SealRequest, *wire.ReceiptSetRequest:
		return packetCost
	case *wire.ReservationRequest:
		return packetCost + len(message.Update)/16
	case *wire.ChunkControl:
		// A reply repeats these entries, at about 2 bytes each.
		return packetCost + 2*(len(message.Reserve)+len(message.Request)+len(message.Watch)+len(message.Cancel))
	case *wire.Subscribe:
		return packetCost + 2*(len(message.RelayTrees)+len(message.LeafTrees))
	case *wire.NeighborsRequest:
		return packetCost + 36*wire.MaxNeighborCount
	case *wire.StripeRequest:
		// A refusal is one result of about 16 bytes for each column.
		return packetCost + 16*round.DecodeColumnSet(message.Columns).Len()
	case *wire.AgesRequest:
		return packetCost + 4*wire.MaxAgeCount
	case *wire.DirectorySummary, *wire.ColumnsQuery, *wire.MarksRequest, *wire.MarksReport:
		return 2 * packetCost
	case *wire.HeaderPush, *wire.ChainHead, *wire.EquivocationEvidence, *wire.TermPoll, *wire.TermClaim, *wire.VoterState, *wire.OutageReport, *wire.HubComplaint:
		return signatureCost
	default:
		return 0
	}
}

func (l *Limiter) chargePeer(peer *core.Peer, cost int) {
	config, now := l.context.Config, l.context.Now
	burst, rate := float64(baseBurst), float64(baseRate)
	if peer.Record != nil {
		columnCount := l.context.Custody.GetCount(l.context.NewestRound) + uncustodiedColumnCount
		allowance := float64(chunkAllowance * columnCount * config.CountStripes(config.MaxRows))
		burst, rate = burst+burstIntervalCount*allowance, rate+allowance/config.Interval.Seconds()
	}
	previous := l.buckets[peer.ID]
	usedCost := max(0, previous.usedCost-rate*(now-previous.updatedAt).Seconds()) + float64(cost)
	l.buckets[peer.ID] = bucket{usedCost: usedCost, updatedAt: now}
	if usedCost > burst {
		l.context.Peers.Disconnect(peer.ID, "control messages exceed the rate limit")
	}
}
