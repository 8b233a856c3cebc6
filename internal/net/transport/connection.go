package transport

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/quic-go/quic-go"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// sessionTimeout is how long a connection may exist without a session.
	sessionTimeout = 10 * time.Second
	// maxConnectionsPerPeer leaves capacity for simultaneous dials to several
	// addresses, a relayed connection and the connection of an earlier process.
	maxConnectionsPerPeer = 8
)

var errSessionTimeout = fmt.Errorf("no session within %s", sessionTimeout)

// connection is an admitted libp2p connection. Its mutable fields are guarded
// by Transport.mutex.
type connection struct {
	network.Conn
	nodeID identity.NodeID
	quic   *quic.Conn
	// isRelayed is set if the connection's packets pass through a relay.
	isRelayed bool
	// quota is the one that an inbound connection counts toward, or nil.
	quota *quota
	// releaseSlot returns the capacity that an inbound connection took.
	releaseSlot   func()
	sessionTimer  *time.Timer
	expectsStream bool
	// isEnded is set once the session on this connection has ended.
	isEnded bool
	// hasEvents is set from the session's start until NextEvent returns its PeerDisconnected.
	hasEvents bool
}

// addConnection admits or refuses a new connection. The swarm calls it before
// it accepts a stream.
func (t *Transport) addConnection(swarm network.Network, conn network.Conn) {
	inner := getQUICConnection(conn)
	if getConnectionState(inner).isInbound {
		getConnectionState(inner).finishHandshake()
	}
	c, err := t.admitConnection(conn, inner, len(swarm.ConnsToPeer(conn.RemotePeer())))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.startGoroutineLocked(func() { t.closeConnection(conn, network.ConnResourceLimitExceeded, err) })
		return
	}
	t.connections[conn] = c
	c.sessionTimer = time.AfterFunc(sessionTimeout, func() { t.closeConnection(conn, network.ConnNoError, errSessionTimeout) })
	if !c.expectsStream {
		t.startGoroutineLocked(func() { t.openSession(c) })
	}
}

func (t *Transport) admitConnection(conn network.Conn, inner *quic.Conn, peerConnectionCount int) (*connection, error) {
	nodeID, err := GetNodeID(conn.RemotePeer())
	if err != nil {
		return nil, err
	}
	if nodeID == t.nodeID {
		return nil, errors.New("peer uses this node's identity")
	}
	if peerConnectionCount > maxConnectionsPerPeer {
		return nil, fmt.Errorf("peer has more than %d connections", maxConnectionsPerPeer)
	}
	c := &connection{Conn: conn, nodeID: nodeID, quic: inner, releaseSlot: func() {}}
	_, c.isRelayed = parseCircuit(inner.RemoteAddr())
	state, isMember := getConnectionState(inner), t.options.IsMember(nodeID)
	c.expectsStream = state.isInbound
	if state.isInbound {
		c.quota, c.releaseSlot, err = t.admission.admitPeer(isMember, c.getRemoteAddress().Addr())
		if err != nil && !isMember {
			t.reportEvent(core.ConnectionRefused{ReceivedBytes: int(inner.ConnectionStats().BytesReceived)})
		}
		if err != nil {
			return nil, err
		}
	}
	state.isTrusted.Store(isMember || !state.isInbound)
	state.isAdmitted.Store(true)
	return c, nil
}

// getRemoteAddress returns the peer's current address. The dialer of a relayed
// connection knows only the relay's.
func (c *connection) getRemoteAddress() netip.AddrPort {
	address := c.quic.RemoteAddr()
	if c.isRelayed && !getConnectionState(c.quic).isInbound {
		path, _ := parseCircuit(address)
		return path.relay
	}
	return toAddrPort(address)
}

func getQUICConnection(conn network.Conn) (inner *quic.Conn) {
	if !conn.As(&inner) {
		panic("the swarm has a connection that is not QUIC")
	}
	return inner
}

func (t *Transport) removeConnection(_ network.Network, conn network.Conn) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c := t.connections[conn]; c != nil {
		delete(t.connections, conn)
		c.sessionTimer.Stop()
		t.endpoint.recordContact(c.getRemoteAddress().Addr())
		t.releaseSlotIfUnusedLocked(c)
		if state := t.peers[c.nodeID]; state != nil && state.dial != nil {
			if isLimitError(context.Cause(c.quic.Context())) {
				state.dial.isRefused.Store(true)
			}
			sendSignal(state.dial.connectionClosed)
			return
		}
	}
	t.host.forgetPeer(conn.RemotePeer())
}

// releaseSlotIfUnusedLocked frees the capacity of a connection that is closed and
// has no events left. Limits thus also bounds the queued events and the driver's
// peers when peers connect faster than the driver handles their messages.
func (t *Transport) releaseSlotIfUnusedLocked(c *connection) {
	if t.connections[c.Conn] == nil && !c.hasEvents {
		c.releaseSlot()
	}
}

func (t *Transport) closeConnection(conn network.Conn, code network.ConnErrorCode, reason error) {
	if duplicate, ok := errors.AsType[duplicateIdentityError](reason); ok {
		// libp2p's own method cannot send a reason. This one only returns nil.
		_ = getQUICConnection(conn).CloseWithError(quic.ApplicationErrorCode(codeDuplicateIdentity), duplicate.address.String())
	}
	err := conn.CloseWithError(code)
	t.options.Logger.Debug("closed connection", "address", conn.RemoteMultiaddr(), "reason", errors.Join(reason, err))
}
