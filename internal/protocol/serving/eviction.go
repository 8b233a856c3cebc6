package serving

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// Once the clients, or those of one subnet, reach their limit, idle ones are closed until 1/reserveDivisor of it is free.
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
	// Under that limit, a client is busy while its replies take its equal share of 1/busyShareDivisor of the uplink. To replace
	// it would add handshakes to a full link, and lose a request that is on its way. Others get a turn after maxBusyTime.
	busyShareDivisor = 4
	maxBusyTime      = time.Minute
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
}

type clientState struct {
	// subnets are those whose limits apply.
	subnets []netip.Prefix
	// deliveredAt is when the last chunk has surely arrived, or 0.
	deliveredAt time.Duration
	// busyUntil is when the replies so far fall below the share of a busy client.
	busyUntil time.Duration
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

// recordClientReply takes a reply of replyBytes that was queued for a client.
func (s *Server) recordClientReply(id identity.NodeID, replyBytes int) {
	if client := s.clients.byID[id]; client != nil {
		shareCount := time.Duration(busyShareDivisor * s.clients.quota.HighLoadLimit)
		client.busyUntil = max(client.busyUntil, s.context.Now) + shareCount*upload.GetTransferTime(replyBytes, s.context.Link.GetUplink())
	}
}

func (c *clientSet) getUsedAt(peer *core.Peer) time.Duration {
	return max(peer.UsedAt, c.byID[peer.ID].deliveredAt)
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
		s.evictIdleClients()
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

// evictIdleClients closes the least recently used connections that await no reply, until each
// reserve is free. A client that polls would otherwise keep its connections, and lock out new ones.
func (s *Server) evictIdleClients() {
	clients, surplus := &s.clients, s.countSurplus()
	if len(surplus) > 0 {
		for _, peer := range s.listIdleClients() {
			subnets := clients.byID[peer.ID].subnets
			if slices.ContainsFunc(subnets, func(subnet netip.Prefix) bool { return surplus[subnet] > 0 }) {
				s.context.Peers.Disconnect(peer.ID, "connection is idle, and new clients need its capacity")
				delete(clients.byID, peer.ID)
				for _, subnet := range subnets {
					surplus[subnet]--
				}
			}
		}
	}
	clear(clients.isCrowded)
	for subnet, count := range surplus {
		if count > 0 {
			clients.isCrowded[subnet] = true
		}
	}
	if len(clients.isCrowded) > 0 {
		clients.timer = s.context.After(evictionPeriod, s.evictIdleClients)
	}
}

// listIdleClients returns the least recently used first. It forgets the clients that have become members.
func (s *Server) listIdleClients() (idle []*core.Peer) {
	peers, clients, now := s.context.Peers, &s.clients, s.context.Now
	for _, peer := range peers.List() {
		switch reader := s.readers[peer.ID]; {
		case clients.byID[peer.ID] == nil || peer.Record != nil || !peers.IsOpen(peer):
			delete(clients.byID, peer.ID)
		case peer.IsPinned, reader != nil && (reader.countRequests() > 0 || reader.unsentBytes > 0), s.scheduler.HasUnsentItems(peer.ID):
		case clients.isLoadHigh && now < min(clients.byID[peer.ID].busyUntil, peer.ConnectedAt+maxBusyTime):
		case now-clients.getUsedAt(peer) >= minIdleTime && now-peer.ConnectedAt >= minConnectionAge:
			idle = append(idle, peer)
		}
	}
	slices.SortStableFunc(idle, func(a, b *core.Peer) int { return cmp.Compare(clients.getUsedAt(a), clients.getUsedAt(b)) })
	return idle
}
