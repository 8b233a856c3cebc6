package serving_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	served       = wire.ColumnStatus_COLUMN_STATUS_SERVED
	backfilling  = wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
	notCustodied = wire.ColumnStatus_COLUMN_STATUS_NOT_CUSTODIED
	unknownRound = wire.ColumnStatus_COLUMN_STATUS_UNKNOWN_ROUND
	expired      = wire.ColumnStatus_COLUMN_STATUS_EXPIRED
	throttled    = wire.ColumnStatus_COLUMN_STATUS_THROTTLED
)

func getCustody(node *engine.Node) round.ColumnSet {
	return custody.GetColumns(node.ID, node.GroupCount)
}

func TestReadColumnClassifies(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	node := network.Members[0]
	own, others := getCustody(node).List(), round.AllColumns().Subtract(getCustody(node)).List()
	network.AppendRound(2) // Round 1 is pruned.
	partial, _, empty, unreleased := network.AppendRound(2), network.AppendRound(2), network.AppendRound(0), network.AppendRound(2)
	require.NoError(t, node.Store.Commit(partial.GetBatch(round.NewColumnSet(own[0], own[2], others[0])),
		empty.GetBatch(round.ColumnSet{}), unreleased.GetBatch(getCustody(node))))
	require.NoError(t, node.Store.PruneBefore(2))
	node.Store.DamageColumn(partial.Header.ID, own[2])

	for _, test := range []struct {
		name     string
		id       round.ID
		column   int
		change   func(*serving.View)
		expected wire.ColumnStatus
	}{
		{"stored", round.ID{Number: 2}, own[0], nil, served},
		{"stored, by hash", partial.Header.ID, own[0], nil, served},
		{"stored and not advertised", round.ID{Number: 2}, others[0], nil, served},
		{"round without rows", round.ID{Number: 4}, own[0], nil, served},
		{"advertised and missing", round.ID{Number: 2}, own[1], nil, backfilling},
		{"damaged", round.ID{Number: 2}, own[2], nil, backfilling},
		{"header missing", round.ID{Number: 3}, own[0], nil, backfilling},
		{"not advertised", round.ID{Number: 2}, others[1], nil, notCustodied},
		{"advertisement provisional", round.ID{Number: 2}, others[1], func(v *serving.View) { v.IsCustodyUnconfirmed = true }, backfilling},
		{"pruned", round.ID{Number: 1}, own[0], nil, expired},
		{"expired in the network", round.ID{Number: 3}, own[0], func(v *serving.View) { v.FloorRound = 4 }, expired},
		{"round 0", round.ID{}, own[0], nil, unknownRound},
		{"unseen variant", round.ID{Number: 2, Hash: round.Hash{1}}, own[0], nil, backfilling},
		{"stored before its release", round.ID{Number: 5}, own[0], nil, backfilling},
		{"far above the newest header", round.ID{Number: 1 << 40}, own[0], nil, backfilling},
	} {
		view := serving.View{NodeID: node.ID, Custody: custody.NewHistory(8), FloorRound: 2, NewestRound: 4}
		if test.change != nil {
			test.change(&view)
		}
		result := view.ReadColumn(node.Store, test.id, test.column)
		require.Equal(t, test.expected, result.Status, test.name)
		require.Equal(t, test.expected == backfilling, result.Repair != nil, test.name)
		if test.name == "damaged" {
			require.ErrorIs(t, result.Repair.Err, store.ErrDamaged)
		}
	}
}

func TestRangeRequestForSeveralColumnsFinishes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.PreloadAll(5, 20)
	network.Run(3 * time.Second)
	server := network.Members[0]
	client := network.ConnectClients(server, 1)[0]
	columns := getCustody(server)
	columns.Add(round.AllColumns().Subtract(columns).List()[0])

	client.RequestColumns(3, 4, columns)
	client.WaitForResults(4*9, 10*time.Second)

	for index, result := range client.Results {
		expected := served
		if result.Round == 6 {
			expected = backfilling
		}
		if !getCustody(server).Has(int(result.Column)) {
			expected = notCustodied
		}
		require.Equal(t, []any{3 + uint64(index/9), columns.List()[index%9], expected}, []any{result.Round, int(result.Column), result.Status})
	}
	require.Len(t, client.Chunks, 3*8*3)
	for _, chunk := range client.Chunks {
		require.True(t, network.IsReleasedData(chunk))
	}
	require.Equal(t, serving.Status{ServedBytes: 3 * 8 * 20 * (round.CellBytes + 48)}, server.Machine.Serving.GetStatus())
}

func TestRowRangeIsSplitAtStripeBoundaries(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 20)
	client := network.ConnectClients(network.Publisher, 1)[0]
	client.Send(&wire.ColumnsRequest{RequestId: 1, FirstRound: 1, RoundCount: 1, Columns: round.NewColumnSet(7).Encode(), FirstRow: 6, RowCount: 30})
	client.WaitForResults(1, 5*time.Second)
	var rows []round.RowRange
	for _, chunk := range client.Chunks {
		require.True(t, network.IsReleasedData(chunk))
		rows = append(rows, chunk.Rows)
	}
	require.Equal(t, []round.RowRange{{First: 6, Count: 2}, {First: 8, Count: 8}, {First: 16, Count: 4}}, rows)
}

func TestManyReadersShareBoundedMemoryAndNoneIsRefused(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 1)
	network.PreloadAll(8, 48)
	server := network.Members[0]
	clients := network.ConnectClients(server, 25)
	heavy, light := clients[:24], clients[24]
	for _, client := range heavy {
		client.RequestColumns(1, 8, getCustody(server))
	}
	network.Run(10 * time.Second)

	// A late reader waits for its own share, not for the queues of the others.
	before := len(heavy[0].Results)
	require.Equal(t, served, light.ReadColumn(1, getCustody(server).List()[0]))
	require.LessOrEqual(t, len(heavy[0].Results)-before, 2)
	var counts []int
	for _, client := range heavy {
		counts = append(counts, len(client.Results))
	}
	require.LessOrEqual(t, slices.Max(counts)-slices.Min(counts), 2)
	require.Less(t, server.Machine.Serving.GetStatus().UnsentBytes, len(heavy)*210_000)

	for _, client := range heavy {
		client.WaitForResults(64, 2*time.Minute)
		for _, result := range client.Results {
			require.Equal(t, served, result.Status)
		}
	}
}

func TestStalledReadersDoNotBlockOthers(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1, func(o *engine.Options) { o.Parameters.MaxRows = 256 })
	network.PreloadAll(2, 256)
	server := network.FullNodes[0]
	clients := network.ConnectClients(server, 41)
	for _, client := range clients[1:] {
		client.RequestColumns(1, 2, round.AllColumns())
	}
	network.Run(time.Millisecond)
	for _, client := range clients[1:] {
		client.Node.Host.SetPaused(true)
	}
	network.Run(time.Second)
	require.Less(t, server.Machine.Serving.GetStatus().UnsentBytes, 16<<20)
	require.Equal(t, served, clients[0].ReadColumn(1, 0))
}

func TestOnlyRequestsAboveTheLimitAreThrottled(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 48)
	server := network.Members[0]
	clients := network.ConnectClients(server, 3)
	column := round.NewColumnSet(getCustody(server).List()[0])
	for index, count := range []int{serving.MaxRequestsPerPeer, 3 * serving.MaxRequestsPerPeer / 2, 3 * serving.MaxRequestsPerPeer} {
		for range count {
			clients[index].RequestColumns(1, 1, column)
		}
	}
	isThrottled := func(result *wire.ColumnResult) bool { return result.Status == throttled }
	clients[0].WaitForResults(serving.MaxRequestsPerPeer, time.Minute)
	require.False(t, slices.ContainsFunc(clients[0].Results, isThrottled))
	clients[1].WaitForResults(3*serving.MaxRequestsPerPeer/2, time.Minute)
	require.GreaterOrEqual(t, slices.IndexFunc(clients[1].Results, isThrottled), serving.MaxRequestsPerPeer)
	require.True(t, clients[2].IsDisconnected)
	require.Zero(t, server.Machine.Serving.GetStatus().UnsentBytes)
}

func TestCancelReleasesTheQueue(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(16, 48)
	server := network.Members[0]
	client := network.ConnectClients(server, 1)[0]
	requestID := client.RequestColumns(1, 16, getCustody(server))
	network.Run(500 * time.Millisecond)
	client.Send(&wire.ColumnsCancel{RequestId: requestID})
	network.Run(5 * time.Second)
	require.Less(t, len(client.Results), 32)
	status := server.Machine.Serving.GetStatus()
	require.Zero(t, status.QueuedRequestCount+status.UnsentBytes)
}

func TestDamagedColumnIsRefusedAndRepaired(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.PreloadAll(200, 2)
	network.Run(3 * time.Second)
	server := network.Members[0]
	client, column := network.ConnectClients(server, 1)[0], getCustody(server).List()[3]
	server.Store.DamageColumn(network.Headers[9].ID, column)

	require.Equal(t, backfilling, client.ReadColumn(10, column))
	require.Empty(t, client.Chunks)
	network.WaitForCustody(5*time.Second, server)
	require.Equal(t, served, client.ReadColumn(10, column))
	require.EqualValues(t, 2*(round.CellBytes+48), server.Machine.Backfill.GetStatus().ReceivedBytes)
}

func TestHeadersRequest(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(5, 1)
	network.Run(5 * time.Second)
	network.StoreColumns(network.AppendRound(1), round.AllColumns(), network.Publisher) // Stored, not released.
	client := network.ConnectClients(network.Publisher, 1)[0]
	client.Send(&wire.HeadersRequest{RequestId: 1})
	client.Send(&wire.HeadersRequest{RequestId: 2, FirstRound: 4, RoundCount: 10})
	network.Run(time.Second)

	require.Len(t, client.HeaderReplies, 2)
	newest := client.HeaderReplies[0]
	require.Equal(t, [][]byte{network.Headers[4].Encode()}, newest.Headers)
	require.Equal(t, []any{uint64(1), uint64(5), false}, []any{newest.OldestRound, newest.NewestRound, newest.IsCatchingUp})
	require.Equal(t, [][]byte{network.Headers[3].Encode(), network.Headers[4].Encode()}, client.HeaderReplies[1].Headers)
}

func TestRefusalFloodIsPacedAndDoesNotDelayReads(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 8)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, 9)
	for _, client := range clients[1:] {
		for range 50 {
			client.RequestColumns(1000, 2, round.AllColumns())
		}
	}
	network.Run(4 * time.Second)
	resultCount := 0
	for _, client := range clients {
		resultCount += len(client.Results)
	}
	require.InDelta(t, 4*10_000, resultCount, 15_000)
	clients[0].RequestColumns(1, 1, getCustody(server))
	clients[0].WaitForResults(8, time.Second)
}

func TestRequestedColumnsAreLimitedAndTwiceTheLimitBans(t *testing.T) {
	const requestColumnCount = wire.MaxRoundsPerRequest * round.ColumnCount
	network := protocoltest.NewNetwork(t, 1, 0)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, 3)
	for index, columnCount := range []int{serving.MaxColumnsPerPeer, 2 * serving.MaxColumnsPerPeer, 3 * serving.MaxColumnsPerPeer} {
		for range columnCount / requestColumnCount {
			clients[index].RequestColumns(1000, wire.MaxRoundsPerRequest, round.AllColumns())
		}
	}
	isThrottled := func(result *wire.ColumnResult) bool { return result.Status == throttled }
	clients[1].WaitForResults(2*serving.MaxColumnsPerPeer, time.Minute)
	require.Equal(t, serving.MaxColumnsPerPeer, slices.IndexFunc(clients[1].Results, isThrottled))
	// Finished requests no longer count.
	clients[0].RequestColumns(1000, wire.MaxRoundsPerRequest, round.AllColumns())
	clients[0].WaitForResults(serving.MaxColumnsPerPeer+requestColumnCount, time.Minute)
	require.False(t, slices.ContainsFunc(clients[0].Results, isThrottled))
	for index, client := range clients {
		require.Equal(t, index == 2, server.Machine.Peers.IsBanned(client.Node.ID), "client %d", index)
	}
}

func TestHeaderRepliesWaitForAStalledReaderWithoutBlockingOthers(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1)
	network.PreloadAll(wire.MaxRoundsPerRequest, 48)
	server := network.FullNodes[0]
	clients := network.ConnectClients(server, 101)
	replyCount := 0
	server.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if send, ok := action.(core.Send); ok && send.Peer == clients[1].Node.ID {
				replyCount++
			}
		}
	}
	for _, client := range clients[1:] {
		for requestID := range uint64(100) {
			client.Send(&wire.HeadersRequest{RequestId: requestID + 1, FirstRound: 1, RoundCount: wire.MaxRoundsPerRequest})
		}
	}
	network.Run(time.Millisecond)
	for _, client := range clients[1:] {
		client.Node.Host.SetPaused(true)
	}
	network.Run(2 * time.Second)
	require.Equal(t, served, clients[0].ReadColumn(1, 0))
	require.Positive(t, replyCount)
	require.Less(t, replyCount, 8)
}
