package overlay

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// If even the nearest probedPeerCount peers need over minQueuedRoundTrip for a ping,
	// the delay is in this node's router. journal/decisions/busy-links.md has the measurements.
	minQueuedRoundTrip = 250 * time.Millisecond
	probedPeerCount    = 4
	// A probe starts 1/probeLeadDivisor of the interval before the next release.
	probeLeadDivisor = 8
)

// queueProbe detects a deep queue that the household's traffic keeps full. It pings the nearest
// peer before each round, and a few more if that reply is late.
type queueProbe struct {
	context *core.Context
	// roundTrip is the last result if that exceeded minQueuedRoundTrip, and otherwise 0.
	roundTrip time.Duration
	// pings holds those of the current probe, until one is answered in time.
	pings          map[*core.Peer]sentPing
	lateRoundTrips []time.Duration
	startedAt      time.Duration
	retryTimer     *core.Timer
}

type sentPing struct {
	nonce  uint64
	sentAt time.Duration
}

// scheduleProbe probes once per interval, before the release that the newest round predicts.
func (p *queueProbe) scheduleProbe() {
	interval, seenAt := p.context.Config.Interval, p.context.NewestRoundSeenAt
	p.context.After(interval-(p.context.Now-seenAt+interval/probeLeadDivisor)%interval, func() {
		if p.context.Now-p.startedAt > interval/2 {
			p.startProbe()
		}
		p.scheduleProbe()
	})
}

func (p *queueProbe) startProbe() {
	p.startedAt = p.context.Now
	p.retryTimer.Stop()
	p.pings, p.lateRoundTrips = map[*core.Peer]sentPing{}, nil
	peers := slices.DeleteFunc(slices.Clone(p.context.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || peer.IsSuspect || peer.IsRelayed
	})
	if len(peers) < probedPeerCount || p.context.Load.WasOverloadedWithin(p.context.Config.Interval) {
		p.roundTrip = 0
		return
	}
	slices.SortStableFunc(peers, func(a, b *core.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	p.sendPings(peers[:1])
	p.retryTimer = p.context.After(minQueuedRoundTrip, func() { p.sendPings(peers[1:probedPeerCount]) })
}

func (p *queueProbe) sendPings(peers []*core.Peer) {
	for _, peer := range peers {
		p.pings[peer] = sentPing{p.context.AllocateID(), p.context.Now}
		p.context.Send(peer.ID, &wire.Ping{Nonce: p.pings[peer].nonce})
	}
}

// handlePong needs two late replies, because the queue can be that of one peer.
func (p *queueProbe) handlePong(peer *core.Peer, pong *wire.Pong) {
	ping, isPending := p.pings[peer]
	if !isPending || ping.nonce != pong.Nonce {
		return
	}
	delete(p.pings, peer)
	roundTrip := p.context.Now - ping.sentAt
	if roundTrip <= minQueuedRoundTrip || p.context.Load.WasOverloadedWithin(roundTrip) {
		p.roundTrip, p.pings = 0, nil
		p.retryTimer.Stop()
	} else if p.lateRoundTrips = append(p.lateRoundTrips, roundTrip); len(p.lateRoundTrips) > 1 {
		p.roundTrip = min(slices.Min(p.lateRoundTrips), core.MaxRoundTrip)
	}
}

// GetQueuedRoundTrip returns the round trip to any peer while this node's router has a deep, full queue, or else 0.
func (o *Overlay) GetQueuedRoundTrip() time.Duration { return o.probe.roundTrip }

// isRefusingLeaves reports whether this member is behind a queue, and hubs can take its leaves.
func (o *Overlay) isRefusingLeaves() bool {
	return o.probe.roundTrip > 0 && !o.isFullCustody() && o.CanRelyOnHubs()
}
