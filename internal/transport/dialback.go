package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"
)

// A dial-back is a punch from a new port, which a stateful firewall drops. An address-dependent
// firewall (RFC 4787, section 5) passes it from any host that the node has contacted, so the
// node's peer delegates it to a third node, and only one from an uncontacted host proves anything.
const (
	// dialBackTimeout counts from the peer's reply, which follows the packet.
	dialBackTimeout = time.Second
	// contactLifetime is twice the lifetime of a firewall's state that RFC 4787 recommends.
	contactLifetime = 10 * time.Minute
	maxContactCount = 1 << 13
)

// dialBack is the result of one request. The zero value is a request that the peer did not answer.
type dialBack struct {
	sender                   netip.Addr
	hasArrived, wasContacted bool
}

// handleDialBackCall sends to the session's validated address, so a caller cannot choose the destination.
func (s *session) handleDialBackCall(request []byte) ([]byte, bool) {
	return nil, len(request) == nonceBytes && s.isObserver() && s.transport.sendDialBack(request, s.connection.getRemoteAddress())
}

// handleDelegateCall asks a random other peer for the dial-back, and replies with that peer's address.
func (s *session) handleDelegateCall(request []byte) ([]byte, bool) {
	if len(request) != nonceBytes || !s.isObserver() {
		return nil, false
	}
	caller := s.connection.getRemoteAddress()
	others := slices.DeleteFunc(s.transport.listObservations(), func(other observation) bool {
		return other.observer == caller.Addr() || other.observer.Is4() != caller.Addr().Is4()
	})
	if len(others) == 0 {
		return nil, false
	}
	sender := others[rand.N(len(others))].session
	_, err := sender.callPeer(protocolDelegatedDialBack, appendAddress(request, caller))
	return appendAddress(nil, sender.connection.getRemoteAddress()), err == nil
}

// handleDelegatedDialBackCall sends one packet, smaller than the call, for a member and only to a public address.
func (s *session) handleDelegatedDialBackCall(request []byte) ([]byte, bool) {
	if len(request) != nonceBytes+addressBytes || !s.isObserver() || !s.transport.options.IsMember(s.state.id) {
		return nil, false
	}
	return nil, s.transport.sendDialBack(request[:nonceBytes], decodeAddress(request[nonceBytes:]))
}

func (t *Transport) sendDialBack(nonce []byte, destination netip.AddrPort) (isSent bool) {
	// A socket of the host would bypass a replacement, whose addresses may be virtual.
	if t.options.PacketConn != nil || !isPublicAddress(destination.Addr()) {
		return false
	}
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(t.endpoint.localAddress.Addr(), 0)))
	if err != nil {
		return false
	}
	defer socket.Close()
	_, err = socket.WriteToUDPAddrPort(relayPacket{kind: kindPunch, payload: nonce}.encode(), destination)
	return err == nil
}

// requestDialBack asks the peer itself if that cannot delegate.
func (s *session) requestDialBack() dialBack {
	t := s.transport
	ctx, cancel := context.WithCancel(t.context)
	defer cancel()
	receiver, result := t.endpoint.addRendezvous(ctx, &rendezvous{}), dialBack{sender: s.connection.getRemoteAddress().Addr()}
	if reply, err := s.callPeer(protocolDelegate, receiver.nonce[:]); err == nil && len(reply) >= addressBytes {
		result.sender = decodeAddress(reply).Addr()
	} else if _, err := s.callPeer(protocolDialBack, receiver.nonce[:]); err != nil {
		return dialBack{}
	}
	select {
	case reply := <-receiver.replies:
		result.sender, result.hasArrived = reply.memberAddress.Addr(), true
	case <-ctx.Done():
		return dialBack{}
	case <-time.After(dialBackTimeout):
	}
	result.wasContacted = t.hasContacted(result.sender)
	return result
}

// recordContact notes that a firewall in front of this node has seen a packet to ip.
func (e *endpoint) recordContact(ip netip.Addr) {
	if isPublicAddress(ip) {
		e.contactTimes.Add(ip, time.Now())
	}
}

func (t *Transport) hasContacted(ip netip.Addr) bool {
	contactedAt, _ := t.endpoint.contactTimes.Peek(ip)
	return time.Since(contactedAt) < contactLifetime ||
		slices.ContainsFunc(t.listSessions(), func(s *session) bool { return s.connection.getRemoteAddress().Addr() == ip })
}
