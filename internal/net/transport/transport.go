package transport

import (
	"context"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// Transport is one node's network endpoint. It is safe for concurrent use.
type Transport struct {
	options    Options
	nodeID     identity.NodeID
	protocolID protocol.ID
	// incarnation distinguishes this process from earlier ones with the same key.
	incarnation uint64
	startedAt   time.Time
	endpoint    *endpoint
	relay       *relayServer
	host        *sessionHost
	admission   *admission
	notifiee    network.Notifiee
	// isUnfiltered is set on a listening node that has found neither NAT nor a firewall.
	isUnfiltered atomic.Bool
	isStarved    atomic.Bool
	// hasPrivatePath is set by recordPrivatePath, and once a name in the network file has resolved to a private address.
	hasPrivatePath atomic.Bool
	// parameterMismatchCount is Status.ParameterMismatchCount.
	parameterMismatchCount atomic.Uint64
	// addressInputChanged tells the address manager of a new port mapping or a change of observers.
	addressInputChanged chan struct{}

	context    context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	closeOnce  sync.Once
	closeError error

	// mutex guards the fields below and every peerState.
	mutex       sync.Mutex
	peers       map[identity.NodeID]*peerState
	connections map[network.Conn]*connection
	readyPeers  []*peerState
	// local holds the events that belong to no peer.
	local    *peerState
	location location
	traffic  trafficCounters
	ready    chan struct{}
	// duplicateAddress is the latest report of another process with this identity.
	duplicateAddress    netip.AddrPort
	duplicateReportedAt time.Time
	// versionMismatch is Status.IncompatibleVersion, and familyMismatch is Status.MissingFamily.
	versionMismatch mismatch[int]
	familyMismatch  mismatch[string]
}

// Open binds the socket and starts accepting connections. Unless the transport
// is dial-only, its first event is AddressesChanged.
func Open(options Options) (*Transport, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	t := &Transport{
		options:             options,
		nodeID:              identity.DeriveNodeID(options.PrivateKey.Public().(ed25519.PublicKey)),
		protocolID:          formatProtocolID(options.NetworkID, ProtocolVersion),
		incarnation:         rand.Uint64(),
		admission:           newAdmission(options.Limits),
		peers:               map[identity.NodeID]*peerState{},
		connections:         map[network.Conn]*connection{},
		ready:               make(chan struct{}, 1),
		location:            location{reachability: ReachabilityLocal},
		startedAt:           time.Now(),
		addressInputChanged: make(chan struct{}, 1),
	}
	t.local = t.newPeerState(t.nodeID)
	t.context, t.cancel = context.WithCancel(context.Background())
	if err := t.startServices(); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	// This follows Listen, because it starts reading the socket.
	t.goroutines.Go(t.readRelayPackets)
	return t, nil
}

func (t *Transport) startServices() (err error) {
	t.endpoint, err = t.openEndpoint()
	if err != nil {
		return err
	}
	t.relay = newRelayServer(t.options.Limits, t.endpoint.writePacket)
	t.host, err = newSessionHost(t)
	if err != nil {
		return err
	}
	t.host.SetStreamHandler(t.protocolID, t.acceptSession)
	t.registerControlHandlers()
	t.notifiee = &network.NotifyBundle{ConnectedF: t.addConnection, DisconnectedF: t.removeConnection}
	t.host.Network().Notify(t.notifiee)
	t.goroutines.Go(t.monitorSessions)
	if t.options.IsDialOnly {
		return nil
	}
	if err := t.startAddressManager(); err != nil {
		return err
	}
	t.goroutines.Go(func() { t.admission.pauses.run(t.context) })
	return t.host.Network().Listen(t.endpoint.getListenAddress())
}

// Close closes every connection and the socket. No event follows it.
func (t *Transport) Close() error {
	t.closeOnce.Do(func() {
		t.mutex.Lock()
		t.cancel()
		t.local.drained.Broadcast()
		for _, state := range t.peers {
			state.drained.Broadcast()
		}
		t.mutex.Unlock()
		if t.host != nil {
			t.SetShapingRate(0) // The packets that close the connections cannot wait.
			t.closeError = t.host.Close()
		}
		t.goroutines.Wait()
		if t.endpoint != nil {
			t.closeError = errors.Join(t.closeError, t.endpoint.close())
		}
	})
	return t.closeError
}

// Perform executes Send, SendChunk, Dial and Disconnect, and reports whether
// action was one of them. It never blocks.
func (t *Transport) Perform(action core.Action) bool {
	switch action := action.(type) {
	case core.Send:
		t.sendMessage(action.Peer, action.Message, action.ReportsSent, 0)
	case core.SendChunk:
		t.sendMessage(action.Peer, wire.NewChunk(action.Chunk, action.RequestID), true, action.PacingRate)
	case core.Dial:
		t.startDial(action)
	case core.Disconnect:
		if session := t.getReportedSession(action.Peer); session != nil {
			session.close(network.ConnNoError, errors.New(action.Reason))
		}
	default:
		return false
	}
	return true
}

func (t *Transport) sendMessage(peer identity.NodeID, message wire.Message, reportsSent bool, pacingRate int64) {
	session := t.getReportedSession(peer)
	switch lane, isDatagram := wire.GetLane(message); {
	case session == nil:
	case isDatagram && session.datagrams != nil:
		session.datagrams.sendMessage(lane, message, reportsSent, pacingRate)
	default:
		session.sendOnStream(message, reportsSent)
	}
}

// GetNodeID returns this node's ID.
func (t *Transport) GetNodeID() identity.NodeID { return t.nodeID }

// GetAddresses returns the addresses of the latest AddressesChanged. The caller
// must not modify them.
func (t *Transport) GetAddresses() []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.location.addresses
}

// GetHost returns the libp2p host, for protocols that share the connections.
// The host announces each session as an identified peer, and never dials for a stream.
func (t *Transport) GetHost() host.Host { return t.host }

// startGoroutineLocked runs function in a goroutine that Close waits for, unless
// Close has begun.
func (t *Transport) startGoroutineLocked(function func()) {
	if t.context.Err() == nil {
		t.goroutines.Go(function)
	}
}
