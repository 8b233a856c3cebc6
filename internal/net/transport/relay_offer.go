package transport

import (
	"fmt"
	"net/netip"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
)

// relayOffer says where a node relays for others. The hello has the first one, and a control call
// each later one, because a node behind NAT learns only from its sessions that its port is open.
// It is encoded as isReliable (1 byte) and the addresses.
type relayOffer struct {
	// addresses are the node's open ones. It is no relay if there is none.
	addresses []netip.AddrPort
	// isReliable is false if the only evidence is dial-backs from contacted hosts, which some home routers also pass.
	isReliable bool
}

func (o relayOffer) isEmpty() bool { return len(o.addresses) == 0 }

func (o relayOffer) equal(other relayOffer) bool {
	return o.isReliable == other.isReliable && slices.Equal(o.addresses, other.addresses)
}

// findAddress returns the first address of the family, or the zero value.
func (o relayOffer) findAddress(isIPv4 bool) netip.AddrPort {
	for _, address := range o.addresses {
		if address.Addr().Is4() == isIPv4 {
			return address
		}
	}
	return netip.AddrPort{}
}

func (o relayOffer) encode() []byte {
	encoded := []byte{0}
	if o.isReliable {
		encoded[0] = 1
	}
	for _, address := range o.addresses {
		encoded = appendAddress(encoded, address)
	}
	return encoded
}

func parseRelayOffer(encoded []byte) (offer relayOffer, err error) {
	if len(encoded)%addressBytes != 1 || len(encoded)/addressBytes > membership.MaxAddressCount || encoded[0] > 1 {
		return offer, fmt.Errorf("relay offer %.40x is not a flag and up to %d addresses", encoded, membership.MaxAddressCount)
	}
	offer.isReliable = encoded[0] == 1
	for field := range slices.Chunk(encoded[1:], addressBytes) {
		address := decodeAddress(field)
		if !isPublicAddress(address.Addr()) {
			return relayOffer{}, fmt.Errorf("relay offer has address %s, expected a public one", address)
		}
		offer.addresses = append(offer.addresses, address)
	}
	return offer, nil
}

func (t *Transport) getRelayOffer() relayOffer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.location.relayOffer
}

// buildRelayOffer is for a node whose reachability is public.
func (m *addressManager) buildRelayOffer() (offer relayOffer) {
	var listed []netip.AddrPort
	for _, node := range m.transport.options.ListBootstrapNodes() {
		if node.GetNodeID() == m.transport.nodeID {
			listed = parseAddressSet(node.Addresses).literals
		}
	}
	for _, c := range m.candidates {
		if (c.hasPassed || c.isAdvertised && c.isOpen()) && len(offer.addresses) < membership.MaxAddressCount {
			offer.addresses = append(offer.addresses, c.address)
			offer.isReliable = offer.isReliable || c.isProven() || c.isPresumed || slices.Contains(listed, c.address)
		}
	}
	return offer
}

// announceRelayOffer sends the current offer to each observer that has another. The next update repeats a failed call.
func (t *Transport) announceRelayOffer(observations []observation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	offer := t.location.relayOffer
	for _, observed := range observations {
		s := observed.session
		if s.isAnnouncing || s.announcedOffer.equal(offer) {
			continue
		}
		s.isAnnouncing = true
		t.startGoroutineLocked(func() {
			_, err := s.callPeer(protocolRelayOffer, offer.encode())
			t.mutex.Lock()
			defer t.mutex.Unlock()
			s.isAnnouncing = false
			if err == nil {
				s.announcedOffer = offer
			}
		})
	}
}

func (s *session) handleRelayOfferCall(request []byte) ([]byte, bool) {
	offer, err := parseRelayOffer(request)
	if err != nil {
		return nil, false
	}
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.peerOffer = offer
	if s.isObserver() {
		sendSignal(s.transport.addressInputChanged)
	}
	return nil, true
}
