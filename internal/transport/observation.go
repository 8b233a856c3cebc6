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
}

// electedAddress is the most often observed address of one IP family.
type electedAddress struct {
	address netip.AddrPort
	// hasMajority is false behind a symmetric NAT, where each peer sees another port.
	hasMajority bool
}

// listObservations returns the reports of members and dialed peers across the Internet.
func (t *Transport) listObservations() []observation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var observations []observation
	for _, state := range t.peers {
		if s := state.current; s != nil && s.isObserver() {
			observations = append(observations, observation{s, s.connection.remoteAddress.Addr(), s.peerHello.observedAddress})
		}
	}
	return observations
}

func (s *session) isObserver() bool {
	return getConnectionState(s.connection.quic).isTrusted.Load() &&
		isPublicAddress(s.connection.remoteAddress.Addr()) && isPublicAddress(s.peerHello.observedAddress.Addr())
}

// electAddresses returns at most one address for each IP family. Each observer
// address has one vote, and the lowest address wins a tie.
func electAddresses(observations []observation) []electedAddress {
	var elected []electedAddress
	for _, isIPv4 := range []bool{true, false} {
		voters, voteCounts := map[netip.Addr]bool{}, map[netip.AddrPort]int{}
		for _, observed := range observations {
			if observed.address.Addr().Is4() == isIPv4 && !voters[observed.observer] {
				voters[observed.observer] = true
				voteCounts[observed.address]++
			}
		}
		if len(voters) > 0 {
			winner := slices.MaxFunc(slices.Collect(maps.Keys(voteCounts)), func(a, b netip.AddrPort) int {
				return cmp.Or(voteCounts[a]-voteCounts[b], b.Compare(a))
			})
			elected = append(elected, electedAddress{address: winner, hasMajority: 2*voteCounts[winner] > len(voters)})
		}
	}
	return elected
}
