package transport

import (
	"context"
	"errors"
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

// parseDialBackRequest returns the destination. It is public, and only a member may name another IP address than its session's.
func (s *session) parseDialBackRequest(request []byte) (destination netip.AddrPort, isAllowed bool) {
	if len(request) != nonceBytes+addressBytes || !s.isObserver() {
		return netip.AddrPort{}, false
	}
	destination = decodeAddress(request[nonceBytes:])
	isOwnIP := destination.Addr() == s.connection.getRemoteAddress().Addr()
	return destination, isPublicAddress(destination.Addr()) && (isOwnIP || s.transport.options.IsMember(s.state.id))
}

// handleDialBackCall sends one packet, which is smaller than the call.
func (s *session) handleDialBackCall(request []byte) ([]byte, bool) {
	destination, isAllowed := s.parseDialBackRequest(request)
	return nil, isAllowed && s.transport.writeDialBack(relayPacket{kind: kindPunch, payload: request[:nonceBytes]}.encode(), destination) == nil
}

// handleDelegateCall asks a random other peer for the dial-back, and replies with that peer's address.
func (s *session) handleDelegateCall(request []byte) ([]byte, bool) {
	destination, isAllowed := s.parseDialBackRequest(request)
	if !isAllowed {
		return nil, false
	}
	callerIP := s.connection.getRemoteAddress().Addr()
	others := slices.DeleteFunc(s.transport.listObservations(), func(other observation) bool {
		return other.observer == callerIP || other.observer == destination.Addr() || other.observer.Is4() != destination.Addr().Is4()
	})
	if len(others) == 0 {
		return nil, false
	}
	sender := others[rand.N(len(others))].session
	_, err := sender.callPeer(protocolDialBack, request)
	return appendAddress(nil, sender.connection.getRemoteAddress()), err == nil
}

func (t *Transport) writeDialBack(packet []byte, destination netip.AddrPort) error {
	socket := t.options.dialBackSocket
	if socket == nil {
		if t.options.PacketConn != nil { // A socket of the host would bypass it, and its addresses may be virtual.
			return errors.ErrUnsupported
		}
		var err error
		socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(t.endpoint.localAddress.Addr(), 0)))
		if err != nil {
			return err
		}
		defer socket.Close()
	}
	t.endpoint.recordContact(destination.Addr())
	_, err := socket.WriteToUDPAddrPort(packet, destination)
	return err
}

// requestDialBack tests target. It asks the peer itself if that cannot delegate.
func (s *session) requestDialBack(target netip.AddrPort) dialBack {
	t := s.transport
	ctx, cancel := context.WithCancel(t.context)
	defer cancel()
	receiver, result := t.endpoint.addRendezvous(ctx, &rendezvous{}), dialBack{sender: s.connection.getRemoteAddress().Addr()}
	request := appendAddress(slices.Clone(receiver.nonce[:]), target)
	if reply, err := s.callPeer(protocolDelegate, request); err == nil && len(reply) >= addressBytes {
		result.sender = decodeAddress(reply).Addr()
	} else if _, err := s.callPeer(protocolDialBack, request); err != nil {
		return dialBack{}
	}
	select {
	case reply := <-receiver.replies:
		result.hasArrived = true
		if source := reply.memberAddress.Addr(); isPublicAddress(source) { // A proxy in front of the node replaces it.
			result.sender = source
		}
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
