package headers_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
)

func TestHeaderThatWaitedThroughAPauseDoesNotHideLaterRounds(t *testing.T) {
	for _, earlierRoundCount := range []int{0, 2} {
		network := protocoltest.NewNetwork(t, 8, 1)
		member := network.Members[7]
		member.ClockOffset = -time.Hour
		network.Run(20 * time.Second)
		network.RunRounds(earlierRoundCount, 2)
		// The first header of the pause stays in the socket, and every connection times out.
		member.Host.SetPaused(true)
		network.RunRounds(4, 2)
		member.Host.SetPaused(false)
		newest := network.GetNewestID().Number
		require.True(t, network.RunUntil(protocoltest.Interval/2, func() bool {
			requireServedOrBackfilling(t, member, newest)
			return member.Machine.NewestRound == newest
		}))
	}
}

func TestReleasedRoundIsNeverUnknownWithASlowClockAndLateHeaders(t *testing.T) {
	const delay = 5 * time.Second
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[7]
	network.Run(5 * time.Second)
	network.RunRounds(3, 2)
	member.ClockOffset = -time.Hour
	for range 4 {
		member.Host.SetPaused(true)
		_, err := network.Release(2)
		require.NoError(t, err)
		requireServedOrBackfilling(t, member, network.GetNewestID().Number)
		network.Run(delay)
		member.Host.SetPaused(false)
		network.Run(protocoltest.Interval - delay)
	}
}

func readOwnColumn(node *engine.Node, id round.ID) serving.Result {
	return node.Machine.Serving.GetView().ReadColumn(node.Store, id, node.Machine.GetCustodyColumns(id.Number).List()[0])
}

func requireServedOrBackfilling(t *testing.T, node *engine.Node, number round.Number) {
	t.Helper()
	expected := []wire.ColumnStatus{wire.ColumnStatus_COLUMN_STATUS_SERVED, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING}
	require.Contains(t, expected, readOwnColumn(node, round.ID{Number: number}).Status)
}
