package remote

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// The limit on concurrent dials starts at initialDialLimit, and doubles after each dialBatchDelay without an event.
	initialDialLimit = 8
	dialBatchDelay   = 400 * time.Millisecond
	// maxVisitCount bounds the successful visits of VisitBootstrapNodes.
	maxVisitCount = 3
	// Each page of the registry, of records or of join requests renews visitTimeout, until a visit has taken maxVisitDuration.
	visitTimeout, maxVisitDuration = 30 * time.Second, 5 * time.Minute
	// extraDialTimeout is the wait for each further node after a successful visit.
	extraDialTimeout = 500 * time.Millisecond
)

// ErrUnreachable reports that no bootstrap node accepted a connection.
var ErrUnreachable = errors.New("no bootstrap node is reachable")

// ErrConflict ends the visits, and is their result even if an earlier one has succeeded.
var ErrConflict = errors.New("the registry key has signed conflicting changes")

// VisitBootstrapNodes calls visit for one bootstrap node after another, in the
// order in which they connect, until a call succeeds. It then visits up to two
// more that connect soon, since one may be stale or cut off from the members.
// It returns nil if any call succeeded.
func VisitBootstrapNodes(ctx context.Context, file *network.File, visit func(context.Context, Connection) error) error {
	return VisitBootstrapNodesFrom(ctx, nil, file, visit)
}

// VisitBootstrapNodesFrom is VisitBootstrapNodes over conn, which it closes. A
// nil conn selects a new socket.
func VisitBootstrapNodesFrom(ctx context.Context, conn net.PacketConn, file *network.File, visit func(context.Context, Connection) error) error {
	return visitNodes(ctx, transport.Options{NetworkID: file.NetworkID, ParametersDigest: file.GetDigest(), PacketConn: conn}, file.Bootstrap, initialDialLimit, visit)
}

// visitNodes starts with dialLimit concurrent dials.
func visitNodes(ctx context.Context, options transport.Options, nodes []network.BootstrapNode, dialLimit int, visit func(context.Context, Connection) error) error {
	c := &bootstrapConnection{nodes: nodes, undialed: slices.Clone(nodes), dialLimit: dialLimit, redialDeadline: time.Now().Add(visitTimeout)}
	rand.Shuffle(len(c.undialed), func(i, j int) { c.undialed[i], c.undialed[j] = c.undialed[j], c.undialed[i] })
	options.IsDialOnly = true
	opened, err := transport.Open(options)
	if err != nil {
		return err
	}
	defer opened.Close()
	c.transport = opened
	err = fmt.Errorf("%w (the network file lists %d)", ErrUnreachable, len(nodes))
	for successCount := 0; successCount < maxVisitCount && ctx.Err() == nil && !errors.Is(err, ErrConflict); {
		if successCount == 0 {
			c.waitForConnection(ctx)
		} else {
			dialContext, cancel := context.WithTimeout(ctx, extraDialTimeout)
			c.waitForConnection(dialContext)
			cancel()
		}
		if len(c.connected) == 0 {
			break
		}
		c.current, c.connected, c.isClosed = c.connected[0], c.connected[1:], false
		if visitError := c.runVisit(ctx, visit); visitError == nil {
			successCount, err = successCount+1, nil
		} else if successCount == 0 || errors.Is(visitError, ErrConflict) {
			err = fmt.Errorf("bootstrap node %s: %w", c.current, visitError)
		}
	}
	if err != nil && ctx.Err() != nil {
		return ctx.Err()
	}
	if refusal := opened.GetStatus().GetRefusal(); refusal != nil && errors.Is(err, ErrUnreachable) {
		return fmt.Errorf("%w: %w", err, refusal)
	}
	return err
}

func (c *bootstrapConnection) runVisit(ctx context.Context, visit func(context.Context, Connection) error) error {
	ctx, cancel := context.WithTimeout(ctx, maxVisitDuration)
	defer cancel()
	c.receiveDeadline = time.Now().Add(visitTimeout)
	return visit(ctx, c)
}

// bootstrapConnection is a Connection to the current one of several bootstrap nodes.
type bootstrapConnection struct {
	transport                   *transport.Transport
	nodes, undialed             []network.BootstrapNode
	pendingDialCount, dialLimit int
	// connected lists the nodes that are connected and not yet visited.
	connected []identity.NodeID
	current   identity.NodeID
	// isClosed is set once current has disconnected.
	isClosed bool
	// A node that is at its connection limit is dialed again until redialDeadline.
	redialDeadline time.Time
	// receiveDeadline bounds Receive.
	receiveDeadline time.Time
}

// waitForConnection returns once a node is connected, every dial has failed, or ctx ends.
func (c *bootstrapConnection) waitForConnection(ctx context.Context) {
	for dialLimit := c.dialLimit; len(c.connected) == 0; {
		for ; len(c.undialed) > 0 && c.pendingDialCount < dialLimit; c.undialed = c.undialed[1:] {
			node := c.undialed[0]
			c.transport.Perform(core.Dial{Peer: node.GetNodeID(), PublicKey: node.PublicKey, Addresses: node.Addresses})
			c.pendingDialCount++
		}
		if c.pendingDialCount == 0 {
			return
		}
		batchContext, cancel := context.WithTimeout(ctx, dialBatchDelay)
		_, err := c.readEvent(batchContext)
		cancel()
		if ctx.Err() != nil {
			return
		}
		if err != nil && len(c.undialed) > 0 {
			dialLimit *= 2
		}
	}
}

// readEvent waits for an event, which may be nil, and tracks the connections.
func (c *bootstrapConnection) readEvent(ctx context.Context) (core.Event, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-c.transport.Ready():
	}
	event := c.transport.NextEvent()
	switch event := event.(type) {
	case core.PeerConnected:
		c.pendingDialCount--
		c.connected = append(c.connected, event.Peer)
	case core.DialFailed:
		c.pendingDialCount--
		if event.IsRefused && time.Now().Before(c.redialDeadline) {
			index := slices.IndexFunc(c.nodes, func(node network.BootstrapNode) bool { return node.GetNodeID() == event.Peer })
			c.undialed = append(c.undialed, c.nodes[index])
		}
	case core.PeerDisconnected:
		c.isClosed = c.isClosed || event.Peer == c.current
		c.connected = slices.DeleteFunc(c.connected, func(peer identity.NodeID) bool { return peer == event.Peer })
	}
	return event, nil
}

func (c *bootstrapConnection) Send(_ context.Context, message wire.Control) error {
	c.transport.Perform(core.Send{Peer: c.current, Message: message})
	return nil
}

func (c *bootstrapConnection) Receive(ctx context.Context) (wire.Message, error) {
	ctx, cancel := context.WithDeadline(ctx, c.receiveDeadline)
	defer cancel()
	for !c.isClosed {
		event, err := c.readEvent(ctx)
		if err != nil {
			return nil, err
		}
		if received, ok := event.(core.MessageReceived); ok && received.Peer == c.current {
			switch message := received.Message.(type) {
			case *wire.Ping:
				c.transport.Perform(core.Send{Peer: c.current, Message: &wire.Pong{Nonce: message.Nonce}})
			case *wire.RegistryPage, *wire.RecordsPage, *wire.JoinListReply:
				c.receiveDeadline = time.Now().Add(visitTimeout)
			}
			return received.Message, nil
		}
	}
	return nil, errors.New("the connection was closed")
}
