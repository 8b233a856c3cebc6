package traffic

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/net/transport"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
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

// pendingRead is a request for one column of consecutive rounds.
type pendingRead struct {
	peer    Peer
	request *wire.ColumnsRequest
	// answers has one entry per round.
	answers []answer
	done    chan error
}

type answer struct {
	chunks []*wire.Chunk
	status wire.ColumnStatus
	// end is 0 until the status has arrived.
	end history.Time
}

// getAnswer returns the unfinished answer that a message belongs to, or nil.
func (r *pendingRead) getAnswer(number round.Number) *answer {
	if r == nil || number-r.request.FirstRound >= uint64(len(r.answers)) || r.answers[number-r.request.FirstRound].end != 0 {
		return nil
	}
	return &r.answers[number-r.request.FirstRound]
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
		if open := c.reads[message.RequestId].getAnswer(message.Round); open != nil && len(open.chunks) <= round.RowCountLimit {
			open.chunks = append(open.chunks, message)
		}
	case *wire.ColumnResult:
		read := c.reads[message.RequestId]
		if open := read.getAnswer(message.Round); open != nil {
			open.status, open.end = message.Status, history.Now()
			if !slices.ContainsFunc(read.answers, func(other answer) bool { return other.end == 0 }) {
				delete(c.reads, message.RequestId)
				read.done <- nil
			}
		}
	}
}

// ReadColumn reads a whole column of roundCount rounds from first on, in one
// request, and returns a record per round. A zero first.Hash selects no variant.
// If the connection or the dial of an earlier read fails, it dials once more,
// because the cause may have ended before this read began. The earlier read
// reports a failed dial.
func (c *PeerClient) ReadColumn(ctx context.Context, peer Peer, first round.ID, roundCount, column int) (records []history.Read) {
	ctx, cancel := context.WithTimeout(ctx, history.RequestTimeout)
	defer cancel()
	at := history.Now()
	read, isInherited := c.startRead(peer, first, roundCount, column)
	err := c.waitForRead(ctx, read)
	if isInherited && errors.Is(err, errUnreachable) {
		read, _ = c.startRead(peer, first, roundCount, column)
		err = c.waitForRead(ctx, read)
	}
	for index, answer := range read.answers {
		id := round.ID{Number: first.Number + uint64(index), Hash: first.Hash}
		request := history.Request{At: at, End: cmp.Or(answer.end, history.Now()), Outcome: history.OutcomeOK}
		data, joinError := joinChunks(answer.chunks, id, column)
		switch {
		case answer.end == 0 && errors.Is(err, errUnreachable):
			request.Outcome = history.OutcomeUnreachable
		case answer.end == 0:
			request.Outcome = history.OutcomeTimeout
		case answer.status != wire.ColumnStatus_COLUMN_STATUS_SERVED:
			request.Outcome = strings.ToLower(strings.TrimPrefix(answer.status.String(), "COLUMN_STATUS_"))
		case joinError != nil:
			request.Outcome, request.Error = history.OutcomeError, joinError.Error()
		}
		records = append(records, newRead(request, scenario.ProtocolPeer, peer.Node, id, column, data))
	}
	return records
}

// startRead also reports whether the read uses the connection or dial of an earlier one.
func (c *PeerClient) startRead(peer Peer, id round.ID, roundCount, column int) (read *pendingRead, isInherited bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastRequestID++
	read = &pendingRead{peer: peer, answers: make([]answer, roundCount), done: make(chan error, 1), request: &wire.ColumnsRequest{
		RequestId: c.lastRequestID, FirstRound: id.Number, RoundCount: uint32(roundCount), Columns: round.NewColumnSet(column).Encode(),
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
	return read, isKnown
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
