package transport

import (
	"net/netip"
	"slices"
)

// maxInterfaceAddressCount bounds the addresses taken from network interfaces.
const maxInterfaceAddressCount = 3

// interfaceSelector finds the private address that peers use, such as a VPN's after several container bridges.
type interfaceSelector struct {
	// peakSessionCounts has the most sessions that a private address has had at once. They never fall, so that an outage changes no address.
	peakSessionCounts map[netip.Addr]int
}

// selectAddresses returns the first maxInterfaceAddressCount of addresses. If the most used private address
// is not among them, it replaces the last. sessionCounts has the current sessions of each address.
func (s *interfaceSelector) selectAddresses(addresses []netip.AddrPort, sessionCounts map[netip.Addr]int) []netip.AddrPort {
	peaks, mostUsedIndex := map[netip.Addr]int{}, 0
	for index, address := range addresses {
		if ip := address.Addr(); !isPublicAddress(ip) {
			if peaks[ip] = max(s.peakSessionCounts[ip], sessionCounts[ip]); peaks[ip] > peaks[addresses[mostUsedIndex].Addr()] {
				mostUsedIndex = index
			}
		}
	}
	s.peakSessionCounts = peaks
	selected := slices.Clone(addresses[:min(len(addresses), maxInterfaceAddressCount)])
	if mostUsedIndex >= len(selected) {
		selected[len(selected)-1] = addresses[mostUsedIndex]
	}
	return selected
}

func (m *addressManager) selectSocketAddresses() ([]netip.AddrPort, error) {
	addresses, err := listSocketAddresses(m.transport.endpoint.localAddress)
	if err != nil {
		return nil, err
	}
	sessionCounts := map[netip.Addr]int{}
	for _, s := range m.transport.listSessions() {
		if !s.connection.isRelayed && getConnectionState(s.connection.quic).isTrusted.Load() {
			sessionCounts[s.peerHello.observedAddress.Addr()]++
		}
	}
	return m.interfaces.selectAddresses(addresses, sessionCounts), nil
}
