package transport

import (
	"context"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	blankhost "github.com/libp2p/go-libp2p/p2p/host/blank"
	"github.com/libp2p/go-libp2p/p2p/host/eventbus"
	"github.com/libp2p/go-libp2p/p2p/host/peerstore/pstoremem"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	libp2pquic "github.com/libp2p/go-libp2p/p2p/transport/quic"
	"github.com/multiformats/go-multistream"
)

// sessionHost is a libp2p host without identify, NAT traversal, a connection manager
// or a resource manager. The hello and admission replace them, without their
// traffic and without limits that treat many members on one address as an attack.
type sessionHost struct {
	*blankhost.BlankHost
	transport  *Transport
	swarm      *swarm.Swarm
	identified event.Emitter
}

func newSessionHost(t *Transport) (*sessionHost, error) {
	key, err := crypto.UnmarshalEd25519PrivateKey(t.options.PrivateKey)
	if err != nil {
		return nil, err
	}
	peerID, err := peer.IDFromPrivateKey(key)
	if err != nil {
		return nil, err
	}
	quicTransport, err := libp2pquic.NewTransport(key, t.endpoint.manager, nil, nil, nil,
		libp2pquic.WithTLSIdentityOption(libp2ptls.WithCertTemplate(newCertificateTemplate())))
	if err != nil {
		return nil, err
	}
	bus := eventbus.NewBus()
	h := &sessionHost{transport: t}
	h.identified, err = bus.Emitter(new(event.EvtPeerIdentificationCompleted))
	if err != nil {
		return nil, err
	}
	peers, err := pstoremem.NewPeerstore()
	if err != nil {
		return nil, err
	}
	h.swarm, err = swarm.NewSwarm(peerID, peers, bus, swarm.WithDialRanker(swarm.NoDelayDialRanker), swarm.WithConnectionGater(&addressGater{transport: t}),
		swarm.WithDialTimeout(dialTimeout), swarm.WithDialTimeoutLocal(dialTimeout),
		swarm.WithUDPBlackHoleSuccessCounter(nil), swarm.WithIPv6BlackHoleSuccessCounter(nil))
	if err != nil {
		return nil, errors.Join(err, peers.Close())
	}
	if err := errors.Join(peers.AddPrivKey(peerID, key), h.swarm.AddTransport(quicTransport)); err != nil {
		return nil, errors.Join(err, h.Close())
	}
	h.BlankHost = blankhost.NewBlankHost(h.swarm, blankhost.WithEventBus(bus))
	h.swarm.SetStreamHandler(h.negotiateStream)
	return h, nil
}

// newCertificateTemplate is valid at any time, so that no handshake depends on a
// clock. The identity key's signature authenticates a certificate, not its dates.
func newCertificateTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: "colonnade"},
		NotBefore: time.Date(1900, time.January, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:  time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
}

// Close implements host.Host.
func (h *sessionHost) Close() error { return errors.Join(h.swarm.Close(), h.swarm.Peerstore().Close()) }

// clearAddresses also resets libp2p's dial backoff, since the machine has its own.
func (h *sessionHost) clearAddresses(id peer.ID) {
	h.swarm.Backoff().Clear(id)
	h.Peerstore().ClearAddrs(id)
}

// Connect implements host.Host. Concurrent calls for one peer add their addresses to one dial.
func (h *sessionHost) Connect(ctx context.Context, target peer.AddrInfo) error {
	h.Peerstore().AddAddrs(target.ID, target.Addrs, dialTimeout)
	_, err := h.swarm.DialPeer(ctx, target.ID)
	return err
}

// NewStream implements host.Host. It prefers the connection of the peer's
// session, since any other may be about to close, and never dials.
func (h *sessionHost) NewStream(ctx context.Context, id peer.ID, protocols ...protocol.ID) (network.Stream, error) {
	var stream network.Stream
	var err error
	if s := h.transport.getCurrentSession(id); s != nil {
		stream, err = s.connection.NewStream(ctx)
	} else {
		stream, err = h.swarm.NewStream(network.WithNoDial(ctx, "only the machine dials"), id)
	}
	if err != nil {
		return nil, err
	}
	timer := time.AfterFunc(sessionTimeout, func() { _ = stream.Reset() })
	defer timer.Stop()
	selected, err := multistream.SelectOneOf(protocols, stream)
	if err != nil {
		return nil, errors.Join(err, stream.Reset())
	}
	return countedStream{stream, h.transport}, stream.SetProtocol(selected)
}

func (h *sessionHost) negotiateStream(stream network.Stream) {
	timer := time.AfterFunc(sessionTimeout, func() { _ = stream.Reset() })
	protocolID, handleStream, err := h.Mux().Negotiate(stream)
	handled := stream
	if protocolID != h.transport.protocolID {
		handled = countedStream{stream, h.transport}
	}
	if !timer.Stop() || err != nil || handleStream(protocolID, handled) != nil {
		_ = stream.Reset()
	}
}

// announcePeer tells gossipsub about a session. All nodes of a network run the
// same protocols, so this node's list stands for the peer's.
func (h *sessionHost) announcePeer(conn network.Conn) {
	// Emit fails only on an emitter that is closed, and this one never is.
	_ = h.identified.Emit(event.EvtPeerIdentificationCompleted{Peer: conn.RemotePeer(), Conn: conn, Protocols: h.Mux().Protocols()})
}

func (h *sessionHost) hasConnection(id peer.ID) bool { return len(h.swarm.ConnsToPeer(id)) > 0 }

// forgetPeer frees what libp2p stores about a peer that has no connection.
func (h *sessionHost) forgetPeer(id peer.ID) {
	if id != "" && id != h.ID() && !h.hasConnection(id) {
		h.clearAddresses(id)
		h.Peerstore().RemovePeer(id)
	}
}
