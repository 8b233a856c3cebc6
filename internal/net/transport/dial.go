package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/quic-go/quic-go"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// dialTimeout covers the QUIC handshake, hole punching and the hello.
	dialTimeout = 15 * time.Second
	// duplicateDelay is how long a dial whose connection was closed waits for a
	// connection that the peer dialed at the same time.
	duplicateDelay = 500 * time.Millisecond
	// maxResolvedAddressCount bounds the addresses of one name that a dial tries.
	maxResolvedAddressCount = 16
)

// pendingDial is a Dial action that has no answer yet. A new session cancels it.
type pendingDial struct {
	addresses        addressSet
	group            rendezvousGroup
	cancel           context.CancelFunc
	connectionClosed chan struct{}
	// isRefused is core.DialFailed.IsRefused for a connection that the swarm has added.
	isRefused atomic.Bool
}

func (t *Transport) startDial(action core.Dial) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	state := t.ensurePeerLocked(action.Peer)
	if state.current != nil || state.dial != nil {
		return
	}
	ctx, cancel := context.WithTimeout(t.context, dialTimeout)
	dial := &pendingDial{addresses: parseAddressSet(action.Addresses), cancel: cancel, connectionClosed: make(chan struct{}, 1)}
	dial.group.isDirectOnly = action.IsDirectOnly
	if action.IsUrgent {
		t.endpoint.shaper.markUrgent(dial.addresses.literals)
	}
	ctx, dial.group.cancelDial = context.WithCancelCause(ctx)
	state.dial = dial
	t.startGoroutineLocked(func() {
		defer cancel()
		peerID, err := t.runDial(ctx, action, dial)
		var answer core.Event = core.DialFailed{Peer: action.Peer, IsRefused: dial.isRefused.Load() || isLimitError(err)}
		if errors.Is(context.Cause(ctx), errRelayRequired) {
			answer = core.RelayRequired{Peer: action.Peer}
		}
		if t.failDial(state, dial, peerID, answer) {
			t.recordFamilyMismatch(action.Peer, dial.addresses)
			t.options.Logger.Debug("dial failed", "peer", action.Peer, "error", err)
		}
	})
}

// isLimitError reports whether err is the peer's close of a connection beyond one of its limits.
func isLimitError(err error) bool {
	closed, ok := errors.AsType[*quic.ApplicationError](err)
	return ok && closed.Remote && closed.ErrorCode == quic.ApplicationErrorCode(network.ConnResourceLimitExceeded)
}

// failDial answers dial, unless a session has answered it.
func (t *Transport) failDial(state *peerState, dial *pendingDial, peerID peer.ID, answer core.Event) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state.dial != dial {
		return false
	}
	state.dial = nil
	t.host.forgetPeer(peerID)
	t.pushEventLocked(state, queuedEvent{event: answer})
	return true
}

// getDialAddresses returns false unless a dial to id is pending.
func (t *Transport) getDialAddresses(id identity.NodeID) (addressSet, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if state := t.peers[id]; state != nil && state.dial != nil {
		return state.dial.addresses, true
	}
	return addressSet{}, false
}

// buildDialTarget returns the IP addresses that libp2p tries in parallel, with a rendezvous for each relay.
func (t *Transport) buildDialTarget(ctx context.Context, action core.Dial, dial *pendingDial) (target peer.AddrInfo, err error) {
	literals := slices.Clone(dial.addresses.literals)
	for _, relay := range dial.addresses.relays {
		added := t.endpoint.addRendezvous(ctx, &rendezvous{relay: relay, member: action.Peer, group: &dial.group})
		literals = append(literals, added.nonce.toPlaceholder())
	}
	target.Addrs = toMultiaddresses(literals)
	target.ID, err = parsePeerID(action)
	return target, err
}

// connectToTarget dials the addresses of target at once, and those of each of names when it has been
// resolved. libp2p would resolve all names first, so a silent name server would block the whole dial.
func (t *Transport) connectToTarget(ctx context.Context, target peer.AddrInfo, names []multiaddr.Multiaddr) error {
	t.host.clearAddresses(target.ID)
	if len(names) == 0 {
		return t.host.Connect(ctx, target)
	}
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, 1+len(names))
	attempts.Go(func() { results <- t.host.Connect(ctx, target) })
	for _, name := range names {
		attempts.Go(func() {
			resolved, err := t.resolveName(ctx, name, dialTimeout)
			if err == nil {
				err = t.host.Connect(ctx, peer.AddrInfo{ID: target.ID, Addrs: toMultiaddresses(resolved[:min(len(resolved), maxResolvedAddressCount)])})
			}
			results <- err
		})
	}
	var failures error
	for range cap(results) {
		err := <-results
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// runDial returns when ctx ends or no connection is left that could become a session.
func (t *Transport) runDial(ctx context.Context, action core.Dial, dial *pendingDial) (peer.ID, error) {
	target, err := t.buildDialTarget(ctx, action, dial)
	if err != nil {
		return target.ID, err
	}
	// The connection of a session that has just ended may still be in the swarm.
	for t.hasEndedConnection(target.ID) {
		select {
		case <-ctx.Done():
			return target.ID, ctx.Err()
		case <-dial.connectionClosed:
		}
	}
	if err := t.connectToTarget(ctx, target, dial.addresses.names); err != nil {
		return target.ID, err
	}
	var gracePeriod <-chan time.Time
	for {
		if gracePeriod == nil && !t.host.hasConnection(target.ID) {
			gracePeriod = time.After(duplicateDelay)
		}
		select {
		case <-ctx.Done():
			return target.ID, fmt.Errorf("wait for a session: %w", ctx.Err())
		case <-dial.connectionClosed:
		case <-gracePeriod:
			gracePeriod = nil
			if !t.host.hasConnection(target.ID) {
				return target.ID, errors.New("peer refused the connection")
			}
		}
	}
}

func (t *Transport) hasEndedConnection(peerID peer.ID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, conn := range t.host.Network().ConnsToPeer(peerID) {
		if c := t.connections[conn]; c != nil && c.isEnded {
			return true
		}
	}
	return false
}
