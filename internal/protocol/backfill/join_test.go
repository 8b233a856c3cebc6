package backfill_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

func TestRoundsAfterAFirstStartWithoutCatchUpAreSampled(t *testing.T) {
	const oldRoundCount = 4
	network := protocoltest.NewNetwork(t, 8, 1)
	network.PreloadAll(oldRoundCount, 1)
	joiner := network.StartMember(8)
	protocoltest.SetPartition(1, joiner)
	network.Run(time.Second)
	joiner.Shutdown()
	network.RunRounds(4, 1)
	protocoltest.SetPartition(0, joiner)
	joiner.Start()
	network.Run(2 * protocoltest.Interval)
	for _, header := range network.Headers[oldRoundCount:] {
		require.True(t, joiner.HasAccepted(header.ID), "round %d", header.Number)
	}
	require.False(t, joiner.HasAccepted(network.Headers[0].ID))
}

func TestWrongClockAtTheFirstStartDoesNotSampleTheWindow(t *testing.T) {
	for _, offset := range []time.Duration{-1000 * time.Hour, 1000 * time.Hour} {
		network := protocoltest.NewNetwork(t, 4, 1)
		network.PreloadAll(400, 0)
		joiner := network.StartMember(8)
		joiner.ClockOffset = offset
		protocoltest.RestartWithDisk(joiner, storetest.NewMemory())
		protocoltest.SetPartition(1, joiner)
		network.Run(time.Second)
		joiner.Shutdown()
		joiner.ClockOffset = 0
		protocoltest.SetPartition(0, joiner)
		joiner.Start()
		network.Run(protocoltest.Interval)
		require.GreaterOrEqual(t, joiner.Machine.Rounds.GetJoinedRound(), uint64(400-time.Hour/protocoltest.Interval))
	}
}

func TestOldRoundsAreRebuiltWithoutADelayForEachSurvey(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 0)
	network.PreloadAll(400, 1)
	network.Run(time.Millisecond)
	network.Publisher.Kill()
	member := network.Members[0]
	protocoltest.RestartWithDisk(member, storetest.NewMemory())
	network.WaitForCustody(6*protocoltest.Interval, member)
}

func TestUnrecoverableRoundsDoNotBlockTheRebuildOfOlderOnes(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 16, 0)
	network.PreloadAll(400, 1)
	for range 10 {
		network.StoreColumns(network.AppendRound(1), round.ColumnSet{}, network.Nodes...)
	}
	network.Run(time.Millisecond)
	network.Publisher.Kill()
	network.Headers = network.Headers[:400]
	protocoltest.RestartWithDisk(network.Members[0], storetest.NewMemory())
	network.WaitForCustody(8*protocoltest.Interval, network.Members[0])
}
