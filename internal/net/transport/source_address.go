package transport

import (
	"net"
	"net/netip"

	"github.com/quic-go/quic-go"
	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A host can have several addresses, and a peer's NAT or firewall admits only replies
// from the one that the peer dialed (RFC 8085, section 5.1). quic-go selects that for
// its own packets. The functions here do so for datagrams and relay packets.

// getLocalIP returns the address that the peer dialed. It is unspecified if the kernel chooses the source.
func (c *connection) getLocalIP() netip.Addr { return toAddrPort(c.quic.LocalAddr()).Addr() }

// findRelaySource returns the source address of a relayPacket with token.
func (t *Transport) findRelaySource(token circuitToken, destination netip.AddrPort) netip.Addr {
	member := t.relay.findReservation(token.getReservationID())
	if member != nil && member.connection.getRemoteAddress().Addr().Is4() == destination.Addr().Is4() {
		return member.connection.getLocalIP()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if member != nil && destination.Addr().Is4() {
		return t.location.relayOffer.findAddress(true).Addr()
	}
	return t.location.relaySources[destination]
}

// writePacket sends a relayPacket. Like a router, it reports no drop.
func (e *endpoint) writePacket(encoded []byte, destination netip.AddrPort) {
	address := net.UDPAddrFromAddrPort(destination)
	if socket, isCapable := e.Conn.(quic.OOBCapablePacketConn); isCapable {
		control := e.encodeSourceIP(e.findRelaySource(circuitToken(encoded[1:]), destination))
		// This fails for an advertised address that no interface has, as behind a cloud provider's NAT.
		if _, _, err := socket.WriteMsgUDP(encoded, control, address); err == nil {
			return
		}
	}
	_, _ = e.WriteTo(encoded, address)
}

// encodeSourceIP returns the control message that sends from source, or nil if the kernel chooses.
func (e *endpoint) encodeSourceIP(source netip.Addr) []byte {
	switch {
	case !source.IsValid() || source.IsUnspecified() || !e.localAddress.Addr().IsUnspecified():
		return nil
	case source.Is4():
		return (&ipv4.ControlMessage{Src: source.AsSlice()}).Marshal()
	default:
		return (&ipv6.ControlMessage{Src: source.AsSlice()}).Marshal()
	}
}

// encodeSourceAddress returns the control message that sends from the local address
// at which a packet with the control messages received arrived, or nil if they lack it.
func encodeSourceAddress(received []byte) []byte {
	var version4 ipv4.ControlMessage
	if version4.Parse(received) == nil && version4.Dst != nil {
		return (&ipv4.ControlMessage{Src: version4.Dst}).Marshal()
	}
	var version6 ipv6.ControlMessage
	if version6.Parse(received) == nil && version6.Dst != nil {
		return (&ipv6.ControlMessage{Src: version6.Dst, IfIndex: version6.IfIndex}).Marshal()
	}
	return nil
}
