package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/history"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/netmodel"
	"github.com/cobalt-relay/colonnade/internal/lab/traffic"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// clientIdleTimeout is how long a client keeps a connection without a read.
const clientIdleTimeout = 5 * time.Second

var outcomesByStatus = map[wire.ColumnStatus]string{
	wire.ColumnStatus_COLUMN_STATUS_SERVED:        history.OutcomeOK,
	wire.ColumnStatus_COLUMN_STATUS_BACKFILLING:   outcomeBackfilling,
	wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED: "not_custodied",
	wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND: "unknown_round",
	wire.ColumnStatus_COLUMN_STATUS_EXPIRED:       "expired",
	wire.ColumnStatus_COLUMN_STATUS_THROTTLED:     "throttled",
}

const outcomeBackfilling = "backfilling"

// client is an open-loop reader of whole columns that is not a member. It checks
// each answer against promises 2 and 3.
type client struct {
	planned    scenario.Client
	simulation *simulation
	context    *core.Context
	host       *netmodel.Host
	pending    []*pendingRead
	reads      []history.Read
	// isDraining has the peers that have sent a CloseRequest on their present connection.
	isDraining map[identity.NodeID]bool
	violationLog
}

type pendingRead struct {
	requestID uint64
	target    *nodeState
	number    round.Number
	column    int
	startedAt time.Duration
	isSent    bool
	byteCount int
	// headerHash is that of the first chunk.
	headerHash round.Hash
	isWrong    bool
	timer      *core.Timer
}

// addClient adds a client that reads from the first release to the plan's end.
func (s *simulation) addClient(planned scenario.Client) {
	c := &client{planned: planned, simulation: s, isDraining: map[identity.NodeID]bool{}}
	node := s.engine.AddNode(engine.NodeOptions{
		Link: planned.Link.Profile, IsLinkUncapped: !s.plan.AreRatesConfigured, CoreCount: 1,
		NewClient: func(config *core.Config, initial core.InitialState) protocol.Stepper {
			c.context = core.NewContext(config, initial)
			c.context.AddComponents(c)
			return c.context
		},
	})
	c.host = node.Host
	s.clients = append(s.clients, c)
	s.addTask(0, node.Start)
	s.addTask(s.plan.End, node.Shutdown)
}

// HandleEvent implements core.Component.
func (c *client) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		c.scheduleRead()
		c.context.Every(time.Second, c.closeIdleConnections)
	case core.PeerConnected:
		for _, read := range c.pending {
			c.sendRequest(read)
		}
	case core.PeerDisconnected:
		delete(c.isDraining, event.Peer)
		c.failReads(event.Peer)
	case core.DialFailed:
		c.failReads(event.Peer)
	case core.MessageReceived:
		c.handleMessage(event.Message)
		if _, isCloseRequest := event.Message.(*wire.CloseRequest); isCloseRequest {
			c.isDraining[event.Peer] = true
		}
		if c.isDraining[event.Peer] && !c.hasPendingRead(event.Peer) {
			c.context.Peers.Disconnect(event.Peer, "peer has requested it")
		}
	}
}

func (c *client) scheduleRead() {
	c.context.After(time.Duration(c.context.Random.ExpFloat64()/c.planned.Rate*float64(time.Second)), func() {
		c.scheduleRead()
		c.startRead()
	})
}

func (c *client) startRead() {
	oldest, newest := c.simulation.getRetainedRounds()
	if newest == 0 {
		return
	}
	random := c.context.Random
	number := newest - round.Number(traffic.DrawRank(random, int(newest-oldest+1), c.planned.RoundSkew))
	column := traffic.DrawRank(random, round.ColumnCount, c.planned.ColumnSkew)
	custodians := slices.Concat(c.context.Directory.ListCustodians(column), c.context.Directory.ListFullCustody())
	custodians = slices.DeleteFunc(custodians, func(record *membership.Record) bool {
		peer := c.context.Peers.Get(record.NodeID)
		return peer != nil && (peer.IsSuspect || c.isDraining[peer.ID])
	})
	if len(custodians) == 0 {
		return
	}
	record := custodians[random.IntN(len(custodians))]
	read := &pendingRead{
		requestID: c.context.AllocateID(), target: c.simulation.getNode(record.NodeID), number: number, column: column, startedAt: c.context.Now,
	}
	read.timer = c.context.After(history.RequestTimeout, func() {
		c.finishRead(read, history.OutcomeTimeout)
		c.context.Peers.Disconnect(record.NodeID, "read timed out")
	})
	c.pending = append(c.pending, read)
	c.sendRequest(read)
	if !read.isSent {
		c.context.Emit(core.Dial{Peer: record.NodeID, Addresses: record.Addresses})
	}
}

func (c *client) sendRequest(read *pendingRead) {
	if !read.isSent && c.context.Peers.Get(read.target.ID) != nil {
		read.isSent = true
		c.context.Send(read.target.ID, &wire.ColumnsRequest{
			RequestId: read.requestID, FirstRound: read.number, RoundCount: 1, Columns: round.NewColumnSet(read.column).Encode(),
		})
	}
}

func (c *client) findRead(requestID uint64) *pendingRead {
	if index := slices.IndexFunc(c.pending, func(read *pendingRead) bool { return read.requestID == requestID }); index >= 0 {
		return c.pending[index]
	}
	return nil
}

func (c *client) handleMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.Chunk:
		if chunk, read := message.ToChunk(), c.findRead(message.RequestId); read != nil {
			rowBytes := round.CellBytes + c.context.Config.ProofBytes
			read.headerHash = cmp.Or(read.headerHash, chunk.Round.Hash)
			read.isWrong = read.isWrong || chunk.Round != round.ID{Number: read.number, Hash: read.headerHash} || chunk.Column != read.column ||
				chunk.Rows.First*rowBytes != read.byteCount || !c.simulation.engine.IsReleasedData(chunk)
			read.byteCount += len(chunk.Data)
		}
	case *wire.ColumnResult:
		if read := c.findRead(message.RequestId); read != nil {
			c.finishRead(read, outcomesByStatus[message.Status])
		}
	}
}

func (c *client) failReads(peer identity.NodeID) {
	for _, read := range slices.Clone(c.pending) {
		if read.target.ID == peer {
			c.finishRead(read, history.OutcomeUnreachable)
		}
	}
}

func (c *client) hasPendingRead(peer identity.NodeID) bool {
	return slices.ContainsFunc(c.pending, func(read *pendingRead) bool { return read.target.ID == peer })
}

func (c *client) closeIdleConnections() {
	for _, peer := range c.context.Peers.List() {
		if !c.hasPendingRead(peer.ID) && !peer.IsSuspect && c.context.Now-peer.UsedAt >= clientIdleTimeout {
			c.context.Peers.Disconnect(peer.ID, "idle")
		}
	}
}

func (c *client) finishRead(read *pendingRead, outcome string) {
	read.timer.Stop()
	c.pending = slices.DeleteFunc(c.pending, func(other *pendingRead) bool { return other == read })
	now, target := c.context.Now, read.target
	c.reads = append(c.reads, history.Read{
		Request:  history.Request{At: convertTime(read.startedAt), End: convertTime(now), Outcome: outcome},
		Protocol: scenario.ProtocolPeer, Node: target.Index, Round: read.number, Column: read.column, ByteCount: read.byteCount,
	})
	oldest, _ := c.simulation.getRetainedRounds()
	switch {
	case !target.isHonest() || outcome == outcomeBackfilling:
	case outcome == history.OutcomeOK:
		if read.isWrong || !slices.ContainsFunc(c.simulation.history.Releases, func(release history.Release) bool { return c.isWholeColumn(read, &release) }) {
			c.recordViolation(now, target, 2, read.number, "served column %d with wrong or missing rows", read.column)
		}
	case outcome == history.OutcomeUnreachable && !read.isSent && c.host.WasRefusedBy(target.Host):
		// A connection beyond the documented limit is closed before it can ask.
	case outcome == history.OutcomeTimeout, outcome == history.OutcomeUnreachable:
		// A connection that a fault broke can fail a read until the client gives it up.
		if target.wasReachableSince(read.startedAt - 2*history.RequestTimeout) {
			c.recordViolation(now, target, 3, read.number, "gave no answer for advertised column %d: %s", read.column, outcome)
		}
	case read.number >= oldest && c.context.Directory.GetRecord(target.ID).GetColumns(read.number).Has(read.column):
		c.recordViolation(now, target, 3, read.number, "answered %q for advertised column %d", outcome, read.column)
	}
}

func (c *client) isWholeColumn(read *pendingRead, release *history.Release) bool {
	return release.GetID() == round.ID{Number: read.number, Hash: cmp.Or(read.headerHash, release.HeaderHash)} &&
		read.byteCount == c.context.Config.GetChunkBytes(c.simulation.history.Run.CountRows(release))
}
