package core

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	// maxPendingPingCount bounds the unanswered pings that are remembered for one peer.
	maxPendingPingCount = 8
	// A sample raises Peer.RoundTrip by 1/increaseDivisor of the difference, at most once in
	// minIncreasePeriod. Frequent pings behind a full queue would otherwise hide that queue.
	increaseDivisor   = 8
	minIncreasePeriod = 5 * time.Second
)

// PeerSuspected is a notice that Peer has missed the timeout of ExpectReply or CheckLiveness, or was passed to MarkSuspect. It may only be slow.
type PeerSuspected struct {
	EventMarker
	Peer *Peer
}

type pendingPing struct {
	nonce  uint64
	sentAt time.Duration
	onPong func(roundTrip time.Duration)
}

// Ping sends a ping to peer. It is the only way in which components send one. The pong updates
// peer.RoundTrip, and then onPong, which may be nil, gets the round trip of this ping. No callback
// reports a missing pong. The nonce is random, so a peer can appear farther than it is, but not nearer.
func (t *PeerTable) Ping(peer *Peer, onPong func(roundTrip time.Duration)) {
	if !t.IsOpen(peer) {
		return
	}
	if len(peer.pings) == maxPendingPingCount {
		peer.pings = slices.Delete(peer.pings, 0, 1)
	}
	ping := pendingPing{nonce: 1 + uint64(t.context.Random.Uint32()), sentAt: t.context.Now, onPong: onPong}
	peer.pings = append(peer.pings, ping)
	t.context.Send(peer.ID, &wire.Ping{Nonce: ping.nonce})
}

// CheckLiveness pings peer, and marks it suspect unless any message from it arrives within its
// round trip and margin. ExpectReply extends that timeout while this node or most peers are late.
func (t *PeerTable) CheckLiveness(peer *Peer, margin time.Duration) {
	t.Ping(peer, nil)
	t.ExpectReply(peer, peer.RoundTrip+margin)
}

// MarkSuspect makes peer suspect until its next message, and pings it so that a live peer sends one.
func (t *PeerTable) MarkSuspect(peer *Peer) {
	if !peer.IsSuspect {
		peer.IsSuspect = true
		t.Ping(peer, nil)
		t.context.Notify(PeerSuspected{Peer: peer})
	}
}

func (t *PeerTable) handlePing(peer *Peer, ping *wire.Ping) {
	peer.PingedAt = t.context.Now
	t.context.Send(peer.ID, &wire.Pong{Nonce: ping.Nonce})
}

func (t *PeerTable) handlePong(peer *Peer, pong *wire.Pong) {
	index := slices.IndexFunc(peer.pings, func(ping pendingPing) bool { return ping.nonce == pong.Nonce })
	if index < 0 {
		return
	}
	ping := peer.pings[index]
	if peer.pings = slices.Delete(peer.pings, index, index+1); len(peer.pings) == 0 {
		peer.pings = nil
	}
	roundTrip := t.context.Now - ping.sentAt
	peer.addRoundTripSample(t.context.Now, roundTrip)
	if ping.onPong != nil {
		ping.onPong(roundTrip)
	}
}

// addRoundTripSample updates RoundTrip. Queueing only adds to a sample, so a known
// round trip falls at once and rises slowly.
func (p *Peer) addRoundTripSample(now, sample time.Duration) {
	sample = min(max(sample, time.Microsecond), MaxRoundTrip)
	switch {
	case !p.IsRoundTripKnown || sample <= p.RoundTrip:
		p.RoundTrip, p.IsRoundTripKnown = sample, true
	case now-p.roundTripIncreasedAt >= minIncreasePeriod:
		p.RoundTrip, p.roundTripIncreasedAt = p.RoundTrip+(sample-p.RoundTrip)/increaseDivisor, now
	}
}
