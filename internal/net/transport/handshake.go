package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multistream"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// The QUIC client opens the session stream, and each side sends a hello. The
// side with the lower node ID then either sends confirmationByte or closes the
// connection as a duplicate. One side decides, so simultaneous dials end with
// the same session at both.
const (
	confirmationByte = 1
	// duplicateWindow is the age up to which a session is preferred to a second
	// connection from the same process. A peer that connects later has lost it.
	duplicateWindow = 5 * time.Second
)

var (
	errDuplicate = errors.New("another connection to the peer is in use")
	errReplaced  = errors.New("peer opened a new connection")
)

// openSession runs a session on a connection whose QUIC client is this node.
func (t *Transport) openSession(connection *connection) {
	stream, err := connection.NewStream(context.Background())
	if err != nil {
		t.closeConnection(connection.Conn, network.ConnNoError, err)
		return
	}
	// The lazy negotiation shares its round trip with the hello.
	t.runSession(connection, stream, multistream.NewMSSelect(stream, t.protocolID))
}

// acceptSession runs a session on a stream that the peer opened.
func (t *Transport) acceptSession(stream network.Stream) {
	t.mutex.Lock()
	connection := t.connections[stream.Conn()]
	isExpected := connection != nil && connection.expectsStream
	if isExpected {
		connection.expectsStream = false
	}
	t.mutex.Unlock()
	if connection == nil { // The stream has overtaken the close of a refused connection.
		t.closeConnection(stream.Conn(), network.ConnResourceLimitExceeded, errors.New("connection is not admitted"))
		return
	}
	if !isExpected {
		t.closeConnection(stream.Conn(), network.ConnProtocolViolation, errors.New("unexpected session stream"))
		return
	}
	t.runSession(connection, stream, stream)
}

func (t *Transport) runSession(connection *connection, stream network.Stream, negotiated io.ReadWriter) {
	s := &session{transport: t, connection: connection, stream: stream}
	context.AfterFunc(connection.quic.Context(), func() { t.checkCloseReason(connection) })
	if t.options.EnableDatagrams && !connection.isRelayed {
		datagrams, err := t.endpoint.datagrams.openSession(s)
		if err != nil {
			t.closeConnection(connection.Conn, network.ConnNoError, err)
			return
		}
		defer datagrams.close()
		s.datagrams = datagrams
	}
	if err := s.exchangeHellos(negotiated); err != nil {
		code := network.ConnProtocolNegotiationFailed
		switch {
		case errors.Is(err, errDuplicate):
			code = network.ConnSupplanted
		case isParameterMismatch(err):
			code = codeParameterMismatch
			t.recordParameterMismatch(connection)
		case isProtocolRefused(err) && !getConnectionState(connection.quic).isInbound:
			t.probeProtocolVersion(connection)
		}
		t.closeConnection(connection.Conn, code, err)
		return
	}
	if s.datagrams != nil {
		s.datagrams.start()
	}
	if s.isObserver() {
		sendSignal(t.addressInputChanged)
		defer sendSignal(t.addressInputChanged)
	}
	t.host.announcePeer(connection.Conn)
	s.readMessages()
}

func (s *session) exchangeHellos(negotiated io.ReadWriter) (err error) {
	t := s.transport
	stopProbes := s.connection.startHelloProbes()
	defer stopProbes()
	own := s.newHello()
	s.announcedOffer = own.relayOffer
	if _, err := negotiated.Write(own.encode()); err != nil {
		return fmt.Errorf("write hello: %w", err)
	}
	s.peerHello, err = readHello(negotiated)
	if err != nil {
		return err
	}
	if err := own.checkParameters(s.peerHello); err != nil {
		return err
	}
	if !s.peerHello.hasFlag(flagDatagrams) {
		s.datagrams = nil
	}
	isDeciding := bytes.Compare(t.nodeID[:], s.connection.nodeID[:]) < 0
	if !isDeciding {
		var confirmation [1]byte
		if _, err := io.ReadFull(s.stream, confirmation[:]); err != nil {
			return fmt.Errorf("read confirmation: %w", err)
		}
		if confirmation[0] != confirmationByte {
			return fmt.Errorf("confirmation is %d, expected %d", confirmation[0], confirmationByte)
		}
	}
	s.recordPrivatePath()
	return s.activate(isDeciding)
}

// activate makes s the peer's session, in place of any other.
func (s *session) activate(isDeciding bool) error {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.connections[s.connection.Conn] == nil {
		return network.ErrNoConn
	}
	if err := s.admitNodeLocked(); err != nil {
		return err
	}
	s.state = t.ensurePeerLocked(s.connection.nodeID)
	if previous := s.state.current; previous != nil {
		if err := s.replacePreviousLocked(previous, isDeciding); err != nil {
			return err
		}
	}
	s.observedAddress, s.peerOffer = s.peerHello.observedAddress, s.peerHello.relayOffer
	s.connection.sessionTimer.Stop()
	t.versionMismatch.clearForPeer(s.state.id)
	t.familyMismatch.clearForPeer(s.state.id)
	s.state.current, s.openedAt, s.connection.hasEvents = s, time.Now(), true
	if s.state.dial != nil {
		s.state.dial.cancel()
		s.state.dial = nil
	}
	connected := core.PeerConnected{
		Peer: s.state.id, RoundTrip: getMeasuredRoundTrip(s.connection.quic.ConnectionStats()), IsRelayed: s.connection.isRelayed,
	}
	if s.connection.quota == &t.admission.clients {
		connected.Quota = t.GetLimits().GetClientQuota(s.connection.getRemoteAddress().Addr())
	}
	t.pushEventLocked(s.state, queuedEvent{event: connected, session: s})
	if isDeciding {
		// Messages wait in sendQueue until the confirmation is written.
		s.isWriting = true
		t.startGoroutineLocked(s.writeConfirmation)
	}
	return nil
}

func (s *session) writeConfirmation() {
	if _, err := s.stream.Write([]byte{confirmationByte}); err != nil {
		s.close(network.ConnNoError, err)
		return
	}
	s.writeMessages()
}
