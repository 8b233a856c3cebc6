package serving_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/seal"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestInventoryListsTheStoredColumnsInRuns(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	node := network.Members[0]
	var expected []round.ColumnSet
	for number := 1; number <= 200; number++ {
		built, columns := network.AppendRound(number%2), getCustody(node)
		if number == 65 {
			columns.Remove(columns.List()[0])
		}
		if number == 129 {
			columns = round.ColumnSet{}
		} else {
			network.StoreColumns(built, columns, node)
		}
		if built.Header.RowCount() == 0 {
			columns = expected[len(expected)-1]
		}
		expected = append(expected, columns)
	}
	client := network.ConnectClients(node, 1)[0]
	var reply *wire.InventoryReply
	client.Node.Observe = func(step engine.Step) {
		if received, _ := step.Event.(core.MessageReceived); reply == nil {
			reply, _ = received.Message.(*wire.InventoryReply)
		}
	}
	client.Send(&wire.InventoryRequest{RequestId: 1, FirstRound: 2, RoundCount: 200})
	require.True(t, network.RunUntil(5*time.Second, func() bool { return reply != nil }))
	require.Equal(t, append(expected[1:], round.ColumnSet{}), reply.ListRounds())
	require.Len(t, reply.Runs, 6)
}

func TestInventoryListsSupersededHeaders(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 0)
	node := network.Members[0]
	protocoltest.KillAll(network.Nodes...)
	disk := storetest.NewMemory()
	commitments := network.AppendRound(1).Header.Commitments
	var ids []round.ID
	for counter := uint64(1); counter <= 3; counter++ {
		header, err := round.HeaderFields{
			NetworkID: network.GetNetworkFile().NetworkID, Term: round.Term{Counter: counter, Nonce: round.NewSealingNonce(0)}, Commitments: commitments,
		}.Sign(network.Publisher.Key)
		require.NoError(t, err)
		batch := store.Batch{Header: header}
		if counter != 2 {
			signed := seal.Sign(network.GetNetworkFile().Parameters, network.Publisher.Key, header.ID, false)
			batch.Seal = signed[:]
		}
		require.NoError(t, disk.Commit(batch))
		ids = append(ids, header.ID)
	}
	protocoltest.RestartWithDisk(node, disk)
	client := network.ConnectClients(node, 1)[0]
	var reply *wire.InventoryReply
	client.Node.Observe = func(step engine.Step) {
		if received, _ := step.Event.(core.MessageReceived); reply == nil {
			reply, _ = received.Message.(*wire.InventoryReply)
		}
	}
	client.Send(&wire.InventoryRequest{RequestId: 1, FirstRound: 1, RoundCount: 2})
	require.True(t, network.RunUntil(5*time.Second, func() bool { return reply != nil }))
	require.Equal(t, ids[:1], round.DecodeIDs(reply.SealedSuperseded))
	require.Equal(t, ids[1:2], round.DecodeIDs(reply.UnsealedSuperseded))
}
