package core

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

const (
	defaultRoundTrip   = 100 * time.Millisecond
	initialDialBackoff = 2 * time.Second
	maxDialBackoff     = time.Minute
	// maxRefusalShift is enough doublings to reach maxDialBackoff.
	maxRefusalShift = 7
	banDuration     = time.Hour
	// punchRetryDelay is the time for which NeedsRelay stays true.
	punchRetryDelay = 10 * time.Minute
	// maxBanCount bounds the ban list, which non-members can add to.
	maxBanCount = 8192
)

// MaxRoundTrip bounds Peer.RoundTrip. Timeouts grow with it, and a peer can
// inflate it by delaying its replies.
const MaxRoundTrip = 2 * time.Second

// Peer is a connected peer.
type Peer struct {
	ID identity.NodeID
	// Record is nil until the peer is in the directory, and never becomes nil again, so a component may retain
	// a member across events. After a removal it is the last record, and package keepalive closes the connection.
	Record *membership.Record
	// RoundTrip is that of the path without queues. It is a default until IsRoundTripKnown.
	RoundTrip        time.Duration
	IsRoundTripKnown bool
	ConnectedAt      time.Duration
	// PingedAt is when the peer's last Ping arrived.
	PingedAt time.Duration
	// HeardAt is when the last message arrived, and UsedAt the last one that was
	// no Ping, Pong or Padding. UsedAt also advances while a read is unfinished.
	HeardAt, UsedAt time.Duration
	// IsSuspect is set by a component whose request timed out. Any message
	// clears it. It stays set once the peer has disconnected.
	IsSuspect bool
	// IsRelayed is PeerConnected.IsRelayed. Such a connection has a fraction of a
	// third node's uplink, so it suits a live round only as the last resort.
	IsRelayed bool
	// BusyUntil is set if either end is a bootstrap node with many joiners. Optional requests avoid it.
	BusyUntil time.Duration
	// KeptAliveAt is when a component last called KeepAlive.
	KeptAliveAt time.Duration

	expectation          expectation
	replyDelay           peakDelay
	pings                []pendingPing
	roundTripIncreasedAt time.Duration
	// IsPinned is set by PeerPinned. A pinned connection is never closed for being idle.
	IsPinned  bool
	isClosing bool
	// refusalCount continues dialState.refusalCount until the peer sends a message.
	refusalCount int
}

// PeerTable tracks connections, dial backoff and bans, and answers pings. It is updated before
// components see an event. Idle connections are closed elsewhere, so a
// component that dials need not disconnect.
type PeerTable struct {
	// saturatedUntil is when the last sample of a saturated uplink expires.
	saturatedUntil time.Duration

	context         *Context
	byID            map[identity.NodeID]*Peer
	ordered         []*Peer
	dials           map[identity.NodeID]*dialState
	bannedUntil     map[identity.NodeID]time.Duration
	needsRelayUntil map[identity.NodeID]time.Duration
	replies         replyStatistics
	// handshakesEndAt is when the handshakes so far have had their share of the link.
	handshakesEndAt  time.Duration
	firstHandshakeAt time.Duration
	// nextClientChargeAt is the earliest time at which the handshake of a non-member is charged.
	nextClientChargeAt time.Duration
	// extraDialsEndAt is when the dials of TrySpendExtraDial are repaid.
	extraDialsEndAt time.Duration
	// dialCount is the number of dials since the start.
	dialCount int
	// dialSamples is in the order of the dials' ends. The last one was at dialEndedAt.
	dialSamples []dialSample
	dialEndedAt time.Duration
}

func newPeerTable(context *Context) *PeerTable {
	return &PeerTable{
		context: context, byID: map[identity.NodeID]*Peer{}, needsRelayUntil: map[identity.NodeID]time.Duration{},
		dials: map[identity.NodeID]*dialState{}, bannedUntil: map[identity.NodeID]time.Duration{},
	}
}

// Get returns a connected peer, or nil.
func (t *PeerTable) Get(id identity.NodeID) *Peer { return t.byID[id] }

// IsOpen reports whether peer is a current connection that is not being closed.
func (t *PeerTable) IsOpen(peer *Peer) bool { return t.byID[peer.ID] == peer && !peer.isClosing }

// List returns the connected peers, oldest first. The caller must not modify
// the slice or keep it beyond the current event.
func (t *PeerTable) List() []*Peer { return t.ordered }

// HasResponsiveMember reports whether a member is connected and not suspect. Without one, this node's own link may be down.
func (t *PeerTable) HasResponsiveMember() bool {
	return slices.ContainsFunc(t.ordered, func(peer *Peer) bool { return peer.Record != nil && !peer.IsSuspect })
}

// IterateKnown yields, once each and in no particular order, every peer that is
// connected, banned, being dialed or in dial backoff.
func (t *PeerTable) IterateKnown() iter.Seq[identity.NodeID] {
	return func(yield func(identity.NodeID) bool) {
		for id := range t.byID {
			if !yield(id) {
				return
			}
		}
		for id := range t.dials {
			if t.byID[id] == nil && !yield(id) {
				return
			}
		}
		for id := range t.bannedUntil {
			if t.byID[id] == nil && t.dials[id] == nil && !yield(id) {
				return
			}
		}
	}
}

// KeepAlive keeps peer's connection open and monitored for a little over one interval.
func (t *PeerTable) KeepAlive(peer *Peer) { peer.KeptAliveAt = t.context.Now }

// IsBanned reports whether id is banned.
func (t *PeerTable) IsBanned(id identity.NodeID) bool { return t.bannedUntil[id] > t.context.Now }

// Disconnect closes a connection. Later messages from the peer are dropped.
func (t *PeerTable) Disconnect(id identity.NodeID, reason string) {
	t.closeConnection(Disconnect{Peer: id, Reason: reason})
}

// Ban disconnects a peer for an hour. Call it only with proof of misbehavior,
// such as an invalid signature or chunk, never for slowness or a refusal.
func (t *PeerTable) Ban(id identity.NodeID, reason string) {
	if t.IsBanned(id) {
		return
	}
	if len(t.bannedUntil) < maxBanCount || t.context.Directory.GetRecord(id) != nil {
		t.bannedUntil[id] = t.context.Now + banDuration
		t.context.After(banDuration, func() { delete(t.bannedUntil, id) })
	}
	t.closeConnection(Disconnect{Peer: id, Reason: reason, IsBan: true})
}

func (t *PeerTable) closeConnection(action Disconnect) {
	if peer := t.byID[action.Peer]; peer != nil {
		peer.isClosing, peer.IsSuspect = true, true
	}
	t.context.Emit(action)
}

// handleEvent updates the table and reports whether components should see event.
func (t *PeerTable) handleEvent(event Event) bool {
	now := t.context.Now
	switch event := event.(type) {
	case MessageReceived:
		peer := t.byID[event.Peer]
		if peer == nil || peer.isClosing {
			return false
		}
		peer.HeardAt, peer.IsSuspect, peer.refusalCount = now, false, 0
		t.recordReply(peer)
		switch message := event.Message.(type) {
		case *wire.Ping:
			t.handlePing(peer, message)
		case *wire.Pong:
			t.handlePong(peer, message)
		case *wire.Padding:
		default:
			peer.UsedAt = now
		}
	case PeerConnected:
		return t.addPeer(event)
	case PeerDisconnected:
		peer := t.byID[event.Peer]
		if peer == nil {
			return false
		}
		peer.IsSuspect = true
		t.endExpectation(peer)
		delete(t.byID, event.Peer)
		t.ordered = slices.DeleteFunc(t.ordered, func(other *Peer) bool { return other == peer })
		if peer.Record != nil {
			// The backoff stops a dial loop against a peer that closes at once, as after a ban.
			backoff := min(initialDialBackoff/4<<min(max(1, peer.refusalCount), maxRefusalShift), maxDialBackoff)
			t.dials[event.Peer] = &dialState{retryAt: now + backoff + t.GetDialJitter(event.Peer), refusalCount: peer.refusalCount}
		}
	case LinkSampled:
		if event.IsSaturated {
			t.recordSaturation()
		}
	case PeerPinned:
		if peer := t.byID[event.Peer]; peer != nil {
			peer.IsPinned = true
		}
	case DialFailed:
		t.chargeFailedDial()
		if dial := t.dials[event.Peer]; dial != nil {
			dial.backoff = min(max(2*dial.backoff, initialDialBackoff), maxDialBackoff)
			dial.isPending, dial.retryAt = false, now+dial.backoff+t.GetDialJitter(event.Peer)
		}
	case RelayRequired:
		dial := t.dials[event.Peer]
		t.needsRelayUntil[event.Peer] = now + punchRetryDelay
		delete(t.dials, event.Peer)
		if dial != nil && dial.relayedDial != nil {
			t.startDial(dial.relayedDial, false)
		}
	case DirectoryChanged:
		maps.DeleteFunc(t.needsRelayUntil, func(_ identity.NodeID, until time.Duration) bool { return until <= now })
		for _, peer := range t.ordered {
			peer.Record = cmp.Or(event.Directory.GetRecord(peer.ID), peer.Record)
		}
		maps.DeleteFunc(t.dials, func(id identity.NodeID, dial *dialState) bool {
			return !dial.isPending && dial.retryAt <= now && event.Directory.GetRecord(id) == nil
		})
	}
	return true
}

// shortenDialBackoffs halves the remaining backoff of every failed dial. Peers that return
// together, as after a partition, thus end the backoff of the others.
func (t *PeerTable) shortenDialBackoffs() {
	for id, dial := range t.dials {
		if earliest := t.context.Now + t.GetDialJitter(id); dial.backoff > 0 && dial.retryAt > earliest {
			dial.retryAt -= (dial.retryAt - earliest) / 2
		}
	}
}

func (t *PeerTable) addPeer(event PeerConnected) bool {
	refusalCount := 1
	if dial := t.dials[event.Peer]; dial != nil {
		refusalCount += dial.refusalCount
	}
	if t.HasFailedDial(event.Peer) {
		t.shortenDialBackoffs()
	}
	if !t.IsDialing(event.Peer) {
		t.chargeInboundHandshake(event.Peer)
	} else if !event.IsRelayed && !t.HasFailedDial(event.Peer) { // Otherwise the dial may have waited for the end of an outage.
		t.recordDialSample(event.Peer)
	}
	delete(t.dials, event.Peer)
	if t.IsBanned(event.Peer) {
		t.Disconnect(event.Peer, "peer is banned")
		return false
	}
	now := t.context.Now
	if len(t.ordered) == 0 {
		// Dials that failed while this node had no connection say nothing about their targets.
		for _, dial := range t.dials {
			if dial.backoff > 0 {
				dial.backoff, dial.retryAt = 0, now
			}
		}
	}
	peer := &Peer{
		ID: event.Peer, Record: t.context.Directory.GetRecord(event.Peer), IsRelayed: event.IsRelayed,
		RoundTrip: min(event.RoundTrip, MaxRoundTrip), ConnectedAt: now, HeardAt: now, UsedAt: now, refusalCount: refusalCount,
	}
	if peer.IsRoundTripKnown = peer.RoundTrip > 0; !peer.IsRoundTripKnown {
		peer.RoundTrip = defaultRoundTrip
	}
	t.byID[peer.ID] = peer
	t.ordered = append(t.ordered, peer)
	return true
}
