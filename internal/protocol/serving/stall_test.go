package serving_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

const groupBudgetBytes = 12 << 20

// checkReplies waits until client has the results for columns of rounds 1 to
// roundCount, and checks that it received exactly the given rows of each, in order.
func checkReplies(t *testing.T, network *protocoltest.Network, client *protocoltest.Client, roundCount int, columns round.ColumnSet, rows round.RowRange, timeout time.Duration) {
	t.Helper()
	resultCount := roundCount * columns.Len()
	network.RunUntil(timeout, func() bool { return len(client.Results) >= resultCount || client.IsDisconnected })
	require.Len(t, client.Results, resultCount, "IsDisconnected is %t", client.IsDisconnected)
	chunks := client.Chunks
	for index, result := range client.Results {
		number, column := uint64(1+index/columns.Len()), columns.List()[index%columns.Len()]
		require.Equal(t, []any{number, column, served}, []any{result.Round, int(result.Column), result.Status})
		row := rows.First
		for ; row < rows.End() && len(chunks) > 0; row, chunks = chunks[0].Rows.End(), chunks[1:] {
			require.Equal(t, []any{number, column, row}, []any{chunks[0].Round.Number, chunks[0].Column, chunks[0].Rows.First})
			require.True(t, network.IsReleasedData(chunks[0]))
		}
		require.Equal(t, rows.End(), row)
	}
	require.Empty(t, chunks)
}

func TestCongestedUplinkDoesNotDisconnectReaders(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 48)
	network.Run(5 * time.Second)
	server := network.Members[0]
	clients := network.ConnectClients(server, 128)
	server.Host.Link.UplinkBitsPerSecond = 10e6 // The node still paces to 25 Mbit/s.
	for _, client := range clients {
		client.RequestColumns(1, 1, getCustody(server))
	}
	for _, client := range clients {
		checkReplies(t, network, client, 1, getCustody(server), round.RowRange{Count: 48}, 5*time.Minute)
	}
}

func TestUnmeasuredSlowUplinkDoesNotDisconnectReaders(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	options := engine.NewNodeOptions(8)
	options.Link.UplinkBitsPerSecond, options.IsLinkUncapped = 5e6, true
	server := network.AddNode(options)
	network.PreloadAll(1, 48)
	server.Start()
	var clients []*protocoltest.Client
	for range 4 {
		clients = append(clients, network.ConnectClients(server, 32)...)
	}
	for _, client := range clients {
		client.RequestColumns(1, 1, getCustody(server))
	}
	for _, client := range clients {
		checkReplies(t, network, client, 1, getCustody(server), round.RowRange{Count: 48}, 5*time.Minute)
	}
}

func TestWaitingForTheUplinkIsNotAStall(t *testing.T) {
	// One chunk for each client takes 72 s, and the router's queue holds a whole chunk.
	checkReadsFromSlowNode(t, 48, 1.5e6, 2*time.Second, 5*time.Minute)
}

func TestSlowUplinkLeavesCapacityForRetransmissions(t *testing.T) {
	// The column data alone occupies this link for 400 s.
	checkReadsFromSlowNode(t, 8, 250e3, 100*time.Millisecond, 9*time.Minute)
}

func TestWaitingClientsKeepTheirConnectionsOnASlowerUplink(t *testing.T) {
	hasDisconnection := func(uplinkBitsPerSecond int64) bool {
		network, clients, _ := startReadsFromSlowNode(t, 8, uplinkBitsPerSecond, 100*time.Millisecond)
		return slices.ContainsFunc(clients, func(client *protocoltest.Client) bool {
			require.True(t, network.RunUntil(time.Hour, func() bool { return len(client.Results) > 0 || client.IsDisconnected }))
			return len(client.Results) == 0
		})
	}
	require.False(t, hasDisconnection(150e3))
	isDisconnected := hasDisconnection(120e3)
	knownbug.ExpectFailure(t, "P27", func(t testing.TB) { require.False(t, isDisconnected) })
}

func checkReadsFromSlowNode(t *testing.T, stripeRows int, uplinkBitsPerSecond int64, queueDelay, timeout time.Duration) {
	t.Helper()
	network, clients, columns := startReadsFromSlowNode(t, stripeRows, uplinkBitsPerSecond, queueDelay)
	for _, client := range clients {
		checkReplies(t, network, client, 1, columns, round.RowRange{Count: 48}, timeout)
	}
}

// startReadsFromSlowNode has 124 clients request one column each from a node with the given link.
func startReadsFromSlowNode(
	t *testing.T, stripeRows int, uplinkBitsPerSecond int64, queueDelay time.Duration,
) (*protocoltest.Network, []*protocoltest.Client, round.ColumnSet) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 1, 0, func(o *engine.Options) { o.Parameters.StripeRows = stripeRows })
	options := engine.NewNodeOptions(8)
	options.Link.UplinkBitsPerSecond, options.Link.QueueDelay = uplinkBitsPerSecond, queueDelay
	server := network.AddNode(options)
	network.PreloadAll(1, 48)
	server.Start()
	network.Run(5 * time.Second)
	var clients []*protocoltest.Client
	for range 31 { // More simultaneous handshakes time out on a slow link.
		clients = append(clients, network.ConnectClients(server, 4)...)
	}
	columns := round.NewColumnSet(getCustody(server).List()[0])
	for _, client := range clients {
		client.RequestColumns(1, 1, columns)
	}
	return network, clients, columns
}

func TestSuspendedReadersResumeAtTheFirstUnsentReply(t *testing.T) {
	const roundCount = 2
	for _, rows := range []round.RowRange{{Count: 48}, {First: 5, Count: 30}, {Count: 12}} {
		t.Run(fmt.Sprint(rows), func(t *testing.T) {
			network := protocoltest.NewNetwork(t, 1, 1)
			network.PreloadAll(roundCount, rows.First+rows.End())
			server, columns := network.FullNodes[0], round.NewColumnSet(round.AllColumns().List()[:200/rows.Count]...)
			clients := network.ConnectClients(server, 200)
			for _, client := range clients {
				for index := range uint64(roundCount) {
					client.Send(&wire.ColumnsRequest{
						RequestId: index + 1, FirstRound: index + 1, RoundCount: 1, Columns: columns.Encode(),
						FirstRow: uint32(rows.First), RowCount: uint32(rows.Count),
					})
				}
			}
			pauseUntilSuspended(t, network, server, clients)
			for _, client := range clients {
				checkReplies(t, network, client, roundCount, columns, rows, 5*time.Minute)
			}
			status := server.Machine.Serving.GetStatus()
			require.Equal(t, []int{0, 0}, []int{status.QueuedRequestCount, status.UnsentBytes})
		})
	}
}

// pauseUntilSuspended pauses clients until they have exhausted and then released their group's budget.
func pauseUntilSuspended(t *testing.T, network *protocoltest.Network, server *engine.Node, clients []*protocoltest.Client) {
	t.Helper()
	network.Run(time.Millisecond)
	for _, client := range clients {
		client.Node.Host.SetPaused(true)
	}
	getUnsentBytes := func() int { return server.Machine.Serving.GetStatus().UnsentBytes }
	network.Run(1900 * time.Millisecond)
	require.GreaterOrEqual(t, getUnsentBytes(), groupBudgetBytes)
	require.True(t, network.RunUntil(5*time.Second, func() bool { return getUnsentBytes() < groupBudgetBytes*3/4 }))
	for _, client := range clients {
		client.Node.Host.SetPaused(false)
	}
}

func TestSuspendedReadersReceiveEachHeaderReplyOnce(t *testing.T) {
	const requestCount = 16
	network := protocoltest.NewNetwork(t, 1, 1)
	network.PreloadAll(16, 48)
	server := network.FullNodes[0]
	clients := network.ConnectClients(server, 200)
	for _, client := range clients {
		for index := range uint64(requestCount) {
			client.Send(&wire.HeadersRequest{RequestId: index + 1, FirstRound: 1, RoundCount: 16})
		}
	}
	pauseUntilSuspended(t, network, server, clients)
	network.Run(20 * time.Second)
	for _, client := range clients {
		require.Equal(t, requestCount, len(client.HeaderReplies))
		for index, reply := range client.HeaderReplies {
			require.EqualValues(t, index+1, reply.RequestId)
			require.True(t, slices.EqualFunc(reply.Headers, network.Headers, func(encoded []byte, header *round.Header) bool {
				return slices.Equal(encoded, header.Encode())
			}))
		}
	}
	require.Zero(t, server.Machine.Serving.GetStatus())
}

func TestStalledReadersAreDisconnectedAfterOneMinute(t *testing.T) {
	// Only the larger count exhausts the budget, so that readers are suspended first.
	for _, readerCount := range []int{1, 128} {
		network := protocoltest.NewNetwork(t, 1, 0)
		network.PreloadAll(1, 48)
		network.Run(5 * time.Second)
		server, disconnectedCount := network.Members[0], 0
		server.Observe = func(step engine.Step) {
			for _, action := range step.Actions {
				if disconnect, ok := action.(core.Disconnect); ok && disconnect.Reason == "peer does not read its replies" {
					disconnectedCount++
				}
			}
		}
		// An injected peer has no connection, so no chunk for it is ever reported as sent.
		for index := range readerCount {
			id := identity.NodeID{byte(index), 1}
			server.Inject(core.PeerConnected{Peer: id})
			server.Inject(core.MessageReceived{Peer: id, Message: &wire.ColumnsRequest{RequestId: 1, FirstRound: 1, RoundCount: 1, Columns: getCustody(server).Encode()}})
		}
		network.Run(59 * time.Second)
		require.Zero(t, disconnectedCount)
		require.Less(t, server.Machine.Serving.GetStatus().UnsentBytes, groupBudgetBytes)
		network.Run(7 * time.Second)
		require.Equal(t, readerCount, disconnectedCount)
		status := server.Machine.Serving.GetStatus()
		require.Equal(t, []int{0, 0}, []int{status.QueuedRequestCount, status.UnsentBytes})
	}
}

func TestStallTimeoutStartsWhenTheConnectionBlocks(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	network.PreloadAll(1, 48)
	network.Run(5 * time.Second)
	server, peer := network.Members[0], identity.NodeID{1}
	machine, scheduler, columns := server.Machine, server.Machine.Serving.GetScheduler(), getCustody(server)
	column, err := server.Store.ReadColumn(network.Headers[0].ID, columns.List()[0])
	require.NoError(t, err)
	isDisconnected := false
	server.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if disconnect, ok := action.(core.Disconnect); ok && disconnect.Peer == peer {
				isDisconnected = true
			}
		}
	}
	// The reply's first row reserves the uplink for about 100 s. An injected peer
	// has no connection, so no chunk for it is ever reported as sent.
	machine.Link.SetMeasuredRates(core.LinkRates{Uplink: 200})
	server.Inject(core.PeerConnected{Peer: peer})
	server.Inject(core.MessageReceived{Peer: peer, Message: &wire.ColumnsRequest{RequestId: 1, FirstRound: 1, RoundCount: 1, Columns: columns.Encode()}})
	network.Run(90 * time.Second)
	require.False(t, scheduler.IsBlocked(peer))

	// Sending a reply resets the timeout, so another component's chunk must block the connection.
	server.InspectAfter(0, func() { scheduler.Enqueue(&upload.Item{Peer: peer, Class: upload.ClassRelay, Chunk: column}) })
	require.True(t, network.RunUntil(20*time.Second, func() bool { return scheduler.IsBlocked(peer) }))
	network.Run(58 * time.Second)
	require.False(t, isDisconnected)
	network.Run(4 * time.Second)
	require.True(t, isDisconnected)
}
