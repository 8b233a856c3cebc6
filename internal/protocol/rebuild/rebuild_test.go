package rebuild_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const (
	rowCount    = 48
	columnBytes = rowCount * (round.CellBytes + 48)
)

// listEvenColumns returns 64 columns that are neither half of the row.
func listEvenColumns() round.ColumnSet {
	var columns round.ColumnSet
	for column := 0; column < round.ColumnCount; column += 2 {
		columns.Add(column)
	}
	return columns
}

// newNetworkWithOldRound returns a network without publisher in which round 2 of
// 12 is stored nowhere yet.
func newNetworkWithOldRound(t *testing.T, memberCount, fullCount int) (*protocoltest.Network, engine.Round) {
	t.Helper()
	network := protocoltest.NewNetwork(t, memberCount, fullCount)
	network.PreloadAll(1, 1)
	built := network.AppendRound(rowCount)
	network.PreloadAll(10, 1)
	network.Publisher.Kill()
	return network, built
}

func TestFullCustodyNodeRebuildsOnceAndTheCustodiansGetTheResult(t *testing.T) {
	network, built := newNetworkWithOldRound(t, 48, 1)
	full := network.FullNodes[0]
	network.StoreColumns(built, round.ColumnSet{}, network.Members...)
	network.StoreColumns(built, listEvenColumns(), full)
	t.Log("complete after", network.WaitForCustody(2*protocoltest.Interval, network.Nodes[1:]...))
	network.Run(time.Minute)
	require.Equal(t, 6, full.Machine.Fetch.GetStatus().RebuiltStripeCount)
	require.Zero(t, full.Machine.Backfill.GetStatus().ReceivedBytes)
	for _, member := range network.Members {
		require.Zero(t, member.Machine.Fetch.GetStatus().RebuiltStripeCount)
	}
}

func TestFullCustodyNodeGathersTheLastColumnWhenItAppears(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network, built := newNetworkWithOldRound(t, 32, 1)
	full, released := network.FullNodes[0], listEvenColumns()
	released.Remove(0)
	network.StoreColumns(built, released, network.Members...)
	network.Run(3 * time.Minute)
	require.Equal(t, released, protocoltest.ListStoredColumns(full, built.Header.ID))
	require.Zero(t, full.Machine.Fetch.GetStatus().RebuiltStripeCount)

	holder := network.GetNode(network.Directory.ListCustodians(0)[0].NodeID)
	holder.Kill()
	network.StoreColumns(built, round.NewColumnSet(0), holder)
	holder.Start()
	gatherTime := network.WaitForCustody(protocoltest.Interval, full)
	t.Log("gathered and rebuilt after", gatherTime, "and delivered after a further", network.WaitForCustody(protocoltest.Interval, network.Members...))
}

func TestNothingIsRebuiltWhenTheColumnsCanBeDownloaded(t *testing.T) {
	network, built := newNetworkWithOldRound(t, 32, 1)
	network.StoreColumns(built, round.AllColumns(), network.Members...)
	network.StoreColumns(built, listEvenColumns(), network.FullNodes...)
	network.WaitForCustody(protocoltest.Interval, network.FullNodes...)
	network.Run(time.Minute)
	for _, node := range network.Nodes[1:] {
		require.Zero(t, node.Machine.Fetch.GetStatus().RebuiltStripeCount)
	}
}

func TestMembersRebuildOneStripeEach(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, deadCount := range map[string]int{"all members up": 0, "a quarter of the members down": 32} {
		t.Run(name, func(t *testing.T) {
			network, built := newNetworkWithOldRound(t, 128, 1)
			network.StoreColumns(built, listEvenColumns(), network.Members...)
			protocoltest.KillAll(network.FullNodes...)
			protocoltest.KillAll(network.Members[:deadCount]...)
			live := network.Members[deadCount:]
			t.Log("complete after", network.WaitForCustody(2*protocoltest.Interval, live...))
			stripeCount := 0
			for _, member := range live {
				rebuiltCount := member.Machine.Fetch.GetStatus().RebuiltStripeCount
				stripeCount += rebuiltCount
				require.LessOrEqual(t, rebuiltCount, 1)
				require.Less(t, member.Machine.Backfill.GetStatus().ReceivedBytes, int64(32*columnBytes))
			}
			t.Log("rebuilt stripes:", stripeCount)
			require.GreaterOrEqual(t, stripeCount, 6)
		})
	}
}

func TestDeadRebuildersInARowCostOneDialTimeout(t *testing.T) {
	const deadCount, dialTimeout = 5, 2 * time.Second
	network := protocoltest.NewNetwork(t, 32, 0)
	network.PreloadAll(1, 1)
	network.Run(time.Millisecond)
	header, requester := network.Headers[0], network.Members[0]
	for _, record := range requester.Machine.Rebuild.ListCandidates(header, 0)[0][:deadCount] {
		require.NotEqual(t, requester.ID, record.NodeID)
		network.GetNode(record.NodeID).Kill()
	}
	var rebuilt [][]commitment.VerifiedChunk
	network.Run(time.Second)
	requester.Kill()
	requester.Start()
	requester.InspectAfter(0, func() {
		requester.Machine.Rebuild.RequestStripes(&rebuild.Request{
			Header: header, Columns: requester.Record.Columns, Priority: fetch.PriorityUrgent,
			OnColumn: func(chunks []commitment.VerifiedChunk) { rebuilt = append(rebuilt, chunks) }, OnFinished: func() {},
		})
	})
	network.Run(2 * dialTimeout)
	require.Len(t, rebuilt, requester.Record.Columns.Len())
}

func TestStripeRequestFromANonMemberIsIgnored(t *testing.T) {
	network, built := newNetworkWithOldRound(t, 16, 0)
	network.StoreColumns(built, round.AllColumns(), network.Members...)
	member := network.Members[0]
	network.Run(2 * protocoltest.Interval) // It samples the round.
	sampledBytes := member.Machine.Backfill.GetStatus().ReceivedBytes
	client := network.ConnectClients(member, 1)[0]
	client.Send(&wire.StripeRequest{RequestId: 1, Round: 2, HeaderHash: slices.Clone(built.Header.Hash[:]), Columns: round.NewColumnSet(1).Encode()})
	network.Run(10 * time.Second)
	require.Empty(t, client.Results)
	require.Equal(t, sampledBytes, member.Machine.Backfill.GetStatus().ReceivedBytes)
}

func TestNewerRoundDoesNotWaitForTheRebuildOfAnOlderOne(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(2, rowCount)
	network.Run(5 * time.Second)
	member := network.Members[0]
	var finished []round.Number
	member.Inject(fetch.Call{Function: func(*fetch.Engine) {
		for index, priority := range []fetch.Priority{fetch.PriorityRepair, fetch.PriorityRecent} {
			header := network.Headers[index]
			member.Machine.Rebuild.RebuildRound(&rebuild.Request{
				Header: header, Columns: round.AllColumns(), Priority: priority,
				OnFinished: func() { finished = append(finished, header.Number) },
			})
		}
	}})
	network.Run(time.Minute)
	require.Equal(t, []round.Number{2, 1}, finished)
}
