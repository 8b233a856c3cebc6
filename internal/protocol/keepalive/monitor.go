// Package keepalive probes the connections that a node depends on, and closes
// those that are dead or that neither side uses.
package keepalive

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	checkPeriod = 900 * time.Millisecond
	// probeAge is the silence after which a kept-alive peer is pinged. It is shorter
	// than a round, so a peer that dies at a release is replaced before the next.
	probeAge     = 10 * time.Second
	replyTimeout = 1500 * time.Millisecond
	// deadTimeout is how long a ping may stay unanswered on a silent connection.
	deadTimeout = 6 * time.Second
	// On a slow link it is handshakeTimeRatio times the time of a handshake.
	handshakeTimeRatio = 48
	// queueingDelayRatio times the queueing delay of replies is added to it.
	queueingDelayRatio = 8
	clientIdleTimeout  = time.Minute
	// A publisher with more than maxPublisherPeers members closes the connections
	// that it does not keep alive after surplusIdleTimeout. It keeps its voters, hubs and subscribers alive.
	maxPublisherPeers  = 384
	surplusIdleTimeout = 2 * time.Second
	// keepAliveTimeout is how long, beyond one interval, a call of KeepAlive lasts.
	keepAliveTimeout = 5 * time.Second
)

type probeState struct {
	nonce      uint64
	sentAt     time.Duration
	pingSeenAt time.Duration
	// runningSince is Load.GetRunningTime at sentAt.
	runningSince time.Duration
}

// Monitor is the core.Component that answers and sends pings.
type Monitor struct {
	context *core.Context
	probes  map[identity.NodeID]*probeState
}

// NewMonitor returns a monitor without peers.
func NewMonitor(context *core.Context) *Monitor {
	return &Monitor{context: context, probes: map[identity.NodeID]*probeState{}}
}

// HandleEvent implements core.Component.
func (m *Monitor) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		m.context.Every(checkPeriod, m.checkPeers)
	case core.PeerConnected:
		m.probes[event.Peer] = &probeState{}
	case core.PeerDisconnected:
		delete(m.probes, event.Peer)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Ping:
			m.probes[event.Peer].pingSeenAt = m.context.Now
			m.context.Send(event.Peer, &wire.Pong{Nonce: message.Nonce})
		case *wire.Pong:
			m.handlePong(m.context.Peers.Get(event.Peer), message)
		}
	}
}

func (m *Monitor) handlePong(peer *core.Peer, pong *wire.Pong) {
	probe := m.probes[peer.ID]
	if probe.nonce == 0 || probe.nonce != pong.Nonce {
		return
	}
	probe.nonce = 0
	peer.AddRoundTripSample(m.context.Now - probe.sentAt)
}

func (m *Monitor) checkPeers() {
	if !m.context.IsBetweenRounds() {
		return
	}
	for _, peer := range m.context.Peers.List() {
		m.checkPeer(peer, m.probes[peer.ID])
	}
	if m.context.Config.IsPublisher {
		m.closeSurplus()
	}
}

func (m *Monitor) closeSurplus() {
	peers := m.context.Peers
	members := slices.DeleteFunc(slices.Clone(peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || !peers.IsOpen(peer)
	})
	surplusCount := len(members) - maxPublisherPeers
	for _, peer := range members {
		if surplusCount > 0 && !m.isKeptAlive(peer) && m.context.Now-peer.UsedAt > surplusIdleTimeout {
			peers.Disconnect(peer.ID, "publisher has too many peers")
			surplusCount--
		}
	}
}

func (m *Monitor) isKeptAlive(peer *core.Peer) bool {
	age := m.context.Now - peer.KeptAliveAt
	return peer.IsPinned || peer.KeptAliveAt > 0 && age < keepAliveTimeout+m.context.Config.Interval
}

// getIdleTimeout is, for a member, twice the longest time between the pings of one that keeps it alive.
func (m *Monitor) getIdleTimeout(peer *core.Peer) time.Duration {
	if peer.Record == nil {
		return clientIdleTimeout
	}
	return 2*probeAge + m.context.Config.Interval
}

// getDeadTimeout grows with the cost of reconnecting, whose handshakes would keep a slow uplink congested.
func (m *Monitor) getDeadTimeout(peer *core.Peer) time.Duration {
	uplink := m.context.Link.GetUplink()
	if peer.Record != nil {
		uplink = min(uplink, m.context.Directory.GetUplink(peer.Record))
	}
	reconnectTime := min(handshakeTimeRatio*core.GetHandshakeTime(uplink), 3*deadTimeout)
	return max(deadTimeout, reconnectTime) + queueingDelayRatio*m.context.Peers.GetQueueingDelay()
}

func (m *Monitor) checkPeer(peer *core.Peer, probe *probeState) {
	now := m.context.Now
	isKeptAlive := m.isKeptAlive(peer)
	switch {
	case probe.nonce != 0 && peer.HeardAt <= probe.sentAt:
		silence := m.context.Load.GetRunningTime() - probe.runningSince
		if silence > m.getDeadTimeout(peer) {
			m.context.Peers.Disconnect(peer.ID, "ping timed out")
		}
	case !isKeptAlive && now-max(peer.UsedAt, probe.pingSeenAt) > m.getIdleTimeout(peer):
		if !m.context.Load.IsOverloaded() { // Otherwise the peer's pings may be unread.
			m.context.Peers.Disconnect(peer.ID, "connection is idle")
		}
	case peer.Record != nil && peer.IsSuspect, isKeptAlive && m.isProbeDue(peer):
		// The ping that keeps the peer from closing the connection as idle is not optional.
		isOptional := now-max(peer.UsedAt, probe.sentAt) < m.getIdleTimeout(peer)*3/4
		if isOptional && !m.context.Load.TrySpendSpare(core.CostPing) {
			return
		}
		probe.nonce, probe.sentAt, probe.runningSince = m.context.AllocateID(), now, m.context.Load.GetRunningTime()
		m.context.Send(peer.ID, &wire.Ping{Nonce: probe.nonce})
		m.context.Peers.ExpectReply(peer, replyTimeout)
	}
}

// isProbeDue reports whether peer has been silent since shortly before the
// newest release or, while no data arrives, for a longer time.
func (m *Monitor) isProbeDue(peer *core.Peer) bool {
	silence := m.context.Now - peer.HeardAt
	// Few peers send anything in a round without rows.
	isRoundEmpty := m.context.NewestHeader != nil && m.context.NewestHeader.RowCount() == 0
	return silence > probeAge+m.context.Config.Interval/2 ||
		silence > probeAge && peer.HeardAt < m.context.NewestRoundSeenAt && !isRoundEmpty
}
