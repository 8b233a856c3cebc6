// Package keepalive probes the connections that a node depends on, and closes
// those that are dead or that neither side uses.
package keepalive

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	checkPeriod = 700 * time.Millisecond
	// probeAge is the least silence after which a kept-alive peer is pinged. It is shorter
	// than a round, so peers that die at a release are replaced before the next.
	probeAge = 10 * time.Second
	// replyMargin allows for full queues on both links.
	replyMargin = 1400 * time.Millisecond
	// deadTimeout is how long a ping may stay unanswered on a silent connection.
	deadTimeout = 6 * time.Second
	// On a slow link it is handshakeTimeRatio times the time of a handshake.
	handshakeTimeRatio = 48
	// queueingDelayRatio times the queueing delay of replies is added to it.
	queueingDelayRatio = 8
	severeLag          = time.Second
	clientIdleTimeout  = time.Minute
	// A kept-alive peer is pinged at least idleMargin before its idle timeout.
	idleMargin = 5 * time.Second
	// A publisher with more than maxPublisherPeers members closes the connections
	// that it does not keep alive after surplusIdleTimeout. It keeps its voters, hubs and subscribers alive.
	maxPublisherPeers  = 384
	surplusIdleTimeout = 2 * time.Second
	// keepAliveTimeout is how long, beyond one interval, a call of KeepAlive lasts.
	keepAliveTimeout = 5 * time.Second
)

// probeState is the last liveness check of a peer.
type probeState struct {
	// sentAt is 0 before the first check. runningSince is Load.GetRunningTime at sentAt.
	sentAt, runningSince time.Duration
}

// Monitor is the core.Component that checks that peers are alive.
type Monitor struct {
	context *core.Context
	probes  map[identity.NodeID]*probeState
	// failedAt is when a member was last found suspect between rounds, or 0.
	failedAt time.Duration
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
		// A handshake gives no round trip if that exceeds its first retransmission timeout.
		if peer := m.context.Peers.Get(event.Peer); peer.Record != nil && !peer.IsRoundTripKnown {
			m.context.Peers.Ping(peer, nil)
		}
	case core.PeerDisconnected:
		delete(m.probes, event.Peer)
	case core.DirectoryChanged:
		m.closeRemovedMembers()
	}
}

// closeRemovedMembers ends the privileges that core.Peer.Record grants. Such a node may reconnect as a client.
func (m *Monitor) closeRemovedMembers() {
	peers := m.context.Peers
	for _, peer := range peers.List() {
		if peer.Record != nil && m.context.Directory.GetRecord(peer.ID) == nil && peers.IsOpen(peer) {
			peers.Disconnect(peer.ID, "member was removed from the registry")
		}
	}
}

func (m *Monitor) checkPeers() {
	if !m.context.IsBetweenRounds() {
		return
	}
	if slices.ContainsFunc(m.context.Peers.List(), m.isSuspectMember) {
		m.failedAt = m.context.Now
	}
	for _, peer := range m.context.Peers.List() {
		m.checkPeer(peer, m.probes[peer.ID])
	}
	if m.context.Config.IsPublisher {
		m.closeSurplus()
	}
}

func (m *Monitor) isSuspectMember(peer *core.Peer) bool {
	return peer.Record != nil && peer.IsSuspect && m.context.Peers.IsOpen(peer)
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

// getIdleTimeout exceeds, for a member, the time between the pings of one that keeps it alive.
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
	case peer.HeardAt < probe.sentAt:
		silence := m.context.Load.GetRunningTime() - probe.runningSince
		// A node without CPU time for handshakes leaves the connection to the transport's longer timeout.
		if silence > m.getDeadTimeout(peer) && !m.context.Load.WasRecentlyStarved() {
			m.context.Peers.Disconnect(peer.ID, "ping timed out")
		}
	case !isKeptAlive && now-max(peer.UsedAt, peer.PingedAt) > m.getIdleTimeout(peer):
		if !m.context.Load.IsOverloaded() && !m.context.Load.WasRecentlyStarved() { // Otherwise pings may be unread.
			m.context.Peers.Disconnect(peer.ID, "connection is idle")
		}
	case m.isSuspectMember(peer), isKeptAlive && m.isProbeDue(peer):
		// The ping that keeps the peer from closing the connection as idle is optional only in a severe overload.
		isOptional := now-max(peer.UsedAt, probe.sentAt) < m.getIdleTimeout(peer)-2*idleMargin
		if (isOptional || m.context.Load.GetLag() > severeLag) && !m.context.Load.TrySpendSpare(core.CostPing) {
			return
		}
		probe.sentAt, probe.runningSince = now, m.context.Load.GetRunningTime()
		m.context.Peers.CheckLiveness(peer, replyMargin)
	}
}

// isProbeDue reports whether peer has been silent in the newest round, or in the last two. All nodes
// therefore ping right after a round, where the packets share wake-ups.
func (m *Monitor) isProbeDue(peer *core.Peer) bool {
	interval, roundSeenAt := m.context.Config.Interval, m.context.NewestRoundSeenAt
	silence := m.context.Now - peer.HeardAt
	if m.needsFrequentProbes() {
		return silence > probeAge+interval/2 || silence > probeAge && peer.HeardAt < roundSeenAt
	}
	return silence > m.getIdleTimeout(peer)-idleMargin ||
		silence > probeAge+interval && peer.HeardAt < roundSeenAt-interval
}

// needsFrequentProbes reports whether there are signs of failures: a suspect member, or a missing round.
func (m *Monitor) needsFrequentProbes() bool {
	now, interval := m.context.Now, m.context.Config.Interval
	return m.failedAt > 0 && now-m.failedAt < interval || now-m.context.NewestRoundSeenAt > interval+interval/4
}
