package serving

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// Once the clients reach their limit, idle ones are closed until 1/reserveDivisor of it is free.
	reserveDivisor = 8
	evictionPeriod = 200 * time.Millisecond
	// minIdleTime is shorter than the time between the polls of a follower.
	minIdleTime = 400 * time.Millisecond
	// minConnectionAge lets a client on a slow link send its first requests.
	minConnectionAge = 5 * time.Second
)

// clientSet is the peers whose connections count toward the limit for clients.
type clientSet struct {
	// servedAt has the time of the last chunk to each, or 0.
	servedAt map[identity.NodeID]time.Duration
	limit    int
	// timer is pending from the time that the limit is reached until the reserve is free.
	timer *core.Timer
}

func (c *clientSet) recordChunk(id identity.NodeID, now time.Duration) {
	if _, isClient := c.servedAt[id]; isClient {
		c.servedAt[id] = now
	}
}

func (c *clientSet) getUsedAt(peer *core.Peer) time.Duration {
	return max(peer.UsedAt, c.servedAt[peer.ID])
}

func (c *clientSet) countSurplus() int { return len(c.servedAt) - (c.limit - c.limit/reserveDivisor) }

func (s *Server) addClient(event core.PeerConnected) {
	if event.ClientLimit == 0 {
		return
	}
	s.clients.servedAt[event.Peer], s.clients.limit = 0, event.ClientLimit
	if len(s.clients.servedAt) >= s.clients.limit && !s.clients.timer.IsPending() {
		s.evictIdleClients()
	}
}

// evictIdleClients closes the least recently used connections that await no reply, until the
// reserve is free. A client that polls would otherwise keep its connections, and lock out new ones.
func (s *Server) evictIdleClients() {
	peers, clients, now := s.context.Peers, &s.clients, s.context.Now
	var idle []*core.Peer
	for _, peer := range peers.List() {
		_, isClient := clients.servedAt[peer.ID]
		switch reader := s.readers[peer.ID]; {
		case !isClient || peer.Record != nil || !peers.IsOpen(peer):
			delete(clients.servedAt, peer.ID)
		case reader != nil && (reader.countRequests() > 0 || reader.unsentBytes > 0), s.scheduler.HasUnsentItems(peer.ID):
		case now-clients.getUsedAt(peer) >= minIdleTime && now-peer.ConnectedAt >= minConnectionAge:
			idle = append(idle, peer)
		}
	}
	slices.SortStableFunc(idle, func(a, b *core.Peer) int { return cmp.Compare(clients.getUsedAt(a), clients.getUsedAt(b)) })
	for _, peer := range idle[:min(len(idle), max(0, clients.countSurplus()))] {
		peers.Disconnect(peer.ID, "connection is idle, and new clients need its capacity")
		delete(clients.servedAt, peer.ID)
	}
	if clients.countSurplus() > 0 {
		clients.timer = s.context.After(evictionPeriod, s.evictIdleClients)
	}
}
