package serving

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Once the clients, or those of one subnet, reach their limit, they are evicted until 1/reserveDivisor of it is free.
	reserveDivisor = 8
	evictionPeriod = 200 * time.Millisecond
	// minIdleTime is shorter than the time between the polls of a follower.
	minIdleTime = 400 * time.Millisecond
	// A full uplink may still be retransmitting a client's last chunk for the time of deliveryChunkCount others, up to maxDeliveryTime.
	deliveryChunkCount = 60
	maxDeliveryTime    = 30 * time.Second
	// minConnectionAge lets a client on a slow link send its first requests.
	minConnectionAge = 5 * time.Second
	// The lower limit evicts only after minHighLoadTime. A new client outlasts a shorter refusal, and the
	// requests of a crowd that has caused the load have arrived by then.
	minHighLoadTime = 5 * time.Second
	// closeTimeout is the time in which a client that was sent a CloseRequest is expected to close its connection.
	closeTimeout = time.Second
	// loadedCloseTimeout replaces it before a reader of data is disconnected under high load, because a full downlink delays requests by seconds.
	loadedCloseTimeout = 10 * time.Second
	// Clients that are not idle are asked only within demandLifetime of a refusal. It exceeds a client's longest dial backoff.
	demandLifetime = 15 * time.Second
	// Under high load, one client is replaced in the time that the uplink needs for replacementBytes. Faster handshakes congest the link.
	replacementBytes = 192 << 10
)

// allSubnets is the key of the limit for all clients.
var allSubnets netip.Prefix

// clientSet is the peers whose connections count toward the limits for clients.
type clientSet struct {
	byID  map[identity.NodeID]*clientState
	quota core.ClientQuota
	// isCrowded has the subnets that have reached their limit, until its reserve is free. timer is pending meanwhile.
	isCrowded map[netip.Prefix]bool
	timer     *core.Timer
	// isLoadHigh is set once the load has been high for minHighLoadTime, and loadTimer is pending until then.
	isLoadHigh bool
	loadTimer  *core.Timer
	// demandEndsAt is demandLifetime after the last refusal, and nextReplacementAt paces the replacements under high load.
	demandEndsAt, nextReplacementAt time.Duration
}

type clientState struct {
	// subnets are those whose limits apply.
	subnets []netip.Prefix
	// deliveredAt is when the last chunk has surely arrived, or 0.
	deliveredAt time.Duration
	// closeRequestedAt is when the client was sent a CloseRequest, or 0.
	closeRequestedAt time.Duration
}

func newClientSet() clientSet {
	return clientSet{byID: map[identity.NodeID]*clientState{}, isCrowded: map[netip.Prefix]bool{}}
}

func (s *Server) recordClientChunk(id identity.NodeID) {
	if client, config := s.clients.byID[id], s.context.Config; client != nil {
		chunkTime := upload.GetTransferTime(config.GetChunkBytes(config.StripeRows), s.context.Link.GetUplink())
		client.deliveredAt = s.context.Now + min(deliveryChunkCount*chunkTime, maxDeliveryTime)
	}
}

func (s *Server) addClient(event core.PeerConnected) {
	if event.Quota.Limit > 0 {
		s.clients.quota = event.Quota
		s.clients.byID[event.Peer] = &clientState{subnets: slices.Compact([]netip.Prefix{allSubnets, event.Quota.Subnet})}
		s.checkClientLimits()
	}
}

func (s *Server) handleClientLoad(isHigh bool) {
	s.clients.loadTimer.Stop()
	if s.clients.isLoadHigh {
		clear(s.clients.isCrowded) // They have reached only the lower limit.
	}
	if s.clients.isLoadHigh = false; isHigh {
		s.clients.loadTimer = s.context.After(minHighLoadTime, func() {
			s.clients.isLoadHigh = true
			s.checkClientLimits()
		})
	}
}

// checkClientLimits is called when a client has connected or the limits have fallen.
func (s *Server) checkClientLimits() {
	if len(s.clients.byID) > 0 && !s.clients.timer.IsPending() {
		s.evictClients()
	}
}

// countSurplus returns, for each crowded subnet, the connections that occupy its reserve.
func (s *Server) countSurplus() map[netip.Prefix]int {
	clients, counts, surplus := &s.clients, map[netip.Prefix]int{}, map[netip.Prefix]int{}
	for _, client := range clients.byID {
		for _, subnet := range client.subnets {
			counts[subnet]++
		}
	}
	for subnet, count := range counts {
		limit := clients.quota.Limit
		if clients.isLoadHigh {
			limit = clients.quota.HighLoadLimit
		}
		if subnet != allSubnets {
			limit = max(1, limit/clients.quota.SubnetShare)
		}
		if excess := count - (limit - max(1, limit/reserveDivisor)); excess > 0 && (count >= limit || clients.isCrowded[subnet]) {
			surplus[subnet] = excess
		}
	}
	return surplus
}

// evictionPass is the state of one call of evictClients.
type evictionPass struct {
	clients    *clientSet
	candidates []*core.Peer
	surplus    map[netip.Prefix]int
}

// selectClients calls evict for those candidates that occupy a reserve, and subtracts each for which it returns true.
func (p evictionPass) selectClients(evict func(*core.Peer, *clientState) bool) {
	hasSurplus := func(subnet netip.Prefix) bool { return p.surplus[subnet] > 0 }
	for _, peer := range p.candidates {
		if client := p.clients.byID[peer.ID]; client != nil && slices.ContainsFunc(client.subnets, hasSurplus) && evict(peer, client) {
			for _, subnet := range client.subnets {
				p.surplus[subnet]--
			}
		}
	}
}

// evictClients frees each reserve. A client that polls would otherwise keep its connections, and lock out new ones.
// Only a client knows that none of its requests or replies is in transit, so it is first asked to close the connection.
func (s *Server) evictClients() {
	clients, surplus, now := &s.clients, s.countSurplus(), s.context.Now
	pass := evictionPass{clients: clients, surplus: surplus}
	if len(surplus) > 0 {
		pass.candidates = s.listEvictableClients()
	}
	pass.selectClients(func(peer *core.Peer, client *clientState) bool {
		timeout := closeTimeout
		if clients.isLoadHigh && client.deliveredAt > 0 {
			timeout = loadedCloseTimeout
		}
		if client.closeRequestedAt == 0 || now-client.closeRequestedAt < timeout || !s.isClientIdle(peer) {
			return false
		}
		s.context.Peers.Disconnect(peer.ID, "connection is idle, and new clients need its capacity")
		delete(clients.byID, peer.ID)
		return true
	})
	clear(clients.isCrowded)
	for subnet, count := range surplus {
		if count > 0 {
			clients.isCrowded[subnet] = true
		}
	}
	if len(clients.isCrowded) > 0 {
		clients.timer = s.context.After(evictionPeriod, s.evictClients)
	}
	if !clients.isLoadHigh || !s.isYielding() { // The handshakes of new clients would delay a round.
		s.sendCloseRequests(pass)
	}
}

// sendCloseRequests covers the surplus that recent requests do not.
func (s *Server) sendCloseRequests(pass evictionPass) {
	clients, now := &s.clients, s.context.Now
	pass.selectClients(func(_ *core.Peer, client *clientState) bool {
		return client.closeRequestedAt > 0 && now-client.closeRequestedAt < closeTimeout
	})
	isPaced := clients.isLoadHigh && len(clients.byID) <= clients.quota.HighLoadLimit
	pass.selectClients(func(peer *core.Peer, client *clientState) bool {
		if client.closeRequestedAt > 0 || isPaced && now < clients.nextReplacementAt || now >= clients.demandEndsAt && !s.isClientIdle(peer) {
			return false
		}
		if isPaced {
			clients.nextReplacementAt = max(clients.nextReplacementAt, now-evictionPeriod) + upload.GetTransferTime(replacementBytes, s.context.Link.GetUplink())
		}
		client.closeRequestedAt = now
		s.context.Send(peer.ID, &wire.CloseRequest{})
		return true
	})
}

// listEvictableClients returns the least recently used first. It forgets the clients that have become members.
func (s *Server) listEvictableClients() (evictable []*core.Peer) {
	peers := s.context.Peers
	for _, peer := range peers.List() {
		if s.clients.byID[peer.ID] == nil || peer.Record != nil || !peers.IsOpen(peer) {
			delete(s.clients.byID, peer.ID)
		} else if !peer.IsPinned && s.context.Now-peer.ConnectedAt >= minConnectionAge {
			evictable = append(evictable, peer)
		}
	}
	slices.SortStableFunc(evictable, func(a, b *core.Peer) int { return cmp.Compare(a.UsedAt, b.UsedAt) })
	return evictable
}

// isClientIdle reports whether peer awaits no reply, and has had time to receive the last one.
func (s *Server) isClientIdle(peer *core.Peer) bool {
	if reader := s.readers[peer.ID]; reader != nil && (reader.countRequests() > 0 || reader.unsentBytes > 0) || s.scheduler.HasUnsentItems(peer.ID) {
		return false
	}
	return s.context.Now-max(peer.UsedAt, s.clients.byID[peer.ID].deliveredAt) >= minIdleTime
}
