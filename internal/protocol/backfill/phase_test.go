package backfill_test

import (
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
)

// The first variant ends at once, and the second takes a slow link several seconds.
func TestEndOfOneVariantLeavesTheOtherToConfirmation(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	member := network.Members[0]
	member.Link.DownlinkBitsPerSecond, member.Host.Link.DownlinkBitsPerSecond = 5e6, 5e6
	network.Run(10 * time.Second)
	network.RunRounds(1, 1)
	requestCount := 0
	member.Observe = func(step engine.Step) {
		require.NoError(t, member.Machine.CheckInvariants())
		sourceByRequest := map[uint64]identity.NodeID{}
		trackRequests(sourceByRequest, step)
		requestCount += len(sourceByRequest)
	}
	parent := network.GetNewestID()
	var large *round.Header
	for _, rowCount := range []int{1, 48} {
		built, err := network.BuildRound(parent, rowCount, engine.StartTime.Add(network.Now()))
		require.NoError(t, err)
		require.NoError(t, network.ReleaseRound(built))
		large = built.Header
	}
	require.True(t, network.RunUntil(protocoltest.Interval, func() bool {
		return protocoltest.ListStoredColumns(member, large.ID).Contains(member.Record.Columns)
	}))
	require.Zero(t, requestCount)
}

func TestWithheldRoundLosesItsPriorityToTheNextRound(t *testing.T) {
	network := protocoltest.NewNetwork(t, 8, 1)
	network.Run(10 * time.Second)
	member := network.Members[0]
	member.Observe = func(engine.Step) { require.NoError(t, member.Machine.CheckInvariants()) }
	protocoltest.KillAll(slices.Concat(network.Members[1:], network.FullNodes)...)
	for range 2 {
		push := &wire.HeaderPush{Header: network.AppendRound(2).Header.Encode()}
		member.Inject(core.MessageReceived{Peer: network.Members[1].ID, Message: push})
		hasTask := func() bool { return member.Machine.Backfill.CountTasks() > 0 }
		require.True(t, network.RunUntil(protocoltest.Interval, hasTask))
		network.Run(100 * time.Millisecond)
	}
	require.EqualValues(t, 2, member.Machine.NewestRound)
}
