package retention_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	networkfile "github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const windowRounds = 10

func newNetwork(t *testing.T) *protocoltest.Network {
	t.Helper()
	return protocoltest.NewNetwork(t, 4, 1, func(o *engine.Options) { o.Parameters.RetentionRounds = windowRounds })
}

func getOldestRound(node *engine.Node) round.Number {
	oldest, _ := node.Store.GetBounds()
	return oldest
}

func TestPruningNeedsBothTheClockAndNewerRounds(t *testing.T) {
	network := newNetwork(t)
	network.PreloadAll(15, 1)
	correct, fast, slow := network.Members[0], network.Members[1], network.Members[2]
	fast.ClockOffset, slow.ClockOffset = 1000*time.Hour, -1000*time.Hour
	// No further round is released, so all 15 leave the window by the clock.
	network.Run(20 * protocoltest.Interval)
	require.EqualValues(t, 6, getOldestRound(correct))
	require.EqualValues(t, 6, getOldestRound(fast))
	require.EqualValues(t, 1, getOldestRound(slow))
}

func TestFastPublisherDoesNotHastenPruning(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	for range 3 * windowRounds {
		_, err := network.Release(1)
		require.NoError(t, err)
		network.Run(time.Second)
	}
	network.Run(5 * protocoltest.Interval)
	for _, node := range network.Nodes {
		require.EqualValues(t, 1, getOldestRound(node))
	}
	network.WaitForCustody(protocoltest.Interval, network.Nodes...)
	network.Run(windowRounds * protocoltest.Interval)
	require.EqualValues(t, 2*windowRounds+1, getOldestRound(network.Members[0]))
}

func TestLongDowntimePrunesEverythingOldAndBackfillsOnlyTheWindow(t *testing.T) {
	network := newNetwork(t)
	network.PreloadAll(5, 1)
	member := network.Members[0]
	member.Kill()
	network.Run(700 * protocoltest.Interval)
	var others []*engine.Node
	for _, node := range network.Nodes {
		if node != member {
			node.Kill()
			others = append(others, node)
		}
	}
	require.NoError(t, network.Preload(700, 1, others))
	for _, node := range others {
		node.Start()
	}
	network.Run(2 * protocoltest.Interval)

	joiner := network.StartMember(8)
	member.Start()
	network.Run(4 * protocoltest.Interval)
	for _, node := range []*engine.Node{member, joiner} {
		require.EqualValues(t, 705-windowRounds+1, getOldestRound(node))
		require.True(t, network.HasCustody(node))
		require.Zero(t, node.Machine.Backfill.GetStatus().MissingColumnCount)
	}
}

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

func TestMemberThatMissedAKeyRotationAndTwoWindowsPrunesLikeItsPeers(t *testing.T) {
	network := newNetwork(t)
	network.Run(5 * time.Second)
	network.RunRounds(3, 1)
	member, peer := network.Members[0], network.FullNodes[0]
	member.Kill()
	network.RunRounds(2, 1)
	protocoltest.KillAll(network.Nodes...)
	rotated, err := network.GetNetworkFile().SignUpdate(network.GetRegistryKey(), networkfile.Change{
		PublisherKey: identity.GetPublicKey(peer.Key), HasBase: true, BaseHeader: network.Headers[4].Encode(),
	})
	require.NoError(t, err)
	peers := slices.Concat(network.FullNodes, network.Members[1:])
	for range 2 * windowRounds {
		network.Run(protocoltest.Interval)
		header, err := round.HeaderFields{
			NetworkID: rotated.NetworkID, Parent: network.GetNewestID(), ReleasedAt: peer.GetWallTime(),
			Term: round.Term{Configuration: rotated.GetConfigurationVersion(), Counter: 1},
		}.Sign(peer.Key)
		require.NoError(t, err)
		network.Headers = append(network.Headers, header)
		network.StoreColumns(network.GetRound(header), round.AllColumns(), peers...)
	}
	// Each node learns of the rotation only after its start.
	for _, nodes := range [][]*engine.Node{peers, {member}} {
		for _, node := range nodes {
			node.Start()
			node.Inject(fetch.Call{Function: func(e *fetch.Engine) { e.GetContext().SetNetwork(rotated) }})
		}
		network.Run(2 * protocoltest.Interval)
	}
	require.EqualValues(t, 5+windowRounds+1, getOldestRound(peer))
	require.Equal(t, getOldestRound(peer), getOldestRound(member))
	require.Zero(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
}
