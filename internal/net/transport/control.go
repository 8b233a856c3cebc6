package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A control call is one request and one reply on a stream of its own, on a session's connection.
const (
	// protocolAddress replies with the caller's address, followed by the request.
	protocolAddress protocol.ID = "/colonnade/address/1"
	// protocolReserve makes the callee a relay for the caller until their session ends.
	protocolReserve protocol.ID = "/colonnade/reserve/1"
	// protocolRelayOffer carries the caller's new relayOffer.
	protocolRelayOffer protocol.ID = "/colonnade/relay-offer/1"
	// protocolDuplicate carries the address of another process with the callee's identity.
	protocolDuplicate protocol.ID = "/colonnade/duplicate/1"
	// protocolDialBack carries a nonce and a public address, to which the callee sends the nonce from another port.
	protocolDialBack protocol.ID = "/colonnade/dial-back/1"
	// protocolDelegate carries the same, which the callee passes to a third node. The reply is that node's address.
	protocolDelegate protocol.ID = "/colonnade/delegate/1"

	controlTimeout = 5 * time.Second
	// maxControlBytes bounds a request and a reply. It exceeds the largest packet.
	maxControlBytes = 1500
)

func (t *Transport) registerControlHandlers() {
	for id, handleCall := range map[protocol.ID]func(*session, []byte) (reply []byte, ok bool){
		protocolAddress: (*session).handleAddressCall, protocolReserve: (*session).handleReserveCall,
		protocolDuplicate: (*session).handleDuplicateCall, protocolDialBack: (*session).handleDialBackCall,
		protocolDelegate: (*session).handleDelegateCall, protocolRelayOffer: (*session).handleRelayOfferCall,
	} {
		t.host.SetStreamHandler(id, func(stream network.Stream) {
			if err := t.answerCall(stream, handleCall); err != nil {
				t.options.Logger.Debug("control call failed", "protocol", id, "error", errors.Join(err, stream.Reset()))
			}
		})
	}
}

func (t *Transport) answerCall(stream network.Stream, handleCall func(*session, []byte) ([]byte, bool)) error {
	if err := stream.SetDeadline(time.Now().Add(controlTimeout)); err != nil {
		return err
	}
	// The further byte makes it wait for the end of a request of maxControlBytes. Closing
	// the stream before that would fail the caller's CloseWrite.
	request, err := io.ReadAll(io.LimitReader(stream, maxControlBytes+1))
	if err != nil {
		return err
	}
	s := t.getCurrentSession(stream.Conn().RemotePeer())
	if s == nil || s.connection.Conn != stream.Conn() {
		return errors.New("connection has no session")
	}
	reply, ok := handleCall(s, request)
	if !ok {
		return errors.New("request is refused")
	}
	_, err = stream.Write(reply)
	return errors.Join(err, stream.Close())
}

// callPeer returns an error if the peer refuses request or does not reply within controlTimeout.
func (s *session) callPeer(id protocol.ID, request []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.transport.context, controlTimeout)
	defer cancel()
	stream, err := s.connection.NewStream(ctx)
	if err != nil {
		return nil, err
	}
	// The reset ends a blocked call, and frees the stream after any error. It returns nil.
	cancelReset := context.AfterFunc(ctx, func() { _ = stream.Reset() })
	negotiated := multistream.NewMSSelect(stream, id)
	if _, err := negotiated.Write(request); err != nil {
		return nil, err
	}
	if err := stream.CloseWrite(); err != nil {
		return nil, err
	}
	reply, err := io.ReadAll(io.LimitReader(negotiated, maxControlBytes))
	if err == nil && len(reply) < maxControlBytes {
		cancelReset()
	}
	return reply, err
}

func (s *session) handleAddressCall(request []byte) ([]byte, bool) {
	return append(appendAddress(nil, s.connection.getRemoteAddress()), request...), true
}

// queryAddress updates and returns this node's address as the peer sees it.
// paddingBytes are sent in each direction.
func (s *session) queryAddress(paddingBytes int) (netip.AddrPort, error) {
	reply, err := s.callPeer(protocolAddress, make([]byte, paddingBytes))
	if err == nil && len(reply) < addressBytes {
		err = fmt.Errorf("address reply has %d bytes, expected at least %d", len(reply), addressBytes)
	}
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.isUnresponsive = err != nil
	if err == nil {
		s.observedAddress = decodeAddress(reply)
	}
	return s.observedAddress, err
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
