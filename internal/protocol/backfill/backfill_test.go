package backfill_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/backfill"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const cellBytes = round.CellBytes + 48

func TestJoinerFetchesEachMissingColumnOnceNewestFirst(t *testing.T) {
	network := protocoltest.NewNetwork(t, 48, 1)
	network.PreloadAll(300, 8)
	network.Run(3 * time.Second)
	joiner := network.StartMember(8)
	network.Run(5 * time.Second)

	status := joiner.Machine.Backfill.GetStatus()
	require.Positive(t, status.MissingColumnCount)
	require.Positive(t, status.RemainingTime)
	require.Equal(t, 8, protocoltest.ListStoredColumns(joiner, network.Headers[290].ID).Len())
	require.Zero(t, protocoltest.ListStoredColumns(joiner, network.Headers[10].ID).Len())

	network.WaitForCustody(time.Minute, joiner)
	network.Run(time.Second)
	status = joiner.Machine.Backfill.GetStatus()
	require.Zero(t, status.MissingColumnCount)
	require.InEpsilon(t, 300*8*8*cellBytes, status.ReceivedBytes, 0.01)
	require.Zero(t, network.Publisher.Machine.Serving.GetStatus().ServedBytes/(8*cellBytes))
	require.Less(t, network.FullNodes[0].Machine.Serving.GetStatus().ServedBytes, status.ReceivedBytes/4)
}

func TestRoundBeforeJoiningIsSampledOnlyOnRequest(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(10, 2)
	joiner := network.StartMember(8)
	network.WaitForCustody(time.Minute, joiner)
	network.Run(5 * time.Second)
	header := network.Headers[2]
	require.False(t, joiner.HasAccepted(header.ID))
	require.False(t, joiner.Machine.Rounds.IsUnavailable(3))

	joiner.Inject(backfill.VerdictRequested{Number: 3})
	network.Run(5 * time.Second)
	verdict, err := joiner.Store.ReadVerdict(header.ID)
	require.NoError(t, err)
	own := custody.GetColumns(joiner.ID, 8)
	require.Equal(t, own, verdict.CustodyColumns)
	require.Equal(t, sampling.DrawColumns(joiner.Key, header.Hash, own), verdict.SampledColumns)
	require.Equal(t, own, protocoltest.ListStoredColumns(joiner, header.ID), "samples are not stored")
}

func TestVerdictRequestBeforeTheFirstHeaderIsRemembered(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(10, 2)
	joiner := network.StartMember(8)
	joiner.Inject(backfill.VerdictRequested{Number: 3})
	network.WaitForCustody(time.Minute, joiner)
	network.Run(5 * time.Second)
	require.True(t, joiner.HasAccepted(network.Headers[2].ID))
	require.False(t, joiner.HasAccepted(network.Headers[3].ID))
}

func TestRestartFetchesAndAcceptsOnlyTheMissedRounds(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(100, 4)
	network.Run(5 * time.Second)
	member := network.Members[0]
	member.Kill()
	network.RunRounds(5, 4)
	member.Start()
	network.Run(10 * time.Second)
	for _, header := range network.Headers {
		require.True(t, member.HasAccepted(header.ID), "round %d", header.Number)
	}
	require.LessOrEqual(t, member.Machine.Backfill.GetStatus().ReceivedBytes, int64(5*16*4*cellBytes))

	member.Kill()
	member.Start()
	network.Run(10 * time.Second)
	require.Zero(t, member.Machine.Backfill.GetStatus().ReceivedBytes)
}

func TestCountRaisedAcrossARestartIsBackfilled(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(100, 2)
	network.Run(5 * time.Second)
	member := network.Members[0]
	member.Kill()
	member.GroupCount = 20
	member.Start()
	network.Run(time.Millisecond)
	require.Positive(t, member.Machine.Backfill.GetStatus().MissingColumnCount)
	network.WaitForCustody(time.Minute, member)
	require.EqualValues(t, 100*12*2*cellBytes, member.Machine.Backfill.GetStatus().ReceivedBytes)
}

func TestRestartDuringBackfillWithoutPeersResumes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(200, 8)
	joiner := network.StartMember(8)
	network.Run(5 * time.Second)
	joiner.Kill()
	joiner.Host.SetPartition(1)
	joiner.Start()
	network.Run(time.Minute)
	missingBytes := joiner.Machine.Backfill.GetStatus().MissingBytes
	require.Positive(t, missingBytes)
	require.Less(t, missingBytes, int64(200*8*8*cellBytes))

	joiner.Host.SetPartition(0)
	network.WaitForCustody(3*time.Minute, joiner)
	require.InEpsilon(t, missingBytes, joiner.Machine.Backfill.GetStatus().ReceivedBytes, 0.02)
}

func TestRiseToFullCustodyIsNotStarvedByItsOwnLimits(t *testing.T) {
	network := protocoltest.NewNetwork(t, 4, 1)
	network.PreloadAll(100, 1)
	network.Run(3 * time.Second)
	member := network.Members[0]
	member.Inject(discovery.CustodyOffered{GroupCount: round.ColumnCount})
	network.Run(time.Second)
	require.Equal(t, round.AllColumns(), member.Machine.GetCustodyColumns(1))
	network.WaitForCustody(time.Minute, member)
	require.EqualValues(t, 100*120*cellBytes, member.Machine.Backfill.GetStatus().ReceivedBytes)
	require.Zero(t, member.Machine.Fetch.GetStatus().RebuiltStripeCount)
}

// withholdColumns returns a network whose round 2 of 3 exists in 63 columns, with
// one of the first member's columns among the withheld.
func withholdColumns(t *testing.T) (*protocoltest.Network, engine.Round) {
	t.Helper()
	network := protocoltest.NewNetwork(t, 16, 1)
	network.PreloadAll(1, 2)
	withheld := network.AppendRound(2)
	network.PreloadAll(1, 2)
	candidates := round.AllColumns()
	candidates.Remove(custody.GetColumns(network.Members[0].ID, 8).List()[0])
	network.StoreColumns(withheld, round.NewColumnSet(candidates.List()[:63]...), network.Nodes...)
	network.Publisher.Kill()
	return network, withheld
}

func TestWithheldRoundIsUnavailableUntilTheDataAppears(t *testing.T) {
	network, withheld := withholdColumns(t)
	member := network.Members[0]
	notices := protocoltest.CollectNotices[core.RoundUnavailable](member)
	network.Run(3 * time.Second)
	member.Inject(backfill.VerdictRequested{Number: 2})
	// Added columns must not stand in for the missing one.
	member.Inject(discovery.CustodyOffered{GroupCount: 40})
	network.Run(5 * time.Second)
	require.False(t, member.Machine.Rounds.IsUnavailable(2))
	network.Run(2 * time.Minute)
	require.Len(t, *notices, 1)
	require.True(t, member.Machine.Rounds.IsUnavailable(2))
	require.False(t, member.HasAccepted(withheld.Header.ID))
	require.Equal(t, 40, protocoltest.ListStoredColumns(member, network.Headers[0].ID).Len(), "older rounds are not blocked")
	for _, node := range network.Nodes[1:] {
		for _, other := range network.Nodes {
			require.False(t, node.Machine.Peers.IsBanned(other.ID), "a refusal is no reason for a ban")
		}
	}

	network.StoreColumns(withheld, round.AllColumns(), network.Publisher)
	network.Publisher.Start()
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return member.HasAccepted(withheld.Header.ID) }))
	network.Run(time.Second)
	require.False(t, member.Machine.Rounds.IsUnavailable(2))
}

func TestManyUnobtainableRoundsDoNotBlockOlderOnes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 1, 1)
	network.PreloadAll(5, 1)
	for range 700 {
		network.StoreColumns(network.AppendRound(1), round.ColumnSet{}, network.Nodes...)
	}
	joiner := network.StartMember(8)
	require.True(t, network.RunUntil(2*time.Minute, func() bool { return protocoltest.ListStoredColumns(joiner, network.Headers[0].ID).Len() == 8 }))
	network.Run(time.Second)
	// The two newest rounds are not counted until the confirmation component deactivates them.
	require.GreaterOrEqual(t, joiner.Machine.Backfill.GetStatus().MissingColumnCount, 698*8)
	network.Run(protocoltest.Interval)
	status := joiner.Machine.Backfill.GetStatus()
	require.Equal(t, 700*8, status.MissingColumnCount)
	require.Equal(t, 700*8, status.UnobtainableColumnCount)
	require.LessOrEqual(t, joiner.Machine.Backfill.CountTasks(), 8)
}

func TestFullDiskGivesNoAcceptanceAndResumes(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 1)
	network.Run(5 * time.Second)
	member := network.Members[0]
	errDiskFull := errors.New("no space left on device")
	member.Store.SetWriteError(errDiskFull)
	notices := protocoltest.CollectNotices[core.RoundAccepted](member)
	network.RunRounds(4, 2)
	require.Empty(t, *notices)
	require.ErrorIs(t, member.Machine.Backfill.GetStatus().StoreError, errDiskFull)

	member.Store.SetWriteError(nil)
	network.Run(2 * protocoltest.Interval)
	for _, header := range network.Headers {
		require.True(t, member.HasAccepted(header.ID), "round %d", header.Number)
	}
	require.NoError(t, member.Machine.Backfill.GetStatus().StoreError)
}

func TestBackfillCompletesAmongHostileAndDeadSources(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 1)
	network.PreloadAll(60, 8)
	behaviors := []scenario.Behavior{scenario.BehaviorCorrupt, scenario.BehaviorStall, scenario.BehaviorSilent}
	for index, node := range network.Members[:18] {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return behavior.WrapMember(machine, behaviors[index%3])
		}
	}
	network.Run(3 * time.Second)
	joiner := network.StartMember(16)
	network.Run(2 * time.Second)
	protocoltest.KillAll(network.Members[18:36]...)
	network.WaitForCustody(time.Minute, joiner)

	for _, header := range network.Headers {
		for column := range joiner.Machine.GetCustodyColumns(header.Number).All() {
			stored, err := joiner.Store.ReadColumn(header.ID, column)
			require.NoError(t, err)
			require.True(t, network.IsReleasedData(stored.Chunk()))
		}
	}
	for _, honest := range network.Members[18:] {
		require.False(t, joiner.Machine.Peers.IsBanned(honest.ID))
	}
}

// TestBackfillUsesTheSpareDownlink asserts on virtual time, which does not depend
// on the host.
func TestBackfillUsesTheSpareDownlink(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 48, 2)
	network.PreloadAll(400, 48)
	network.Run(5 * time.Second)
	network.RunRounds(1, 48)
	member := network.Members[0]
	member.Inject(discovery.CustodyOffered{GroupCount: 16})
	network.RunRounds(1, 48)
	before := member.Machine.Backfill.GetStatus().CompletedBytes
	network.RunRounds(3, 48)

	const payloadBytesPerSecond, liveBytes = 25e6 / 8 / 1.08, 24 * 48 * cellBytes
	share := float64(member.Machine.Backfill.GetStatus().CompletedBytes-before) / 3 / (payloadBytesPerSecond*protocoltest.Interval.Seconds() - liveBytes)
	t.Logf("backfill took %.1f%% of the spare downlink", 100*share)
	require.Greater(t, share, 0.85)
	for _, header := range network.Headers[401:] {
		verdict, err := member.Store.ReadVerdict(header.ID)
		require.NoError(t, err)
		t.Logf("round %d was accepted after %v", header.Number, verdict.AcceptedAt.Sub(header.ReleasedAt))
	}
}

func TestTemporaryCustodiansReplaceDeadCustodians(t *testing.T) {
	network := protocoltest.NewNetwork(t, 64, 0)
	network.PreloadAll(1, 2)
	built := network.AppendRound(2)
	network.PreloadAll(10, 2)
	network.Run(time.Millisecond)
	member := network.Members[0]
	column := custody.GetColumns(member.ID, 1).List()[0]
	for _, node := range network.Nodes {
		node.Kill()
		if node == member || !node.Record.Columns.Has(column) {
			node.Start()
		}
		if assignment.IsTemporaryCustodian(network.Directory, node.Record, column) {
			require.NoError(t, node.Store.Commit(built.GetBatch(round.NewColumnSet(column))))
		}
	}
	require.True(t, network.RunUntil(2*protocoltest.Interval, func() bool { return protocoltest.ListStoredColumns(member, built.Header.ID).Has(column) }))
}

func TestDownlinkSettingFarTooHighDegradesGently(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 48, 2)
	network.PreloadAll(400, 48)
	member := network.Members[0]
	member.Kill()
	member.Link.DownlinkBitsPerSecond = 1e9 // The configuration; member.Host keeps 25 Mbit/s.
	member.Start()
	network.Run(5 * time.Second)
	network.RunRounds(1, 48)
	member.Inject(discovery.CustodyOffered{GroupCount: 16})
	network.RunRounds(5, 48)

	status := member.Machine.Backfill.GetStatus()
	t.Logf("stored %d of %d received bytes", status.CompletedBytes, status.ReceivedBytes)
	for _, header := range network.Headers[401:] {
		verdict, err := member.Store.ReadVerdict(header.ID)
		require.NoError(t, err)
		t.Logf("round %d was accepted after %v", header.Number, verdict.AcceptedAt.Sub(header.ReleasedAt))
		require.Less(t, verdict.AcceptedAt.Sub(header.ReleasedAt), protocoltest.Interval/2)
	}
	require.Greater(t, status.CompletedBytes, int64(0.6*25e6/8*5*protocoltest.Interval.Seconds()))
	require.Less(t, float64(status.ReceivedBytes), 1.1*float64(status.CompletedBytes))
}
