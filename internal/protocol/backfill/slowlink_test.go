package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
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
