package transport

import (
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// maxEventQueueBytes is the size of a peer's undelivered events at which the
	// transport stops reading from that peer.
	maxEventQueueBytes = 256 << 10
	// eventOverheadBytes is charged for each event, which bounds their count.
	eventOverheadBytes = 1 << 10
)

type queuedEvent struct {
	event core.Event
	bytes int
	// session is the session that a PeerConnected or PeerDisconnected event reports.
	session *session
}

// peerState exists while a peer has a session, a dial or undelivered events.
type peerState struct {
	id identity.NodeID
	// current is the open session, and reported the one that the driver knows.
	current, reported *session
	dial              *pendingDial
	events            []queuedEvent
	eventBytes        int
	// drained is signaled when eventBytes falls or current ends.
	drained sync.Cond
}

func (t *Transport) newPeerState(id identity.NodeID) *peerState {
	return &peerState{id: id, drained: sync.Cond{L: &t.mutex}}
}

func (t *Transport) ensurePeerLocked(id identity.NodeID) *peerState {
	if t.peers[id] == nil {
		t.peers[id] = t.newPeerState(id)
	}
	return t.peers[id]
}

// Ready returns a channel that has a value whenever NextEvent has an event.
func (t *Transport) Ready() <-chan struct{} { return t.ready }

// NextEvent returns an event, or nil if there is none. It never blocks. Events
// of one peer are in order, and peers alternate, so that none starves another.
func (t *Transport) NextEvent() core.Event {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.readyPeers) == 0 || t.context.Err() != nil {
		return nil
	}
	state := popFront(&t.readyPeers)
	queued := popFront(&state.events)
	state.eventBytes -= queued.bytes
	state.drained.Broadcast()
	switch queued.event.(type) {
	case core.PeerConnected:
		state.reported = queued.session
	case core.PeerDisconnected:
		state.reported, queued.session.connection.hasEvents = nil, false
		t.releaseSlotIfUnusedLocked(queued.session.connection)
	}
	if len(state.events) > 0 {
		t.readyPeers = append(t.readyPeers, state)
	} else if state != t.local && state.current == nil && state.dial == nil {
		delete(t.peers, state.id)
	}
	if len(t.readyPeers) > 0 {
		sendSignal(t.ready)
	}
	return queued.event
}

// Deliver queues an event of eventBytes for NextEvent on behalf of a protocol
// that uses GetHost. It blocks while the queue is full, until Close.
func (t *Transport) Deliver(event core.Event, eventBytes int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.local.eventBytes >= maxEventQueueBytes && t.context.Err() == nil {
		t.local.drained.Wait()
	}
	t.pushEventLocked(t.local, queuedEvent{event: event, bytes: eventBytes})
}

// reportEvent queues a measurement, unless the event queue is full.
func (t *Transport) reportEvent(event core.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.local.eventBytes < maxEventQueueBytes {
		t.pushEventLocked(t.local, queuedEvent{event: event})
	}
}

func (t *Transport) pushEventLocked(state *peerState, queued queuedEvent) {
	if len(state.events) == 0 {
		t.readyPeers = append(t.readyPeers, state)
		sendSignal(t.ready)
	}
	queued.bytes += eventOverheadBytes
	state.events = append(state.events, queued)
	state.eventBytes += queued.bytes
}

// sendSignal fills a channel of capacity 1 without blocking.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (t *Transport) getReportedSession(id identity.NodeID) *session {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.peers[id]; state != nil {
		return state.reported
	}
	return nil
}

func (t *Transport) getCurrentSession(id peer.ID) *session {
	nodeID, err := GetNodeID(id)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.peers[nodeID]; err == nil && state != nil {
		return state.current
	}
	return nil
}

// popFront removes the first element. A queue that becomes empty keeps that
// element's storage, so that a queue of one never allocates.
func popFront[T any](queue *[]T) T {
	first := (*queue)[0]
	clear((*queue)[:1])
	if len(*queue) == 1 {
		*queue = (*queue)[:0]
	} else {
		*queue = (*queue)[1:]
	}
	return first
}
