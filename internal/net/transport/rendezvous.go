package transport

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

const (
	requestPeriod = 200 * time.Millisecond
	// punchAttemptCount requests follow the first answer, before a dial uses the relay.
	punchAttemptCount = 3
	// rendezvousTimeout is QUIC's timeout for an address that does not answer.
	rendezvousTimeout = 5 * time.Second
	// fallbackStagger separates the handshakes through the relays of one member.
	fallbackStagger = time.Second
)

// placeholderPrefix is the discard prefix of RFC 6666. libp2p dials a rendezvous as
// this prefix and its nonce, and endpoint.Dial replaces that. Nothing is sent to it.
var placeholderPrefix = netip.MustParsePrefix("100::/64")

var (
	errPathInUse     = errors.New("the rendezvous at another relay found the same path")
	errRelayRequired = errors.New("hole punching failed, and the dial is direct-only")
)

// rendezvous finds the path to a member through one of its relays.
//
// The relay tells the member the dialer's address. The member sends a punch there,
// which opens its own NAT, and an answer through the relay. The dialer then opens
// its NAT toward the member and repeats the request. If a punch arrives, its source
// is the path, even behind a symmetric NAT. Otherwise the path is the relay.
type rendezvous struct {
	nonce   nonce
	relay   netip.AddrPort
	member  identity.NodeID
	replies chan rendezvousReply
	group   *rendezvousGroup
}

// rendezvousGroup keeps the rendezvous of one dial from starting redundant handshakes.
type rendezvousGroup struct {
	directPaths   sync.Map
	fallbackCount atomic.Int64
	// If isDirectOnly, a rendezvous calls cancelDial instead of using its relay.
	isDirectOnly bool
	cancelDial   context.CancelCauseFunc
}

type rendezvousReply struct {
	isDirect      bool
	memberAddress netip.AddrPort
	token         circuitToken
}

// addRendezvous gives r a nonce, passes it the replies until ctx ends, and returns it.
func (e *endpoint) addRendezvous(ctx context.Context, r *rendezvous) *rendezvous {
	r.replies = make(chan rendezvousReply, 2*punchAttemptCount)
	rand.Read(r.nonce[:])
	placeholder := r.nonce.toPlaceholder()
	e.rendezvous.Store(placeholder, r)
	context.AfterFunc(ctx, func() { e.rendezvous.Delete(placeholder) })
	return r
}

func (n nonce) toPlaceholder() netip.AddrPort {
	ip := placeholderPrefix.Addr().As16()
	copy(ip[len(ip)-nonceBytes:], n[:])
	return netip.AddrPortFrom(netip.AddrFrom16(ip), 1)
}

func (e *endpoint) findRendezvous(placeholder netip.AddrPort) *rendezvous {
	stored, _ := e.rendezvous.Load(placeholder)
	r, _ := stored.(*rendezvous)
	return r
}

// resolvePath returns address unless that is a placeholder, and else a direct address or a circuit.
func (e *endpoint) resolvePath(ctx context.Context, address net.Addr) (net.Addr, error) {
	if !placeholderPrefix.Contains(toAddrPort(address).Addr()) {
		return address, nil
	}
	r := e.findRendezvous(toAddrPort(address))
	if r == nil {
		return nil, fmt.Errorf("address %s belongs to no dial", address)
	}
	return r.findPath(ctx, e)
}

func (r *rendezvous) findPath(ctx context.Context, e *endpoint) (net.Addr, error) {
	request := relayPacket{kind: kindRequest, payload: slices.Concat(r.nonce[:], r.member[:])}.encode()
	startedAt, nextRequest, timeout := time.Now(), time.After(0), time.After(rendezvousTimeout)
	var fallback net.Addr
	e.recordContact(r.relay.Addr())
	for {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-nextRequest:
			e.writePacket(request, r.relay)
			nextRequest = time.After(requestPeriod)
		case <-timeout:
			if fallback == nil {
				return nil, fmt.Errorf("no answer through relay %s within %s", r.relay, rendezvousTimeout)
			}
			if r.group.isDirectOnly {
				return nil, r.group.declineRelay()
			}
			return fallback, nil
		case reply := <-r.replies:
			if reply.isDirect {
				return r.group.claimDirectPath(reply.memberAddress)
			}
			e.sendPunch(r.nonce, reply.memberAddress)
			if fallback == nil {
				fallback, nextRequest = circuit{r.relay, reply.token}.toUDPAddr(), time.After(0)
				stagger := time.Duration(r.group.fallbackCount.Add(1)-1) * fallbackStagger
				timeout = time.After(time.Since(startedAt) + punchAttemptCount*requestPeriod + stagger)
			}
		}
	}
}

// declineRelay ends the dial, unless another rendezvous has found a direct path.
func (g *rendezvousGroup) declineRelay() error {
	for range g.directPaths.Range {
		return errPathInUse
	}
	g.cancelDial(errRelayRequired)
	return errRelayRequired
}

func (g *rendezvousGroup) claimDirectPath(address netip.AddrPort) (net.Addr, error) {
	_, isClaimed := g.directPaths.LoadOrStore(address, true)
	if isClaimed {
		return nil, errPathInUse
	}
	return net.UDPAddrFromAddrPort(address), nil
}

// sendPunch ignores a private address, so that no peer directs packets into this node's network.
func (e *endpoint) sendPunch(dial nonce, address netip.AddrPort) {
	if isPublicAddress(address.Addr()) {
		e.recordContact(address.Addr())
		e.writePacket(relayPacket{kind: kindPunch, payload: dial[:]}.encode(), address)
	}
}

// readRelayPackets runs until Close.
func (t *Transport) readRelayPackets() {
	for buffer := make([]byte, 2*minPacketBytes); ; {
		packetBytes, source, err := t.endpoint.ReadNonQUICPacket(t.context, buffer)
		if err != nil {
			return
		}
		if packet, ok := parseRelayPacket(buffer[:packetBytes]); ok && !t.relay.forwardPacket(packet, toAddrPort(source)) {
			t.endpoint.handleRelayPacket(packet, toAddrPort(source))
		}
	}
}

// handleRelayPacket handles a packet to this node as a dialer or as a member.
func (e *endpoint) handleRelayPacket(packet relayPacket, source netip.AddrPort) {
	switch packet.kind {
	case kindData:
		e.relaySocket.deliverPacket(circuit{source, packet.token}, packet.payload)
	case kindOffer:
		if e.isOwnRelay(source) {
			e.sendPunch(nonce(packet.payload), packet.token.getDialerAddress())
			e.writePacket(relayPacket{kind: kindAnswer, token: packet.token, payload: packet.payload[:nonceBytes]}.encode(), source)
		}
	default:
		if r := e.findRendezvous(nonce(packet.payload).toPlaceholder()); r != nil {
			r.queueReply(packet, source)
		}
	}
}

func (r *rendezvous) queueReply(packet relayPacket, source netip.AddrPort) {
	var reply rendezvousReply
	switch {
	case packet.kind == kindPunch && (isPublicAddress(source.Addr()) || !r.relay.IsValid()): // A dial-back has no relay.
		reply = rendezvousReply{isDirect: true, memberAddress: source}
	case packet.kind == kindAnswer && len(packet.payload) == nonceBytes+addressBytes:
		reply = rendezvousReply{memberAddress: decodeAddress(packet.payload[nonceBytes:]), token: packet.token}
	default:
		return
	}
	select {
	case r.replies <- reply:
	default:
	}
}
