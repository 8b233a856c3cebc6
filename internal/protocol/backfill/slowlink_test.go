package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestStartOnASlowLinkLeavesCapacityForClients(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 2, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = 2, 1 })
	network.PreloadAll(10, 2)
	network.Run(5 * time.Second)
	options := engine.NewNodeOptions(24)
	options.Link.UplinkBitsPerSecond, options.Link.DownlinkBitsPerSecond = 1e6, 1e6
	member := network.AddNode(options)
	member.Start()

	for range 12 {
		startedAt := network.Now()
		client := network.ConnectClients(member, 1)[0]
		client.Send(&wire.ColumnsRequest{RequestId: 1, FirstRound: 10, RoundCount: 1, Columns: round.NewColumnSet(member.Machine.GetCustodyColumns(10).List()[0]).Encode()})
		require.True(t, network.RunUntil(10*time.Second, func() bool { return len(client.Results) > 0 }))
		require.Less(t, network.Now()-startedAt, 2*time.Second, "virtual time to connect and read")
		network.Run(500 * time.Millisecond)
	}
	network.WaitForCustody(protocoltest.Interval, member)
	require.Less(t, int(member.Host.Counters.Downlink.DropCount), 1500)
}

// At 0.5 Mbit/s, 5 packets fill the router's queue, and a lossy path makes replies late.
func TestSlowLinkBoundsTheOutstandingSources(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 0, func(options *engine.Options) { options.Parameters.MaxRows, options.Parameters.StripeRows = 1, 1 })
	network.PreloadAll(20, 1)
	network.Run(5 * time.Second)
	options := engine.NewNodeOptions(24)
	options.Link.UplinkBitsPerSecond, options.Link.DownlinkBitsPerSecond, options.Link.LossProbability = 5e5, 5e5, 0.1
	member := network.AddNode(options)
	sourceByRequest, maxSourceCount := map[uint64]identity.NodeID{}, 0
	member.Observe = func(step engine.Step) {
		trackRequests(sourceByRequest, step)
		sources := map[identity.NodeID]bool{}
		for _, source := range sourceByRequest {
			sources[source] = true
		}
		maxSourceCount = max(maxSourceCount, len(sources))
	}
	member.Start()
	network.WaitForCustody(10*protocoltest.Interval, member)
	require.LessOrEqual(t, maxSourceCount, 9)
}

// trackRequests keeps in sourceByRequest the column requests that have no result and are not canceled.
func trackRequests(sourceByRequest map[uint64]identity.NodeID, step engine.Step) {
	received, _ := step.Event.(core.MessageReceived)
	if result, isResult := received.Message.(*wire.ColumnResult); isResult {
		delete(sourceByRequest, result.RequestId)
	}
	for _, action := range step.Actions {
		send, _ := action.(core.Send)
		switch message := send.Message.(type) {
		case *wire.ColumnsRequest:
			sourceByRequest[message.RequestId] = send.Peer
		case *wire.ColumnsCancel:
			delete(sourceByRequest, message.RequestId)
		}
	}
}
