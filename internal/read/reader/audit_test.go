package reader_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// modelWindow is a simulated network whose nodes compute their replies, because their
// stores would not fit in memory at a full window.
type modelWindow struct {
	*protocoltest.Network
	// missing columns are absent from every inventory. damaged ones are listed, and refused.
	missing, damaged map[round.Number]round.ColumnSet
	// liar, if not nil, claims every column. onRequest, if not nil, precedes each reply with a cell.
	liar      *engine.Node
	onRequest func()
}

func newModelWindow(t testing.TB, memberCount, fullCount, roundCount int, changes ...func(*engine.Options)) *modelWindow {
	w := &modelWindow{Network: protocoltest.NewNetwork(t, memberCount, fullCount, changes...)}
	require.NoError(t, w.Preload(roundCount, 48, nil))
	for _, node := range w.Nodes {
		node.WrapMachine = func(*protocol.Machine) protocol.Stepper { return modelCustodian{w, node} }
	}
	w.Run(time.Minute)
	return w
}

func (w *modelWindow) runAudit(t testing.TB, checksAllRounds bool) (result reader.Audit, duration time.Duration) {
	var err error
	duration = runSimulatedClient(t, w.Network, func(ctx context.Context, r *reader.Reader) {
		result, err = r.Audit(ctx, reader.AuditOptions{CellCount: 8, ChecksAllRounds: checksAllRounds})
	})
	require.NoError(t, err)
	return result, duration
}

type modelCustodian struct {
	window *modelWindow
	node   *engine.Node
}

func (modelCustodian) GetDeadline() (time.Duration, bool) { return 0, false }

func (c modelCustodian) Step(_ core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	var reply wire.Control
	switch request := received.Message.(type) {
	case *wire.Ping:
		reply = &wire.Pong{Nonce: request.Nonce}
	case *wire.CheckpointRequest:
		reply = &wire.CheckpointReply{RequestId: request.RequestId}
	case *wire.HeadersRequest:
		headers, page := c.window.Headers, &wire.HeadersReply{RequestId: request.RequestId, OldestRound: 1}
		headers = headers[min(request.FirstRound-1, uint64(len(headers)-1)):]
		for _, header := range headers[:min(len(headers), int(request.RoundCount))] {
			page.Headers = append(page.Headers, header.Encode())
		}
		reply = page
	case *wire.InventoryRequest:
		inventory := &wire.InventoryReply{RequestId: request.RequestId}
		for offset := range uint64(request.RoundCount) {
			columns := c.node.Record.Columns.Subtract(c.window.missing[request.FirstRound+offset])
			if c.node == c.window.liar {
				columns = round.AllColumns()
			}
			inventory.AddRound(columns)
		}
		reply = inventory
	case *wire.ColumnsRequest:
		if c.window.onRequest != nil {
			c.window.onRequest()
		}
		return c.sendCell(received.Peer, request)
	default:
		return nil
	}
	return []core.Action{core.Send{Peer: received.Peer, Message: reply}}
}

func (c modelCustodian) sendCell(peer identity.NodeID, request *wire.ColumnsRequest) (actions []core.Action) {
	w, number, column := c.window, request.FirstRound, round.DecodeColumnSet(request.Columns).List()[0]
	result := &wire.ColumnResult{RequestId: request.RequestId, Round: number, Column: uint32(column)}
	result.Status = wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	if c.node.Record.Columns.Subtract(w.missing[number]).Subtract(w.damaged[number]).Has(column) {
		stripeRows, end := w.GetParameters().StripeRows, int(request.FirstRow+request.RowCount)
		for row := int(request.FirstRow); row < end; row += stripeRows {
			rows := round.RowRange{First: row, Count: min(stripeRows, end-row)}
			chunk := w.GetRound(w.Headers[number-1]).Columns[column].Slice(rows)
			actions = append(actions, core.SendChunk{Peer: peer, Chunk: chunk, RequestID: request.RequestId})
		}
		result.Status = wire.ColumnStatus_COLUMN_STATUS_SERVED
	}
	return append(actions, core.Send{Peer: peer, Message: result})
}

// loseRounds leaves 63 columns of rounds first and first+2, and 64 of rounds first+1 and
// first+3. The inventories show that only for the first two.
func (w *modelWindow) loseRounds(first round.Number) {
	tooMany := round.DataColumns().Union(round.NewColumnSet(100))
	w.missing = map[round.Number]round.ColumnSet{first: tooMany, first + 1: round.DataColumns()}
	w.damaged = map[round.Number]round.ColumnSet{first + 2: tooMany, first + 3: round.DataColumns()}
}

func TestAuditNamesExactlyTheLostRounds(t *testing.T) {
	t.Parallel()
	w := newModelWindow(t, 12, 2, 300)
	result, _ := w.runAudit(t, true)
	require.Empty(t, result.LostRounds)
	require.Equal(t, 300, result.WindowRoundCount)
	require.Equal(t, []int{0, 300, 15}, []int{result.ClaimedRoundCount, result.SpotCheckedRoundCount, result.MinCellsPerRound})

	w.loseRounds(200)
	result, _ = w.runAudit(t, false)
	require.Contains(t, result.LostRounds, round.Number(200))
	result, _ = w.runAudit(t, true)
	require.Equal(t, []round.Number{200, 202}, result.LostRounds)
}

func TestFalseInventoryHidesNoLostRound(t *testing.T) {
	t.Parallel()
	w := newModelWindow(t, 12, 2, 3000)
	w.missing, w.liar = map[round.Number]round.ColumnSet{200: round.AllColumns(), 2000: round.AllColumns()}, w.Members[0]
	result, _ := w.runAudit(t, false)
	require.Equal(t, []round.Number{200, 2000}, result.LostRounds)
}

// A node with unnoticed damage answers every request as an intact one does, except a read of the damaged cells.
func TestAuditSeparatesClaimedRoundsFromSpotCheckedOnes(t *testing.T) {
	t.Parallel()
	w := newModelWindow(t, 12, 2, 3000)
	w.damaged = map[round.Number]round.ColumnSet{200: round.AllColumns(), 1000: round.AllColumns(), 2000: round.AllColumns()}
	result, _ := w.runAudit(t, false)
	require.Equal(t, 3000, result.ClaimedRoundCount+len(result.LostRounds))
	require.Zero(t, result.SpotCheckedRoundCount)
	knownbug.ExpectFailure(t, "W31", func(t testing.TB) { require.Len(t, result.LostRounds, len(w.damaged)) })
}

func TestOutageOfTheAuditorFailsNoRoundOrMember(t *testing.T) {
	t.Parallel()
	for _, remainingCount := range []int{20, 1000} { // These fall into the checks of members and of rounds.
		// onRequest changes state that all hosts share, so they need one worker.
		w := newModelWindow(t, 12, 2, 300, func(options *engine.Options) { options.WorkerCount = 1 })
		w.onRequest = func() {
			if remainingCount--; remainingCount == 0 {
				nodes := w.Nodes[:len(w.Nodes)-1] // The last is the auditor.
				protocoltest.SetPartition(1, nodes...)
				nodes[0].InspectAfter(25*time.Second, func() { protocoltest.SetPartition(0, nodes...) })
			}
		}
		result, _ := w.runAudit(t, true)
		require.Negative(t, remainingCount)
		assert.Empty(t, result.LostRounds)
		assert.Zero(t, result.Members.Failed)
	}
}

func TestAuditCoversAMemberThatTheBootstrapNodeOmits(t *testing.T) {
	runInVirtualTime(t, 5, func(t *testing.T, n *virtualNetwork) {
		n.commitEntry(round.ID{}, time.Now().Add(-time.Minute))
		n.Mocks[0].Omitted.Store(n.Records[slices.IndexFunc(n.Records, func(r *membership.Record) bool { return r.NodeID == n.Mocks[4].Record.NodeID })])
		n.Mocks[4].Stop()
		result, err := n.openReader(1).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
		require.NoError(t, err)
		require.Equal(t, 1, result.Members.Failed)
	})
}

func TestAuditCoversRoundsThatAreRetainedByTheirReleaseTime(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, skippedCount := range []uint64{0, 1 << 60} {
		runInVirtualTime(t, 3, func(t *testing.T, n *virtualNetwork) {
			retained := n.commitDenseHistory(skippedCount)
			n.Withhold(round.AllColumns())
			result, err := n.openReader(3).Audit(t.Context(), reader.AuditOptions{CellCount: 1})
			require.NoError(t, err)
			require.Equal(t, retained, result.LostRounds)
		})
	}
}

// BenchmarkAuditOfAFullWindow reports the virtual time of a client on 25 Mbit/s, with a tenth of the members down.
func BenchmarkAuditOfAFullWindow(b *testing.B) {
	w := newModelWindow(b, 6000, 40, 129_600)
	protocoltest.KillAll(w.Members[:600]...)
	w.loseRounds(50_000)
	w.damaged[50_002] = round.AllColumns()
	for b.Loop() {
		result, duration := w.runAudit(b, true)
		require.Equal(b, []round.Number{50_000, 50_002}, result.LostRounds)
		require.Equal(b, 600, result.Members.Failed)
		b.ReportMetric(duration.Seconds(), "virtual-s")
	}
}
