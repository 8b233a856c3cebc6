package serving

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// Idle clients may not use the last 1/reserveDivisor of the clients' connections.
	reserveDivisor = 8
	evictionPeriod = 200 * time.Millisecond
	// minIdleTime is shorter than the time between the polls of a follower.
	minIdleTime = 2 * evictionPeriod
	// minConnectionAge lets a client on a slow link send its first requests.
	minConnectionAge = 5 * time.Second
)

// clientSet is the peers whose connections count toward the limit for clients.
type clientSet struct {
	ids   map[identity.NodeID]bool
	limit int
	// timer is pending while the reserve is in use.
	timer *core.Timer
}

func (s *Server) addClient(event core.PeerConnected) {
	if event.ClientLimit > 0 {
		s.clients.ids[event.Peer], s.clients.limit = true, event.ClientLimit
		s.scheduleEviction()
	}
}

func (c *clientSet) countSurplus() int { return len(c.ids) - (c.limit - c.limit/reserveDivisor) }

func (s *Server) scheduleEviction() {
	if s.clients.countSurplus() > 0 && !s.clients.timer.IsPending() {
		s.clients.timer = s.context.After(evictionPeriod, s.evictIdleClients)
	}
}

// evictIdleClients closes the least recently used connections that await no reply, until the
// reserve is free. A client that polls would otherwise keep its connections, and lock out new ones.
func (s *Server) evictIdleClients() {
	peers, now := s.context.Peers, s.context.Now
	var idle []*core.Peer
	for _, peer := range peers.List() {
		switch reader := s.readers[peer.ID]; {
		case !s.clients.ids[peer.ID]:
		case peer.Record != nil || !peers.IsOpen(peer):
			delete(s.clients.ids, peer.ID)
		case reader != nil && (reader.countRequests() > 0 || reader.unsentBytes > 0) || s.scheduler.HasUnsentItems(peer.ID):
			peer.UsedAt = now
		case now-peer.UsedAt >= minIdleTime && now-peer.ConnectedAt >= minConnectionAge:
			idle = append(idle, peer)
		}
	}
	slices.SortStableFunc(idle, func(a, b *core.Peer) int { return cmp.Compare(a.UsedAt, b.UsedAt) })
	for _, peer := range idle[:min(len(idle), max(0, s.clients.countSurplus()))] {
		peers.Disconnect(peer.ID, "connection is idle, and new clients need its capacity")
		delete(s.clients.ids, peer.ID)
	}
	s.scheduleEviction()
}
