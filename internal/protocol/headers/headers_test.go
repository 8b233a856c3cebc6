package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestNewNetworkCatchesUp(t *testing.T) {
	network := protocoltest.NewNetwork(t, 6, 1)
	notices := protocoltest.CollectNotices[headers.CaughtUp](network.Publisher)
	network.Run(5 * time.Second)
	require.Equal(t, []headers.CaughtUp{{}}, *notices)
	for _, node := range network.Nodes {
		require.True(t, node.Machine.Headers.IsCaughtUp())
	}
}

func TestIsolatedNodeCatchesUpOnlyWhenPeersAppear(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.PreloadAll(3, 1)
	network.Publisher.Store = storetest.NewMemory()
	network.Publisher.Host.SetPartition(1)
	network.Run(time.Minute)
	require.False(t, network.Publisher.Machine.Headers.IsCaughtUp())

	network.Publisher.Host.SetPartition(0)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return network.Publisher.Machine.Headers.IsCaughtUp() }))
	require.Equal(t, network.GetNewestID(), network.Publisher.Machine.NewestHeader.ID)
}

func TestMissedRoundIsBackfillingAndFoundByPolling(t *testing.T) {
	network := protocoltest.NewNetwork(t, 6, 1)
	network.Run(5 * time.Second)
	network.RunRounds(1, 1)
	member := network.Members[0]
	member.Host.SetPartition(1)
	network.RunRounds(1, 1)
	require.EqualValues(t, 1, member.Machine.NewestRound)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, readOwnColumn(member, round.ID{Number: 2}).Status)

	member.Host.SetPartition(0)
	require.True(t, network.RunUntil(30*time.Second, func() bool { return member.HasAccepted(network.GetNewestID()) }))
}

func TestHeadersAreNotStoredWhileCustodyIsProvisional(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	member := network.Members[3]
	require.NoError(t, network.Preload(2, 1, network.Nodes[:len(network.Nodes)-1]))
	network.Run(time.Millisecond)
	// The advertiser rewrites the field whenever its own state changes.
	member.Observe = func(engine.Step) { member.Machine.CustodyState = core.CustodyProvisional }
	network.Run(5 * time.Second)
	require.EqualValues(t, 2, member.Machine.NewestRound)
	_, newest := member.Store.GetBounds()
	require.Zero(t, newest)

	member.Observe, member.Machine.CustodyState = nil, core.CustodyConfirmed
	network.WaitForCustody(time.Minute, member)
}

func buildSecondVariant(t *testing.T, network *protocoltest.Network, number round.Number) engine.Round {
	t.Helper()
	built, err := network.BuildRound(network.Headers[number-2].ID, 2, engine.StartTime)
	require.NoError(t, err)
	return built
}

func TestEquivocationOfAStoredRoundSpreadsAndBothVariantsAreCompleted(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(10, 2)
	second := buildSecondVariant(t, network, 3)
	network.StoreColumns(second, round.AllColumns(), network.Publisher)
	member := network.Members[7]
	notices := protocoltest.CollectNotices[headers.EquivocationDetected](member)
	network.Run(3 * time.Second)

	client := network.ConnectClients(network.Members[0], 1)[0]
	client.Send(&wire.EquivocationEvidence{FirstHeader: network.Headers[2].Encode(), SecondHeader: second.Header.Encode()})
	network.Run(20 * time.Second)

	require.Len(t, *notices, 1)
	for _, node := range network.Members {
		require.True(t, node.Machine.Headers.IsEquivocated(3))
		require.Equal(t, node.Machine.GetCustodyColumns(3), protocoltest.ListStoredColumns(node, second.Header.ID))
		require.False(t, node.HasAccepted(second.Header.ID))
	}
	member.Kill()
	member.Start()
	network.Run(time.Second)
	require.True(t, member.Machine.Headers.IsEquivocated(3))
}

func TestMemberThatMissedTheEvidenceLearnsIt(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(10, 2)
	second := buildSecondVariant(t, network, 3)
	network.StoreColumns(second, round.AllColumns(), network.Publisher)
	member := network.Members[7]
	member.Kill()
	network.Run(3 * time.Second)
	client := network.ConnectClients(network.Members[0], 1)[0]
	client.Send(&wire.EquivocationEvidence{FirstHeader: network.Headers[2].Encode(), SecondHeader: second.Header.Encode()})
	network.Run(20 * time.Second)

	member.Start()
	network.Run(20 * time.Second)
	require.True(t, member.Machine.Headers.IsEquivocated(3))
	require.Equal(t, member.Machine.GetCustodyColumns(3), protocoltest.ListStoredColumns(member, second.Header.ID))
}

func TestParentHashRevealsAnotherVariant(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	member := network.Members[0]
	network.PreloadAll(2, 2)
	require.NoError(t, network.Preload(4, 2, network.Nodes[:2]))
	network.StoreColumns(buildSecondVariant(t, network, 3), round.AllColumns(), member)
	network.WaitForCustody(time.Minute, member)
	require.True(t, member.Machine.Headers.IsEquivocated(3))
}

func TestForgedEvidenceBansTheSender(t *testing.T) {
	network := protocoltest.NewNetwork(t, 2, 0)
	network.PreloadAll(3, 2)
	forged := append([]byte(nil), buildSecondVariant(t, network, 2).Header.Encode()...)
	forged[len(forged)-1] ^= 1
	client := network.ConnectClients(network.Members[0], 1)[0]
	client.Send(&wire.EquivocationEvidence{FirstHeader: network.Headers[1].Encode(), SecondHeader: forged})
	network.Run(time.Second)
	require.True(t, client.IsDisconnected)
	require.Empty(t, network.Members[0].Machine.Headers.ListEquivocatedRounds())
}
