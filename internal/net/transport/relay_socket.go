package transport

import (
	"bytes"
	"encoding/hex"
	"net"
	"net/netip"
	"time"
)

// relaySocketQueueLength is the length of quic-go's queue for one connection.
const relaySocketQueueLength = 256

// circuit is the path between a dialer and a member through a relay.
type circuit struct {
	relay netip.AddrPort
	token circuitToken
}

// toUDPAddr returns the dialer's address, with the circuit as its zone. quic-go
// passes that back with each write, so relaySocket needs no table of circuits.
func (c circuit) toUDPAddr() *net.UDPAddr {
	address := net.UDPAddrFromAddrPort(c.token.getDialerAddress())
	address.Zone = hex.EncodeToString(appendAddress(c.token[:], c.relay))
	return address
}

// parseCircuit returns false unless address is a result of toUDPAddr.
func parseCircuit(address net.Addr) (circuit, bool) {
	encoded, err := hex.DecodeString(address.(*net.UDPAddr).Zone)
	if err != nil || len(encoded) != tokenBytes+addressBytes {
		return circuit{}, false
	}
	return circuit{token: circuitToken(encoded), relay: decodeAddress(encoded[tokenBytes:])}, true
}

type relayedPacket struct {
	circuit circuit
	payload []byte
}

// relaySocket is the net.PacketConn of the QUIC connections through relays.
type relaySocket struct {
	endpoint *endpoint
	received chan relayedPacket
	closed   chan struct{}
}

func newRelaySocket(e *endpoint) *relaySocket {
	return &relaySocket{endpoint: e, received: make(chan relayedPacket, relaySocketQueueLength), closed: make(chan struct{})}
}

func (s *relaySocket) deliverPacket(from circuit, payload []byte) {
	select {
	case s.received <- relayedPacket{from, bytes.Clone(payload)}:
	default:
	}
}

// ReadFrom implements net.PacketConn.
func (s *relaySocket) ReadFrom(buffer []byte) (int, net.Addr, error) {
	select {
	case packet := <-s.received:
		return copy(buffer, packet.payload), packet.circuit.toUDPAddr(), nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

// WriteTo implements net.PacketConn.
func (s *relaySocket) WriteTo(payload []byte, address net.Addr) (int, error) {
	to, ok := parseCircuit(address)
	if !ok {
		return 0, &net.AddrError{Err: "not a circuit", Addr: address.String()}
	}
	s.endpoint.writePacket(relayPacket{kind: kindData, token: to.token, payload: payload}.encode(), to.relay)
	return len(payload), nil
}

// Close implements net.PacketConn.
func (s *relaySocket) Close() error {
	close(s.closed)
	return nil
}

// LocalAddr implements net.PacketConn.
func (s *relaySocket) LocalAddr() net.Addr { return s.endpoint.Conn.LocalAddr() }

// quic-go sets a deadline only to end a read at its Close, which follows this socket's.
func (*relaySocket) SetDeadline(time.Time) error      { return nil }
func (*relaySocket) SetReadDeadline(time.Time) error  { return nil }
func (*relaySocket) SetWriteDeadline(time.Time) error { return nil }

// quic-go logs a warning about a socket without these methods.
func (*relaySocket) SetReadBuffer(int) error  { return nil }
func (*relaySocket) SetWriteBuffer(int) error { return nil }
