package transport

import (
	"encoding/binary"
	"net/netip"
	"slices"
)

// packetKind is the first byte of a relayPacket. QUIC uses the values from 0x40
// on, and package datagram those below 0x20.
type packetKind byte

const (
	// kindRequest goes from a dialer to a relay. Its payload is a nonce and a member's node ID.
	kindRequest packetKind = 0x20 + iota
	// kindOffer goes from the relay to that member. Its payload is the nonce.
	kindOffer
	// kindAnswer goes from the member through the relay to the dialer. Its payload
	// is the nonce, to which the relay appends the member's address.
	kindAnswer
	// kindPunch goes directly between dialer and member. Its payload is the nonce.
	kindPunch
	// kindData goes through the relay in either direction. Its payload is a QUIC packet.
	kindData
)

const (
	addressBytes       = 16 + 2
	nonceBytes         = 8
	reservationIDBytes = 4
	tokenMACBytes      = 8
	// With tokenBytes, a kindData packet of minPacketBytes passes an MTU of 1,280 over IPv6.
	tokenBytes = reservationIDBytes + addressBytes + tokenMACBytes
)

type (
	// nonce identifies one dial through one relay.
	nonce         [nonceBytes]byte
	reservationID [reservationIDBytes]byte
	// circuitToken is a reservationID, a dialer's address, and the relay's MAC of both.
	// Each packet carries it, so a relay keeps no state about dialers.
	circuitToken [tokenBytes]byte
)

func (c circuitToken) getReservationID() reservationID { return reservationID(c[:]) }

func (c circuitToken) getDialerAddress() netip.AddrPort { return decodeAddress(c[reservationIDBytes:]) }

// relayPacket is a UDP payload of NAT traversal: its fields in order.
type relayPacket struct {
	kind packetKind
	// token is zero in kindRequest and kindPunch.
	token circuitToken
	// payload has at least nonceBytes.
	payload []byte
}

func (p relayPacket) encode() []byte {
	return slices.Concat([]byte{byte(p.kind)}, p.token[:], p.payload)
}

// parseRelayPacket returns a packet whose payload is part of encoded.
func parseRelayPacket(encoded []byte) (relayPacket, bool) {
	if payloadBytes := len(encoded) - 1 - tokenBytes; payloadBytes < nonceBytes || payloadBytes > minPacketBytes {
		return relayPacket{}, false
	}
	return relayPacket{kind: packetKind(encoded[0]), token: circuitToken(encoded[1:]), payload: encoded[1+tokenBytes:]}, true
}

func appendAddress(encoded []byte, address netip.AddrPort) []byte {
	ip := address.Addr().As16()
	return binary.BigEndian.AppendUint16(append(encoded, ip[:]...), address.Port())
}

// decodeAddress reads the first addressBytes of encoded.
func decodeAddress(encoded []byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded)).Unmap(), binary.BigEndian.Uint16(encoded[16:]))
}
