package transport

import (
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/libp2p/go-libp2p/p2p/transport/quicreuse"
	"github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"
)

const (
	// QUIC's own timers only back up liveness. Its keep-alives cost a member 0.4 ms each.
	idleTimeout     = 10 * time.Minute
	keepAlivePeriod = idleTimeout / 2
	// initialWindowBytes sustains 35 Mbit/s at a round trip of 120 ms. Windows grow
	// with the reader's rate, and maxWindowBytes sustains 1 Gbit/s.
	initialWindowBytes = 512 << 10
	maxWindowBytes     = 16 << 20
	// maxStreamCount covers the session, gossipsub and control calls.
	maxStreamCount = 32
	// minPacketBytes is QUIC's least packet size. It passes an MTU of 1,280.
	minPacketBytes = 1200
	// clientHandshakeTimeout replaces QUIC's 5 s at a client, which unlike a node does not redial.
	// Other traffic can fill a node's downlink for that long.
	clientHandshakeTimeout = 8 * time.Second
)

// endpoint is the node's one UDP socket. libp2p has no option for the QUIC
// configuration, so the endpoint owns the quic.Transport and lends it to libp2p.
type endpoint struct {
	*quic.Transport
	localAddress netip.AddrPort
	manager      *quicreuse.ConnManager
	datagrams    *datagramPath
	admission    *admission
	shaper       socketShaper
	repeater     *socketRepeater
	// relayed has the connections through relays, on relaySocket.
	relayed         *quic.Transport
	relaySocket     *relaySocket
	isOwnRelay      func(netip.AddrPort) bool
	findRelaySource func(circuitToken, netip.AddrPort) netip.Addr
	// contactTimes has the last dial, punch, handshake or end of a connection for each public address.
	contactTimes *lru.Cache[netip.Addr, time.Time]
	// handshakeTimeout is how long a dial waits for a silent peer, or 0 for QUIC's default.
	handshakeTimeout time.Duration
	// rendezvous maps a placeholder address to its *rendezvous.
	rendezvous sync.Map
}

// connectionState is attached to the context of each QUIC connection.
type connectionState struct {
	isInbound bool
	// handshake is done once an inbound connection has reached admission or has closed.
	handshake       context.Context
	finishHandshake context.CancelFunc
	// isTrusted is set if the peer is a member, or the machine dialed it.
	isTrusted atomic.Bool
	// isDeclaredMember is set once the shaper has seen a packet for which isMemberHandshake is true.
	isDeclaredMember atomic.Bool
	// isAdmitted is set after isTrusted. Until then, the shaper may send allowanceBytes to an inbound peer.
	isAdmitted     atomic.Bool
	allowanceBytes atomic.Int64
}

type connectionStateKey struct{}

func getConnectionState(conn *quic.Conn) *connectionState {
	return conn.Context().Value(connectionStateKey{}).(*connectionState)
}

func (t *Transport) openEndpoint() (*endpoint, error) {
	options, socket := t.options, t.options.PacketConn
	if socket == nil {
		var err error
		socket, err = ListenUDP(options.ListenAddress)
		if err != nil {
			return nil, err
		}
	}
	e := &endpoint{
		datagrams: newDatagramPath(socket, options.IsFlushExplicit), localAddress: toAddrPort(socket.LocalAddr()),
		admission: t.admission, isOwnRelay: t.isOwnRelay, findRelaySource: t.findRelaySource,
	}
	e.shaper.origin = time.Now()
	if options.IsDialOnly {
		e.handshakeTimeout, e.repeater = clientHandshakeTimeout, newSocketRepeater(socket)
	}
	e.relaySocket = newRelaySocket(e)
	e.Transport, e.relayed = e.newQUICTransport(shareSocket(socket, e, options.Logger)), e.newQUICTransport(e.relaySocket)
	if !options.IsDialOnly {
		e.ConnectionIDLength = memberConnectionIDBytes
	}
	// With a key that survives restarts, the first packet of an old connection gets a stateless
	// reset, and the peer need not wait for a timeout. Each transport has its own: with a shared
	// key, one would give out the reset token of the other's connection (RFC 9000, section 21.11).
	const keyBytes = len(quic.StatelessResetKey{})
	resetKeys, err := hkdf.Key(sha256.New, options.PrivateKey.Seed(), nil, "colonnade/stateless-reset/v1", 2*keyBytes)
	if err != nil {
		return e, err
	}
	e.StatelessResetKey = (*quic.StatelessResetKey)(resetKeys)
	e.relayed.StatelessResetKey = (*quic.StatelessResetKey)(resetKeys[keyBytes:])
	e.contactTimes, err = lru.New[netip.Addr, time.Time](maxContactCount)
	if err != nil {
		return e, err
	}
	return e, e.lendToLibp2p()
}

func (e *endpoint) newQUICTransport(socket net.PacketConn) *quic.Transport {
	return &quic.Transport{Conn: socket, VerifySourceAddress: func(net.Addr) bool { return e.admission.isRetryRequired() }, ConnContext: e.admitHandshake}
}

func (e *endpoint) admitHandshake(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	// Any other sender could name a new dialer address each time, and pass the limits per subnet.
	if path, isRelayed := parseCircuit(client.RemoteAddr); isRelayed && !e.isOwnRelay(path.relay) {
		return nil, fmt.Errorf("%s is not a relay of this node", path.relay)
	}
	e.recordContact(toAddrPort(client.RemoteAddr).Addr())
	release, err := e.admission.handshakes.acquire(toAddrPort(client.RemoteAddr).Addr())
	if err != nil {
		return nil, err
	}
	state := &connectionState{isInbound: true}
	state.handshake, state.finishHandshake = context.WithCancel(ctx)
	context.AfterFunc(state.handshake, release)
	e.shaper.addInbound(ctx, toAddrPort(client.RemoteAddr), state)
	return context.WithValue(ctx, connectionStateKey{}, state), nil
}

// newQUICConfig keeps packets at minPacketBytes. quic-go never lowers a packet size that it
// has discovered, so the stream would stall if the path MTU fell; see journal/decisions/path-faults.md.
func newQUICConfig() *quic.Config {
	return &quic.Config{
		Versions:                       []quic.Version{quic.Version1},
		MaxIdleTimeout:                 idleTimeout,
		KeepAlivePeriod:                keepAlivePeriod,
		DisablePathMTUDiscovery:        true,
		InitialPacketSize:              minPacketBytes,
		MaxIncomingStreams:             maxStreamCount,
		MaxIncomingUniStreams:          -1,
		InitialStreamReceiveWindow:     initialWindowBytes,
		InitialConnectionReceiveWindow: initialWindowBytes,
		MaxStreamReceiveWindow:         maxWindowBytes,
		MaxConnectionReceiveWindow:     maxWindowBytes,
		// A client only sends requests, so its window never grows.
		AllowConnectionWindowIncrease: func(conn *quic.Conn, _ uint64) bool {
			return getConnectionState(conn).isTrusted.Load()
		},
	}
}

// wildcardSocket presents the socket as bound to every interface, the only kind
// that libp2p borrows. libp2p calls no other method.
type wildcardSocket struct {
	net.PacketConn
	port int
}

func (s wildcardSocket) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4zero, Port: s.port} }

func (e *endpoint) lendToLibp2p() (err error) {
	e.manager, err = quicreuse.NewConnManager(*e.StatelessResetKey, quic.TokenGeneratorKey{},
		quicreuse.OverrideListenUDP(func(string, *net.UDPAddr) (net.PacketConn, error) { return nil, net.ErrClosed }))
	if err != nil {
		return err
	}
	for _, family := range []string{"udp4", "udp6"} {
		if _, err := e.manager.LendTransport(family, e, wildcardSocket{e.Conn, int(e.getWildcardPort())}); err != nil {
			return err
		}
		// This reference is never released: libp2p returns a transport that has none.
		if _, err := e.manager.TransportForDial(family, nil); err != nil {
			return err
		}
	}
	return nil
}

// getWildcardPort is 0 for a socket that is bound to one address. libp2p refuses to dial
// this port on any address of the host, and other nodes may listen on the other addresses.
func (e *endpoint) getWildcardPort() uint16 {
	if !e.localAddress.Addr().IsUnspecified() {
		return 0
	}
	return e.localAddress.Port()
}

func (e *endpoint) getListenAddress() multiaddr.Multiaddr {
	return multiaddr.StringCast(FormatAddress(netip.AddrPortFrom(netip.IPv4Unspecified(), e.getWildcardPort())))
}

// Dial implements quicreuse.QUICTransport. It offers only X25519, so that each
// side's first flight fits one packet. Go's default adds an ML-KEM key share,
// which protects only confidentiality, and sessions carry only public data.
func (e *endpoint) Dial(ctx context.Context, address net.Addr, tlsConfig *tls.Config, _ *quic.Config) (*quic.Conn, error) {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.CurvePreferences = []tls.CurveID{tls.X25519}
	path, err := e.resolvePath(ctx, address)
	if err != nil {
		return nil, err
	}
	dialer := e.Transport
	if _, isRelayed := parseCircuit(path); isRelayed {
		dialer = e.relayed
	}
	e.recordContact(toAddrPort(path).Addr())
	config := newQUICConfig()
	config.HandshakeIdleTimeout = e.handshakeTimeout
	conn, err := dialer.Dial(context.WithValue(ctx, connectionStateKey{}, &connectionState{}), path, tlsConfig, config)
	if err != nil {
		e.repeater.removePackets(path)
	}
	return conn, err
}

// Listen implements quicreuse.QUICTransport.
func (e *endpoint) Listen(tlsConfig *tls.Config, _ *quic.Config) (quicreuse.QUICListener, error) {
	direct, directError := e.Transport.Listen(tlsConfig, newQUICConfig())
	relayed, relayedError := e.relayed.Listen(tlsConfig, newQUICConfig())
	if err := errors.Join(directError, relayedError); err != nil {
		return nil, fmt.Errorf("listen on %s: %w", e.localAddress, err)
	}
	return startListener(direct, relayed), nil
}

func (e *endpoint) close() error {
	defer e.datagrams.timer.Close()
	var err error
	if e.manager != nil {
		err = e.manager.Close()
	}
	return errors.Join(err, e.relaySocket.Close(), e.relayed.Close(), e.Close(), e.Conn.Close())
}
