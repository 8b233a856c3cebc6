package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
)

func TestUnseenHashIsBackfillingAndFetchedWithoutAnotherRead(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(10, 2)
	network.Run(5 * time.Second)
	// The full-custody node's machine does not notice the variant, so it announces nothing.
	second, member := buildSecondVariant(t, network, 3), network.Members[7]
	network.StoreColumns(second, round.AllColumns(), network.FullNodes[0])

	client, columns := network.ConnectClients(member, 1)[0], member.Machine.GetCustodyColumns(3)
	client.Send(&wire.ColumnsRequest{RequestId: 1, FirstRound: 3, RoundCount: 1, HeaderHash: second.Header.Hash[:], Columns: columns.Encode()})
	client.WaitForResults(columns.Len(), time.Second)
	require.Equal(t, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING, client.Results[0].Status)
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return protocoltest.ListStoredColumns(member, second.Header.ID) == columns }))
}

func TestSearchForUnseenHashesHasABoundedRateAndEnds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(200, 1)
	network.Run(5 * time.Second)
	member, requestCount := network.Members[7], 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, _ := action.(core.Send)
			if request, isRequest := send.Message.(*wire.HeadersRequest); isRequest && request.FirstRound > 0 {
				requestCount++
			}
		}
	}
	for number := range round.Number(200) {
		member.Inject(serving.RepairNeeded{Number: number + 1, UnseenHash: round.Hash{1}})
	}
	network.Run(protocoltest.Interval)
	require.InDelta(t, 24, requestCount, 3)

	network.Run(70 * protocoltest.Interval)
	requestCount = 0
	network.Run(protocoltest.Interval)
	require.Zero(t, requestCount)
}
