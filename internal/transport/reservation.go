package transport

import (
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/cobalt-relay/colonnade/internal/wire"
)

// reservation is this node's entry at a relay.
type reservation struct {
	// ipv4Address is the relay's, or the zero value if it has none.
	ipv4Address netip.AddrPort
}

// handleReserveCall gives reservations only to members.
func (s *session) handleReserveCall([]byte) (reply []byte, ok bool) {
	t := s.transport
	if !t.isRelay.Load() || s.connection.isRelayed || !t.options.IsMember(s.state.id) || !t.relay.addReservation(s) {
		return nil, false
	}
	s.reservationCleanup.Do(func() {
		context.AfterFunc(s.connection.quic.Context(), func() { t.relay.removeReservation(s) })
	})
	s.pin()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.location.ipv4Address.IsValid() {
		reply = appendAddress(nil, t.location.ipv4Address)
	}
	return reply, true
}

// reserveRelay asks the peer of s to relay for this node.
func (s *session) reserveRelay() (*reservation, error) {
	reply, err := s.callPeer(protocolReserve, nil)
	if err != nil {
		return nil, err
	}
	s.pin()
	addresses := []netip.AddrPort{s.connection.getRemoteAddress()}
	if len(reply) >= addressBytes {
		addresses = append(addresses, decodeAddress(reply))
	}
	return &reservation{ipv4Address: findPublicIPv4(addresses)}, nil
}

// findPublicIPv4 returns the zero value if addresses has no public IPv4 address.
func findPublicIPv4(addresses []netip.AddrPort) netip.AddrPort {
	for _, address := range addresses {
		if address.Addr().Is4() && isPublicAddress(address.Addr()) {
			return address
		}
	}
	return netip.AddrPort{}
}

// needsRelays reports whether some dialers cannot, or may not be able to, reach this node directly.
func (m *addressManager) needsRelays() bool {
	direct := parseAddressSet(m.listDirectAddresses())
	lacksIPv4 := len(direct.names) == 0 && len(listPublicIPs(direct.literals)) > 0 &&
		!findPublicIPv4(direct.literals).IsValid()
	return m.isFiltered() || m.firewall.isUnproven() || lacksIPv4
}

// updateReservations keeps relayCount reservations while the node needs them. One is at a
// relay with an IPv4 address if any peer is such a relay, because many dialers have no IPv6.
func (m *addressManager) updateReservations(observations []observation) {
	if !m.needsRelays() {
		clear(m.reservations)
		return
	}
	maps.DeleteFunc(m.reservations, func(s *session, _ *reservation) bool {
		return !slices.ContainsFunc(observations, func(observed observation) bool { return observed.session == s })
	})
	startedAt := time.Now()
	for _, observed := range observations {
		// After a timeout, the next update has newer observations.
		if time.Since(startedAt) >= controlTimeout {
			return
		}
		s, capabilities := observed.session, observed.session.peerHello.capabilities
		addsIPv4 := (observed.observer.Is4() || capabilities.Has(wire.CapabilityIPv4Relay)) && m.findIPv4Relay() == nil
		isCandidate := m.reservations[s] == nil && !m.refusedBy[s] && capabilities.Has(wire.CapabilityRelay)
		if isCandidate && (len(m.reservations) < relayCount || addsIPv4) {
			m.addReservation(s)
		}
	}
}

// addReservation replaces another reservation if there are relayCount.
func (m *addressManager) addReservation(s *session) {
	added, err := s.reserveRelay()
	isReplacement := len(m.reservations) == relayCount
	if err != nil || isReplacement && !added.ipv4Address.IsValid() {
		m.transport.options.Logger.Debug("relay reservation failed", "peer", s.state.id, "error", err)
		m.refusedBy[s] = true
		return
	}
	if isReplacement {
		delete(m.reservations, m.listRelays()[0])
	}
	m.reservations[s] = added
}

// listRelays returns the sessions with a reservation, in a stable order.
func (m *addressManager) listRelays() []*session {
	return slices.SortedFunc(maps.Keys(m.reservations), func(a, b *session) int {
		return strings.Compare(string(a.connection.RemotePeer()), string(b.connection.RemotePeer()))
	})
}

// findIPv4Relay returns the relay that is advertised by its IPv4 address, or nil.
// It prefers a session over IPv4, which leaves the other relay's IPv6 address in the record.
func (m *addressManager) findIPv4Relay() (found *session) {
	for _, s := range m.listRelays() {
		if m.reservations[s].ipv4Address.IsValid() && (found == nil || s.connection.getRemoteAddress().Addr().Is4()) {
			found = s
		}
	}
	return found
}

func (m *addressManager) listRelayAddresses() (addresses []string) {
	for s, reserved := range m.reservations {
		address := s.connection.getRemoteAddress()
		if s == m.findIPv4Relay() {
			address = reserved.ipv4Address
		}
		addresses = append(addresses, FormatAddress(address)+"/p2p/"+s.connection.RemotePeer().String()+relaySuffix)
	}
	slices.Sort(addresses)
	return addresses
}
