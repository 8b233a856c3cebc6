package backfill_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestMissingCountIncludesTheRoundsThatAwaitTheScan(t *testing.T) {
	const roundCount, rowPeriod, addedCount = 4 * wire.MaxQueriedRounds, 64, 8
	network := protocoltest.NewNetwork(t, 1, 1)
	member := network.Members[0]
	for range roundCount / rowPeriod {
		network.PreloadAll(1, 1)
		network.PreloadAll(rowPeriod-1, 0)
	}
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		return member.Machine != nil && member.Machine.Backfill.GetStatus().MissingColumnCount == 0
	}))
	firstCount := 0
	member.Observe = func(engine.Step) {
		if count := member.Machine.Backfill.GetStatus().MissingColumnCount; firstCount == 0 && count > addedCount {
			firstCount = count
		}
	}
	member.Inject(discovery.CustodyOffered{GroupCount: 8 + addedCount})
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool { return firstCount > 0 }))
	require.InEpsilon(t, addedCount*roundCount/rowPeriod, firstCount, 0.1)
}

func TestNodeIsIncompleteUntilItsConfiguredCountIsDecided(t *testing.T) {
	const roundCount = 2000
	network := protocoltest.NewNetwork(t, 2, 1, func(options *engine.Options) { options.HasDirectoryExchange = true })
	network.PreloadAll(roundCount, 0)
	require.NoError(t, network.Members[0].ListAsBootstrap())
	options := engine.NewNodeOptions(custody.MinGroupCount)
	options.GroupCount = round.ColumnCount
	member := network.AddNode(options)
	member.Register()
	network.Run(protocoltest.Interval)
	// The disk holds the future rounds, but not as many full rounds as the network has empty ones.
	member.Store.SetFreeBytes(int64(roundCount / 2 * round.ColumnCount * round.CellBytes * network.GetParameters().MaxRows))
	member.Start()
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		return member.Machine != nil && member.Machine.Discovery.GetStatus().SpaceError != nil
	}))
	require.True(t, network.RunUntil(5*protocoltest.Interval, func() bool {
		return member.Machine.Backfill.GetStatus().MissingColumnCount == 0
	}))
	require.Equal(t, round.ColumnCount, member.Machine.Custody.GetCurrentCount())
}
