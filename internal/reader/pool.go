package reader

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/transport"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// maxConnections is the count above which idle connections are closed.
const maxConnections = 256

// The cost of a peer estimates when its reply would be complete.
const (
	// dialCost makes a read reuse a connection for about three whole columns
	// before it opens another.
	dialCost = 150 * time.Millisecond
	// maxPeerBitsPerSecond caps the rate expected of one peer, so that readers do
	// not all choose the few nodes with fast links.
	maxPeerBitsPerSecond = 12_500_000
	costJitter           = 20 * time.Millisecond
	// publisherCost leaves the publisher's uplink to new rounds.
	publisherCost = time.Second

	refusalPenalty      = 200 * time.Millisecond
	failurePenalty      = 2 * time.Second
	invalidReplyPenalty = time.Hour
	penaltyLifetime     = time.Minute
)

var (
	errDialFailed   = errors.New("cannot connect")
	errDisconnected = errors.New("connection closed")
)

// peer is the state of one node. The pool's mutex guards it.
type peer struct {
	id identity.NodeID
	// session is nil unless the peer is connected or being dialed.
	session      *session
	pendingBytes int
	penalty      time.Duration
	penalizedAt  time.Time
}

// session is one dial and the connection that results from it.
type session struct {
	connected, ended chan struct{}
	// err is set before ended is closed.
	err         error
	isConnected bool
	// activeAt is the time of the dial, the connection or the latest reply.
	activeAt  time.Time
	exchanges map[uint64]*exchange
}

// pool owns the transport, shares connections between requests, and routes replies.
type pool struct {
	transport *transport.Transport
	// context ends, with cause ErrClosed, when the pool closes.
	context context.Context
	cancel  context.CancelCauseFunc
	stopped chan struct{}

	mutex sync.Mutex
	// peers has at most one entry per directory record and bootstrap node.
	peers                   map[identity.NodeID]*peer
	sessionCount            int
	lastRequestID           uint64
	dialDelays, replyDelays delayEstimator
}

func startPool(endpoint *transport.Transport) *pool {
	p := &pool{
		transport: endpoint, stopped: make(chan struct{}), peers: map[identity.NodeID]*peer{}, lastRequestID: directoryRequestID,
		dialDelays: newDelayEstimator(initialDialTimeout), replyDelays: newDelayEstimator(initialReplyTimeout),
	}
	p.context, p.cancel = context.WithCancelCause(context.Background())
	go func() {
		defer close(p.stopped)
		for {
			select {
			case <-endpoint.Ready():
				p.handleNextEvent()
			case <-p.context.Done():
				return
			}
		}
	}()
	return p
}

func (p *pool) close() error {
	p.cancel(ErrClosed)
	<-p.stopped
	return p.transport.Close()
}

func (p *pool) handleNextEvent() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch event := p.transport.NextEvent().(type) {
	case core.PeerConnected:
		if s := p.ensureSession(p.ensurePeer(event.Peer)); !s.isConnected {
			p.dialDelays.addSample(time.Since(s.activeAt))
			s.isConnected, s.activeAt = true, time.Now()
			close(s.connected)
		}
	case core.DialFailed:
		p.ensurePeer(event.Peer).addPenalty(failurePenalty)
		p.endSession(p.ensurePeer(event.Peer), errDialFailed)
	case core.PeerDisconnected:
		p.endSession(p.ensurePeer(event.Peer), errDisconnected)
	case core.MessageReceived:
		p.routeMessage(p.ensurePeer(event.Peer), event.Message)
	}
}

func (p *pool) routeMessage(sender *peer, message wire.Message) {
	if ping, isPing := message.(*wire.Ping); isPing {
		p.transport.Perform(core.Send{Peer: sender.id, Message: &wire.Pong{Nonce: ping.Nonce}})
	}
	reply, hasRequestID := message.(interface{ GetRequestId() uint64 })
	if !hasRequestID || sender.session == nil {
		return
	}
	receiver := sender.session.exchanges[reply.GetRequestId()]
	if receiver == nil {
		return
	}
	if _, isResult := message.(*wire.ColumnResult); !isResult { // A result follows its chunks at once.
		p.replyDelays.addSample(time.Since(receiver.getProgressTime()))
	}
	sender.session.activeAt = time.Now()
	select {
	case receiver.inbox <- message:
	default:
		p.disconnectPeer(sender, "too many replies to one request")
	}
}

func (p *pool) ensurePeer(id identity.NodeID) *peer {
	if p.peers[id] == nil {
		p.peers[id] = &peer{id: id}
	}
	return p.peers[id]
}

func (p *pool) ensureSession(target *peer) *session {
	if target.session == nil {
		p.closeIdleConnection()
		p.sessionCount++
		target.session = &session{connected: make(chan struct{}), ended: make(chan struct{}), activeAt: time.Now(), exchanges: map[uint64]*exchange{}}
	}
	return target.session
}

func (p *pool) endSession(target *peer, err error) {
	if target.session != nil {
		target.session.err = err
		close(target.session.ended)
		target.session = nil
		p.sessionCount--
	}
}

func (p *pool) disconnectPeer(target *peer, reason string) {
	p.transport.Perform(core.Disconnect{Peer: target.id, Reason: reason})
	p.endSession(target, errDisconnected)
}

// closeIdleConnection closes the least recently used connection of a full pool.
func (p *pool) closeIdleConnection() {
	if p.sessionCount < maxConnections {
		return
	}
	var oldest *peer
	for _, candidate := range p.peers {
		s := candidate.session
		if s != nil && s.isConnected && len(s.exchanges) == 0 && (oldest == nil || s.activeAt.Before(oldest.session.activeAt)) {
			oldest = candidate
		}
	}
	if oldest != nil {
		p.disconnectPeer(oldest, "idle")
	}
}

// choosePeer returns the cheapest of candidates, which must not be empty.
func (p *pool) choosePeer(candidates []*membership.Record, replyBytes int) (best *membership.Record) {
	var bestCost time.Duration
	now := time.Now()
	for _, record := range candidates {
		if cost := p.estimateCost(record, replyBytes, now) + rand.N(costJitter); best == nil || cost < bestCost {
			best, bestCost = record, cost
		}
	}
	return best
}

func (p *pool) estimateCost(record *membership.Record, replyBytes int, now time.Time) time.Duration {
	cost := dialCost
	if known := p.peers[record.NodeID]; known != nil {
		if s := known.session; s != nil && s.isConnected {
			cost = 0
		} else if s != nil {
			cost = now.Sub(s.activeAt) / 2 // The longer a dial takes, the likelier it fails.
		}
		cost += known.getPenalty(now)
		replyBytes += known.pendingBytes
	}
	if record.IsPublisher {
		cost += publisherCost
	}
	bitsPerSecond := int64(maxPeerBitsPerSecond)
	if share := record.UplinkBitsPerSecond / 2; share > 0 {
		bitsPerSecond = min(bitsPerSecond, share)
	}
	return cost + time.Duration(8*int64(replyBytes)*1000/bitsPerSecond)*time.Millisecond
}

func (p *peer) getPenalty(now time.Time) time.Duration {
	if now.Sub(p.penalizedAt) > max(penaltyLifetime, p.penalty) {
		return 0
	}
	return p.penalty
}

// addPenalty makes a peer a later choice. It never excludes the peer.
func (p *peer) addPenalty(penalty time.Duration) {
	if now := time.Now(); penalty >= p.getPenalty(now) {
		p.penalty, p.penalizedAt = penalty, now
	}
}

func (p *pool) penalizePeer(target *peer, penalty time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target.addPenalty(penalty)
}
