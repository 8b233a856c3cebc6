package traffic

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/transport"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

var errUnreachable = errors.New("dial failed or connection closed")

// Peer is a node as the peer protocol reaches it.
type Peer struct {
	// Node is the node's index in the history.
	Node int
	core.Dial
}

// PeerClient reads columns over the peer protocol without being a member. It is
// safe for concurrent use.
type PeerClient struct {
	transport *transport.Transport

	mutex         sync.Mutex
	isConnected   map[identity.NodeID]bool
	reads         map[uint64]*pendingRead
	lastRequestID uint64
}

type pendingRead struct {
	peer    Peer
	request *wire.ColumnsRequest
	chunks  []*wire.Chunk
	status  wire.ColumnStatus
	done    chan error
}

// NewPeerClient returns a client on conn. The caller must call Run.
func NewPeerClient(conn net.PacketConn, networkID round.Hash) (*PeerClient, error) {
	opened, err := transport.Open(transport.Options{NetworkID: networkID, PacketConn: conn, IsDialOnly: true})
	if err != nil {
		return nil, err
	}
	return &PeerClient{transport: opened, isConnected: map[identity.NodeID]bool{}, reads: map[uint64]*pendingRead{}}, nil
}

// Run handles the network's events until ctx ends, and closes the client.
func (c *PeerClient) Run(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return c.transport.Close()
		case <-c.transport.Ready():
			c.mutex.Lock()
			c.handleEvent(c.transport.NextEvent())
			c.mutex.Unlock()
		}
	}
}

func (c *PeerClient) handleEvent(event core.Event) {
	switch event := event.(type) {
	case core.PeerConnected:
		c.isConnected[event.Peer] = true
		for _, read := range c.reads {
			if read.peer.Peer == event.Peer {
				c.transport.Perform(core.Send{Peer: event.Peer, Message: read.request})
			}
		}
	case core.PeerDisconnected:
		c.failReads(event.Peer)
	case core.DialFailed:
		c.failReads(event.Peer)
	case core.MessageReceived:
		c.handleMessage(event.Peer, event.Message)
	}
}

func (c *PeerClient) failReads(peer identity.NodeID) {
	delete(c.isConnected, peer)
	for requestID, read := range c.reads {
		if read.peer.Peer == peer {
			delete(c.reads, requestID)
			read.done <- errUnreachable
		}
	}
}

func (c *PeerClient) handleMessage(peer identity.NodeID, message wire.Message) {
	switch message := message.(type) {
	case *wire.Ping:
		c.transport.Perform(core.Send{Peer: peer, Message: &wire.Pong{Nonce: message.Nonce}})
	case *wire.Chunk:
		if read := c.reads[message.RequestId]; read != nil && len(read.chunks) <= round.RowCountLimit {
			read.chunks = append(read.chunks, message)
		}
	case *wire.ColumnResult:
		if read := c.reads[message.RequestId]; read != nil {
			delete(c.reads, message.RequestId)
			read.status = message.Status
			read.done <- nil
		}
	}
}

// ReadColumn reads a whole column. A zero id.Hash selects no variant. If a
// connection from an earlier read breaks, it dials once more, because the node
// may have restarted or closed it as idle.
func (c *PeerClient) ReadColumn(ctx context.Context, peer Peer, id round.ID, column int) history.Read {
	ctx, cancel := context.WithTimeout(ctx, history.RequestTimeout)
	defer cancel()
	request := history.Request{At: history.Now()}
	read, wasConnected := c.startRead(peer, id, column)
	err := c.waitForRead(ctx, read)
	if wasConnected && errors.Is(err, errUnreachable) {
		read, _ = c.startRead(peer, id, column)
		err = c.waitForRead(ctx, read)
	}
	request.End = history.Now()
	var data []byte
	switch {
	case errors.Is(err, errUnreachable):
		request.Outcome = history.OutcomeUnreachable
	case err != nil:
		request.Outcome = history.OutcomeTimeout
	case read.status != wire.ColumnStatus_COLUMN_STATUS_SERVED:
		request.Outcome = strings.ToLower(strings.TrimPrefix(read.status.String(), "COLUMN_STATUS_"))
	default:
		request.Outcome = history.OutcomeOK
		if data, err = joinChunks(read.chunks, id, column); err != nil {
			request.Outcome, request.Error = history.OutcomeError, err.Error()
		}
	}
	return newRead(request, scenario.ProtocolPeer, peer.Node, id, column, data)
}

func (c *PeerClient) startRead(peer Peer, id round.ID, column int) (read *pendingRead, isConnected bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastRequestID++
	read = &pendingRead{peer: peer, done: make(chan error, 1), request: &wire.ColumnsRequest{
		RequestId: c.lastRequestID, FirstRound: id.Number, RoundCount: 1, Columns: round.NewColumnSet(column).Encode(),
	}}
	if id.Hash != (round.Hash{}) {
		read.request.HeaderHash = id.Hash[:]
	}
	c.reads[c.lastRequestID] = read
	isConnected, isKnown := c.isConnected[peer.Peer]
	if isConnected {
		c.transport.Perform(core.Send{Peer: peer.Peer, Message: read.request})
	} else if !isKnown {
		c.isConnected[peer.Peer] = false
		c.transport.Perform(peer.Dial)
	}
	return read, isConnected
}

func (c *PeerClient) waitForRead(ctx context.Context, read *pendingRead) error {
	select {
	case err := <-read.done:
		return err
	case <-ctx.Done():
		c.mutex.Lock()
		defer c.mutex.Unlock()
		delete(c.reads, read.request.RequestId)
		c.transport.Perform(core.Send{Peer: read.peer.Peer, Message: &wire.ColumnsCancel{RequestId: read.request.RequestId}})
		return ctx.Err()
	}
}

// Forget closes the connection to a peer, so that the next read dials it.
func (c *PeerClient) Forget(peer identity.NodeID) {
	c.transport.Perform(core.Disconnect{Peer: peer, Reason: "peer stopped"})
}

// joinChunks returns the data of chunks in row order, and fails if their labels
// differ from the request or from each other.
func joinChunks(chunks []*wire.Chunk, id round.ID, column int) ([]byte, error) {
	slices.SortFunc(chunks, func(a, b *wire.Chunk) int { return int(a.FirstRow) - int(b.FirstRow) })
	var data []byte
	nextRow := 0
	for _, message := range chunks {
		chunk := message.ToChunk()
		if id.Hash == (round.Hash{}) {
			id.Hash = chunk.Round.Hash
		}
		if chunk.Round != id || chunk.Column != column || chunk.Rows.First != nextRow {
			return nil, fmt.Errorf("chunk is round %v, column %d, row %d, expected round %v, column %d, row %d",
				chunk.Round, chunk.Column, chunk.Rows.First, id, column, nextRow)
		}
		data, nextRow = append(data, chunk.Data...), chunk.Rows.End()
	}
	return data, nil
}
