package transport

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/client"
	"github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/relay"
	"github.com/libp2p/go-libp2p/p2p/protocol/holepunch"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A relay carries only the coordination of a hole punch, never a session, so
// that a member on a home link can afford to be one.
const (
	// circuitBytes bounds each direction of a circuit.
	circuitBytes = 16 << 10
	// maxCircuitsPerPeer leaves streams of maxStreamCount for the other protocols.
	maxCircuitsPerPeer = 24
	// reservationShare limits reservations to this fraction of Limits.MemberConnections.
	reservationShare    = 2
	reservationDuration = time.Hour
	// maxPunchAddressCount bounds the addresses to which a peer can direct a hole punch.
	maxPunchAddressCount = 4
)

// startHolePunching starts the circuit transport, the hole punching service
// (DCUtR) and, unless the node is dial-only, the relay service.
func (t *Transport) startHolePunching() error {
	circuitMuxer := *yamux.DefaultTransport
	circuitMuxer.MaxIncomingStreams, circuitMuxer.MaxStreamWindowSize = 4, circuitMuxer.InitialStreamWindowSize
	muxers := []upgrader.StreamMuxer{{ID: yamux.ID, Muxer: &circuitMuxer}}
	security, err := libp2ptls.New(libp2ptls.ID, t.host.key, muxers)
	if err != nil {
		return err
	}
	circuitUpgrader, err := upgrader.New([]sec.SecureTransport{security}, muxers, nil, nil, nil, upgrader.WithAcceptTimeout(sessionTimeout))
	if err != nil {
		return err
	}
	if err := client.AddTransport(t.host, circuitUpgrader); err != nil {
		return err
	}
	puncher, err := holepunch.NewService(t.host, noIdentify{}, t.listPunchAddresses, holepunch.WithAddrFilter(punchFilter{}))
	if err != nil {
		return err
	}
	t.services = append(t.services, puncher)
	if t.options.IsDialOnly {
		return nil
	}
	reservationCount := max(1, t.options.Limits.MemberConnections/reservationShare)
	relayService, err := relay.New(t.host, relay.WithACL(relayPolicy{t}), relay.WithResources(relay.Resources{
		Limit:          &relay.RelayLimit{Duration: sessionTimeout, Data: circuitBytes},
		ReservationTTL: reservationDuration, MaxCircuits: maxCircuitsPerPeer, BufferSize: 2 << 10,
		MaxReservations: reservationCount, MaxReservationsPerIP: reservationCount, MaxReservationsPerASN: reservationCount,
	}))
	if err == nil {
		t.services = append(t.services, relayService)
	}
	return err
}

// listPunchAddresses returns the addresses that peers see. The list is never
// empty, since libp2p would otherwise start its service up to 5 s late.
func (t *Transport) listPunchAddresses() []multiaddr.Multiaddr {
	addresses := []multiaddr.Multiaddr{t.endpoint.getListenAddress()}
	for _, observed := range electAddresses(t.listObservations()) {
		addresses = append(addresses, multiaddr.StringCast(FormatAddress(observed.address)))
	}
	return addresses
}

// punchFilter keeps a peer from directing packets into this node's private network.
type punchFilter struct{}

func (punchFilter) FilterLocal(_ peer.ID, addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	return addresses
}

func (punchFilter) FilterRemote(_ peer.ID, addresses []multiaddr.Multiaddr) []multiaddr.Multiaddr {
	public := slices.DeleteFunc(addresses, func(address multiaddr.Multiaddr) bool {
		converted, _, err := quicreuse.FromQuicMultiaddr(address)
		return err != nil || !isPublicAddress(toAddrPort(converted).Addr())
	})
	return public[:min(len(public), maxPunchAddressCount)]
}

// noIdentify satisfies the hole punching service, which only waits for identify to finish.
type noIdentify struct{}

func (noIdentify) IdentifyConn(network.Conn) {}
func (noIdentify) Start()                    {}
func (noIdentify) Close() error              { return nil }
func (noIdentify) IdentifyWait(network.Conn) <-chan struct{} {
	finished := make(chan struct{})
	close(finished)
	return finished
}

// relayPolicy gives reservations to members, and circuits to anyone.
type relayPolicy struct{ transport *Transport }

func (relayPolicy) AllowConnect(peer.ID, multiaddr.Multiaddr, peer.ID) bool { return true }

func (p relayPolicy) AllowReserve(id peer.ID, _ multiaddr.Multiaddr) bool {
	t := p.transport
	session := t.getCurrentSession(id)
	if session == nil || !t.isRelay.Load() || !t.options.IsMember(session.state.id) {
		return false
	}
	session.pin()
	return true
}

// reserveRelay asks the peer of s to relay for this node, and returns the
// address at which others then reach this node.
func (s *session) reserveRelay() (string, error) {
	ctx, cancel := context.WithTimeout(s.transport.context, sessionTimeout)
	defer cancel()
	relayID := s.connection.RemotePeer()
	// Reserve has a timeout of its own, which ctx does not shorten.
	timer := time.AfterFunc(sessionTimeout, func() { s.close(network.ConnNoError, errors.New("relay does not answer")) })
	defer timer.Stop()
	if _, err := client.Reserve(ctx, s.transport.host, peer.AddrInfo{ID: relayID}); err != nil {
		return "", err
	}
	s.pin()
	return FormatAddress(s.connection.remoteAddress) + "/p2p/" + relayID.String() + "/p2p-circuit", nil
}

// pin tells the machine not to close s for being idle.
func (s *session) pin() {
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	if s.isOpenLocked() && !s.isPinned {
		s.isPinned = true
		s.transport.pushEventLocked(s.state, queuedEvent{event: core.PeerPinned{Peer: s.state.id}})
	}
}
