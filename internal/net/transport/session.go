package transport

import (
	"bufio"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"time"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/network"

	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxSendQueueBytes bounds the unsent frames of one peer. Exceeding it ends the session.
	maxSendQueueBytes = 4 << 20
	// messageOverheadBytes is charged for each unsent message, which bounds their count.
	messageOverheadBytes = 256
	// writeBatchBytes ends a batch of frames, so that ChunkSent for one chunk does
	// not wait for the next chunk.
	writeBatchBytes = 8 << 10
	// writeTimeout ends a session whose peer does not take one batch in this time.
	writeTimeout = time.Minute
)

var errSendQueueFull = fmt.Errorf("peer does not read: unsent messages exceed %d bytes", maxSendQueueBytes)

type queuedMessage struct {
	message     wire.Message
	frameBytes  int
	reportsSent bool
}

// session exchanges frames with one peer. It is open while it is state.current.
type session struct {
	transport  *Transport
	connection *connection
	stream     network.Stream
	peerHello  hello
	openedAt   time.Time
	state      *peerState
	prober     prober
	liveness   liveness
	// datagrams is nil unless both sides offered the datagram path.
	datagrams *datagramSession
	// reservationCleanup registers the removal of the peer's relay reservation.
	reservationCleanup sync.Once

	// The fields below are guarded by transport.mutex.
	sendQueue      []queuedMessage
	sendQueueBytes int
	// isWriting is set while a goroutine drains sendQueue. An idle session has none.
	isWriting bool
	isPinned  bool
	// observedAddress is this node's address in the peer's latest report.
	observedAddress netip.AddrPort
	// isUnresponsive is set if the last queryAddress failed.
	isUnresponsive bool
	// peerOffer is the peer's latest, and announcedOffer the latest of this node that the peer has.
	peerOffer, announcedOffer relayOffer
	// isAnnouncing is set during a call of protocolRelayOffer, so that offers arrive in order.
	isAnnouncing bool
}

func (s *session) isOpenLocked() bool { return s.state.current == s }

func (s *session) close(code network.ConnErrorCode, reason error) {
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	s.closeLocked(code, reason)
}

func (s *session) closeLocked(code network.ConnErrorCode, reason error) {
	if !s.isOpenLocked() {
		return
	}
	s.state.current, s.sendQueue, s.connection.isEnded = nil, nil, true
	s.state.drained.Broadcast()
	s.transport.pushEventLocked(s.state, queuedEvent{event: core.PeerDisconnected{Peer: s.state.id}, session: s})
	s.transport.startGoroutineLocked(func() { s.transport.closeConnection(s.connection.Conn, code, reason) })
}

// readMessages queues the peer's messages until the session ends.
func (s *session) readMessages() {
	reader := bufio.NewReaderSize(s.stream, readBufferBytes)
	for {
		message, frameBytes, err := readFrame(reader)
		if err != nil {
			code := network.ConnNoError
			if errors.Is(err, wire.ErrMalformed) {
				code = network.ConnProtocolViolation
			}
			s.close(code, err)
			return
		}
		if !s.deliverMessage(message, frameBytes) {
			return
		}
	}
}

// deliverMessage queues message, waits until the peer's event queue has
// capacity, and reports whether the session is still open.
func (s *session) deliverMessage(message wire.Message, frameBytes int) bool {
	diverted, isDiverted := message.(*wire.Diverted)
	if isDiverted && s.datagrams != nil {
		s.datagrams.receiveDiverted(diverted)
	}
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isDiverted {
		s.pushMessageLocked(message, frameBytes)
	}
	for s.isOpenLocked() && s.state.eventBytes >= maxEventQueueBytes && t.context.Err() == nil {
		s.state.drained.Wait()
	}
	return s.isOpenLocked() && t.context.Err() == nil
}

func (s *session) pushMessageLocked(message wire.Message, frameBytes int) {
	if s.isOpenLocked() {
		s.transport.traffic.countReceived(wire.GetTypeName(message), frameBytes)
		s.transport.pushEventLocked(s.state, queuedEvent{event: core.MessageReceived{Peer: s.state.id, Message: message}, bytes: frameBytes})
	}
}

func (s *session) sendOnStream(message wire.Message, reportsSent bool) {
	s.enqueueMessage(message, reportsSent)
	s.scheduleProbes()
}

func (s *session) enqueueMessage(message wire.Message, reportsSent bool) {
	frameBytes := wire.GetFrameBytes(message)
	s.transport.mutex.Lock()
	defer s.transport.mutex.Unlock()
	if !s.isOpenLocked() {
		return
	}
	s.sendQueueBytes += frameBytes + messageOverheadBytes
	if s.sendQueueBytes > maxSendQueueBytes {
		s.closeLocked(network.ConnResourceLimitExceeded, errSendQueueFull)
		return
	}
	s.sendQueue = append(s.sendQueue, queuedMessage{message, frameBytes, reportsSent})
	if !s.isWriting {
		s.isWriting = true
		s.transport.startGoroutineLocked(s.writeMessages)
	}
}

func (s *session) writeMessages() {
	var storage [16]queuedMessage
	for batch := s.takeBatch(storage[:0]); len(batch) > 0; batch = s.takeBatch(batch) {
		if err := s.writeBatch(batch); err != nil {
			s.close(network.ConnNoError, err)
			return
		}
	}
}

// takeBatch reports the messages in written as sent, and returns the next batch.
func (s *session) takeBatch(written []queuedMessage) []queuedMessage {
	t := s.transport
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, queued := range written {
		s.sendQueueBytes -= queued.frameBytes + messageOverheadBytes
		t.traffic.countSent(wire.GetTypeName(queued.message), queued.frameBytes)
		if queued.reportsSent && s.isOpenLocked() {
			t.pushEventLocked(s.state, queuedEvent{event: core.ChunkSent{Peer: s.state.id}})
		}
	}
	batch := written[:0]
	for batchBytes := 0; len(s.sendQueue) > 0 && batchBytes < writeBatchBytes; {
		queued := popFront(&s.sendQueue)
		batch = append(batch, queued)
		batchBytes += queued.frameBytes
	}
	s.isWriting = len(batch) > 0
	return batch
}

func (s *session) writeBatch(batch []queuedMessage) (err error) {
	batchBytes := 0
	for _, queued := range batch {
		batchBytes += queued.frameBytes
	}
	buffer := pool.Get(batchBytes + minWriteBytes)
	defer pool.Put(buffer)
	frames := buffer[:0]
	for _, queued := range batch {
		frames, err = wire.AppendFrame(frames, queued.message)
		if err != nil {
			s.transport.options.Logger.Error("cannot encode a message", "error", err)
			return err
		}
	}
	if err := s.stream.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err = s.stream.Write(appendPadding(frames))
	return err
}
