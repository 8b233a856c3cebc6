package retention_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
)

func TestScrubFindsAndRepairsDamageUnasked(t *testing.T) {
	network := newNetwork(t)
	network.PreloadAll(windowRounds, 2)
	network.Run(time.Millisecond)
	member, id := network.Members[0], network.Headers[4].ID
	column := member.Machine.GetCustodyColumns(id.Number).List()[0]
	member.Store.DamageColumn(id, column)
	repairs := protocoltest.CollectNotices[serving.RepairNeeded](member)
	network.Run(windowRounds / 2 * protocoltest.Interval)

	require.Len(t, slices.DeleteFunc(*repairs, func(repair serving.RepairNeeded) bool { return repair.Err == nil }), 1)
	stored, err := member.Store.ReadColumn(id, column)
	require.NoError(t, err)
	require.True(t, network.IsReleasedData(stored.Chunk()))
}

func TestScrubOvertakesTheRoundsOfAShortInterval(t *testing.T) {
	const interval, roundCount = 200 * time.Millisecond, 30
	network := protocoltest.NewNetwork(t, 4, 1, func(options *engine.Options) { options.Parameters.Interval = interval })
	signer := network.NewSigner(network.Publisher)
	signer.WaitForTerm()
	releaseRounds := func() {
		for range roundCount {
			signer.Release(0)
			network.Run(interval)
		}
	}
	member, id := network.Members[0], signer.Release(1).ID
	releaseRounds()
	member.Store.DamageColumn(id, member.Machine.GetCustodyColumns(id.Number).List()[0])
	repairs := protocoltest.CollectNotices[serving.RepairNeeded](member)
	releaseRounds()
	require.True(t, slices.ContainsFunc(*repairs, func(repair serving.RepairNeeded) bool { return repair.Err != nil }))
}

// A round stays active if its columns never arrive, so the scrub pauses for a third of each interval.
func TestScrubMakesUpForItsPausesDuringNewRounds(t *testing.T) {
	const roundCount, scrubsPerInterval = 8, 4
	network := protocoltest.NewNetwork(t, 4, 1)
	signer, member := network.NewSigner(network.Publisher), network.Members[0]
	signer.ReleaseCommitted()
	scrubCount := 0
	member.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if started, isJob := action.(core.RunJob); isJob && started.Job.GetQueue() == core.QueueScrub {
				scrubCount++
			}
		}
	}
	for range roundCount {
		header := signer.SignRound(1).Header
		signer.SetTip(header.ID)
		member.Inject(core.MessageReceived{Peer: signer.ID, Message: &wire.HeaderPush{Header: header.Encode()}})
		network.Run(interval)
	}
	require.GreaterOrEqual(t, scrubCount, scrubsPerInterval*roundCount-2)
}

func TestScrubOnASlowDiskDoesNotDelayBackgroundJobs(t *testing.T) {
	network := newNetwork(t)
	network.PreloadAll(windowRounds, 2)
	network.Run(protocoltest.Interval)
	node := network.FullNodes[0]
	node.DiskDelay = 500 * time.Millisecond
	for range 4 {
		network.Run(protocoltest.Interval)
		isFinished := false
		node.Inject(fetch.Call{Function: func(e *fetch.Engine) {
			e.GetContext().RunFunction(core.QueueBackground, func(core.Resources) {}, func() { isFinished = true })
		}})
		require.True(t, network.RunUntil(protocoltest.Interval/2, func() bool { return isFinished }))
	}
}

// A segment whose log is lost while it is not in memory loads as empty, without an error.
func TestScrubFindsARoundThatIsNoLongerListed(t *testing.T) {
	network := newNetwork(t)
	member := network.Members[0]
	network.PreloadAll(2, 0)
	lost := network.AppendRound(2)
	network.PreloadAll(windowRounds-3, 0)
	damaged := member.Store.Clone()
	network.StoreColumns(lost, round.AllColumns(), network.Nodes...)
	network.Run(protocoltest.Interval)
	member.Store = damaged
	require.False(t, network.HasCustody(member))
	network.WaitForCustody(windowRounds/2*protocoltest.Interval, member)
}
