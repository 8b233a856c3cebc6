package transport

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
)

// observation is this node's address as the peer of session sees it.
type observation struct {
	session *session
	// observer is the peer's address.
	observer netip.Addr
	address  netip.AddrPort
	// isUnresponsive is set if the peer did not answer the last queryAddress.
	isUnresponsive bool
	offer          relayOffer
}

// electedAddress is the most often observed IP address of one family, with its most often observed port.
type electedAddress struct {
	address netip.AddrPort
	// hasMajority is false behind a symmetric NAT, where each peer sees another port.
	hasMajority bool
}

// listObservations returns the reports of members and dialed peers across the Internet.
// Those of the sessions that are most likely to work after an address change come first.
func (t *Transport) listObservations() []observation {
	var observations []observation
	t.mutex.Lock()
	for _, state := range t.peers {
		if s := state.current; s != nil && s.isObserver() && isPublicAddress(s.observedAddress.Addr()) {
			observations = append(observations, observation{s, s.connection.getRemoteAddress().Addr(), s.observedAddress, s.isUnresponsive, s.peerOffer})
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(observations, func(a, b observation) int {
		return cmp.Or(a.getRank()-b.getRank(), b.session.openedAt.Compare(a.session.openedAt))
	})
	return observations
}

// getRank is 0 for a session that survives an address change: QUIC lets only its
// client migrate, and only a public peer receives packets from a new address.
func (o observation) getRank() int {
	switch {
	case o.isUnresponsive:
		return 2
	case getConnectionState(o.session.connection.quic).isInbound || o.offer.isEmpty():
		return 1
	default:
		return 0
	}
}

func (s *session) isObserver() bool {
	c := s.connection
	return getConnectionState(c.quic).isTrusted.Load() && !c.isRelayed && isPublicAddress(c.getRemoteAddress().Addr())
}

// electAddresses returns at most one address for each IP family. Each observer
// address has one vote, and the lowest address wins a tie. Votes for previousIPs
// count twice, so that a NAT with several addresses does not cause constant changes.
func electAddresses(observations []observation, previousIPs []netip.Addr) []electedAddress {
	var elected []electedAddress
	for _, isIPv4 := range []bool{true, false} {
		voters, ipVoteCounts, voteCounts := map[netip.Addr]bool{}, map[netip.Addr]int{}, map[netip.AddrPort]int{}
		for _, observed := range observations {
			if observed.address.Addr().Is4() == isIPv4 && !voters[observed.observer] {
				voters[observed.observer] = true
				ipVoteCounts[observed.address.Addr()]++
				voteCounts[observed.address]++
			}
		}
		for _, ip := range previousIPs {
			ipVoteCounts[ip] *= 2
		}
		if len(voters) > 0 {
			winner := slices.MaxFunc(slices.Collect(maps.Keys(voteCounts)), func(a, b netip.AddrPort) int {
				return cmp.Or(ipVoteCounts[a.Addr()]-ipVoteCounts[b.Addr()], voteCounts[a]-voteCounts[b], b.Compare(a))
			})
			elected = append(elected, electedAddress{address: winner, hasMajority: 2*voteCounts[winner] > len(voters)})
		}
	}
	return elected
}

func listElectedIPs(elected []electedAddress) (ips []netip.Addr) {
	for _, winner := range elected {
		ips = append(ips, winner.address.Addr())
	}
	return ips
}
