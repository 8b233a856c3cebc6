package transport

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"
)

// handleReserveCall gives reservations only to members.
func (s *session) handleReserveCall([]byte) (reply []byte, ok bool) {
	t := s.transport
	if t.getRelayOffer().isEmpty() || s.connection.isRelayed || !t.options.IsMember(s.state.id) || !t.relay.addReservation(s) {
		return nil, false
	}
	s.reservationCleanup.Do(func() {
		context.AfterFunc(s.connection.quic.Context(), func() { t.relay.removeReservation(s) })
	})
	s.pin()
	return nil, true
}

// needsRelays reports whether some dialers cannot, or may not be able to, reach this node
// directly. That includes a node without IPv4, because many dialers have nothing else.
func (m *addressManager) needsRelays() bool {
	return !m.isLocal() && !m.hasCandidate(netip.Addr.Is4, candidate.replacesRelays) ||
		m.hasFamily(netip.Addr.Is6) && !m.hasCandidate(netip.Addr.Is6, candidate.replacesRelays)
}

// relaySet maps the sessions with a reservation for this node to their peers' offers.
type relaySet map[*session]relayOffer

// getScore ranks sets by their size, then by whether a relay has IPv4, and then by their reliable relays.
func (r relaySet) getScore() int {
	ipv4Count, reliableCount := 0, 0
	for _, offer := range r {
		if offer.findAddress(true).IsValid() {
			ipv4Count = 1
		}
		if offer.isReliable {
			reliableCount++
		}
	}
	return (2*len(r)+ipv4Count)*(relayCount+1) + reliableCount
}

// findImprovement returns the best set of up to relayCount that adds s to r, or nil if none is better than r.
func (r relaySet) findImprovement(s *session, offer relayOffer) (best relaySet) {
	bestScore := r.getScore()
	for _, removed := range append(r.listSessions(), nil) {
		changed := relaySet{s: offer}
		maps.Copy(changed, r)
		delete(changed, removed)
		if score := changed.getScore(); len(changed) <= relayCount && score > bestScore {
			best, bestScore = changed, score
		}
	}
	return best
}

// updateReservations keeps the best relays among the observers while the node needs relays.
func (m *addressManager) updateReservations(observations []observation) {
	previous := m.relays
	m.relays = relaySet{}
	if !m.needsRelays() {
		return
	}
	// A relay whose address has closed in the session's family withdraws it from the offer.
	usable := slices.DeleteFunc(slices.Clone(observations), func(observed observation) bool {
		return !observed.offer.findAddress(observed.observer.Is4()).IsValid()
	})
	for _, observed := range usable {
		if _, isReserved := previous[observed.session]; isReserved {
			m.relays[observed.session] = observed.offer
		}
	}
	startedAt := time.Now()
	for _, observed := range usable {
		s := observed.session
		// After a timeout, the next update has newer observations.
		if _, isReserved := m.relays[s]; isReserved || m.refusedBy[s] || time.Since(startedAt) >= controlTimeout {
			continue
		}
		improved := m.relays.findImprovement(s, observed.offer)
		if improved == nil {
			continue
		}
		if _, err := s.callPeer(protocolReserve, nil); err != nil {
			m.transport.options.Logger.Debug("relay reservation failed", "peer", s.state.id, "error", err)
			m.refusedBy[s] = true
			continue
		}
		s.pin()
		m.relays = improved
	}
}

// listSessions returns the sessions in a stable order.
func (r relaySet) listSessions() []*session {
	return slices.SortedFunc(maps.Keys(r), func(a, b *session) int {
		return strings.Compare(string(a.connection.RemotePeer()), string(b.connection.RemotePeer()))
	})
}

// listAddresses advertises each relay in the family of its session, and one by IPv4 if any has that.
func (r relaySet) listAddresses() (addresses []string) {
	sessions := r.listSessions()
	lacksIPv4 := !slices.ContainsFunc(sessions, func(s *session) bool { return s.connection.getRemoteAddress().Addr().Is4() })
	for _, s := range sessions {
		offer, address := r[s], s.connection.getRemoteAddress()
		if ipv4Address := offer.findAddress(true); lacksIPv4 && ipv4Address.IsValid() {
			address, lacksIPv4 = ipv4Address, false
		} else if !slices.Contains(offer.addresses, address) { // The relay dialed from another port than its forwarded one.
			address = cmp.Or(offer.findAddress(address.Addr().Is4()), address)
		}
		addresses = append(addresses, FormatAddress(address)+"/p2p/"+s.connection.RemotePeer().String()+relaySuffix)
	}
	slices.Sort(addresses)
	return addresses
}
