package confirmation_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const (
	rowCount    = 6
	warmUpTime  = 15 * time.Second
	memberCount = 96
	// confirmationTime is shorter than the delay before backfill assists, so an
	// acceptance within it is this package's.
	confirmationTime = 3500 * time.Millisecond
)

func newNetwork(t *testing.T, design core.Design, fullCount int) *protocoltest.Network {
	return protocoltest.NewNetwork(t, memberCount, fullCount, func(options *engine.Options) {
		options.Design = design
		options.Parameters.MaxRows, options.Parameters.StripeRows = rowCount, 1
	})
}

func releaseRound(t *testing.T, network *protocoltest.Network, rowCount int) *round.Header {
	header, err := network.Release(rowCount)
	require.NoError(t, err)
	network.Run(confirmationTime)
	return header
}

func requireAccepted(t *testing.T, header *round.Header, nodes []*engine.Node) {
	t.Helper()
	for _, node := range nodes {
		verdict, err := node.Store.ReadVerdict(header.ID)
		require.NoError(t, err, "node %d, round %d", node.Index, header.Number)
		require.Equal(t, node.Record.Columns, verdict.CustodyColumns)
		require.Equal(t, sampling.DrawColumns(node.Machine.Config.PrivateKey, header.Hash, verdict.CustodyColumns), verdict.SampledColumns)
		require.True(t, protocoltest.ListStoredColumns(node, header.ID).Contains(verdict.CustodyColumns))
	}
}

// countReceivedChunks returns the number of chunks of each column that node receives from now on.
func countReceivedChunks(node *engine.Node) *[round.ColumnCount]int {
	var counts [round.ColumnCount]int
	node.Observe = func(step engine.Step) {
		if received, ok := step.Event.(core.MessageReceived); ok {
			if chunk, ok := received.Message.(*wire.Chunk); ok && chunk.RequestId == 0 {
				counts[chunk.Column]++
			}
		}
	}
	return &counts
}

// countRebuildJobs returns the number of rebuild jobs that node starts from now on.
func countRebuildJobs(node *engine.Node) *int {
	rebuildCount := 0
	node.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			if run, ok := action.(core.RunJob); ok && run.Job.GetQueue() == core.QueueRebuild {
				rebuildCount++
			}
		}
	}
	return &rebuildCount
}

func TestEveryNodeAcceptsRoundsOfAnySize(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, design := range []core.Design{core.DesignForest, core.DesignPull} {
		for _, fullCount := range []int{0, 2} {
			network := newNetwork(t, design, fullCount)
			network.Run(warmUpTime)
			for _, rows := range []int{rowCount, 0, 1} {
				requireAccepted(t, releaseRound(t, network, rows), network.Nodes)
				network.Run(protocoltest.Interval - confirmationTime)
			}
		}
	}
}

func TestForestDeliversEachNeededChunkOnceAndStoresNoSample(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	member := network.Members[7]
	counts := countReceivedChunks(member)
	rebuildCount := countRebuildJobs(network.FullNodes[0])
	header := releaseRound(t, network, rowCount)
	verdict, err := member.Store.ReadVerdict(header.ID)
	require.NoError(t, err)
	for column, count := range counts {
		expected := 0
		if verdict.CustodyColumns.Union(verdict.SampledColumns).Has(column) {
			expected = rowCount
		}
		require.Equal(t, expected, count, "column %d", column)
	}
	require.Equal(t, verdict.CustodyColumns, protocoltest.ListStoredColumns(member, header.ID))
	require.Zero(t, *rebuildCount, "nothing was missing")
}

func TestSurvivorsAcceptWhenNodesDieAtTheRelease(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for name, listVictims := range map[string]func(*protocoltest.Network) []*engine.Node{
		"a third of the members": func(n *protocoltest.Network) []*engine.Node { return n.Members[:memberCount/3] },
		"every hub":              func(n *protocoltest.Network) []*engine.Node { return n.FullNodes },
	} {
		t.Run(name, func(t *testing.T) {
			network := newNetwork(t, core.DesignForest, 2)
			network.Run(warmUpTime)
			victims := listVictims(network)
			protocoltest.KillAll(victims...)
			survivors := slices.DeleteFunc(slices.Clone(network.Nodes), func(node *engine.Node) bool { return !node.IsRunning() })
			requireAccepted(t, releaseRound(t, network, rowCount), survivors)
		})
	}
}

func TestOnlySendersOfBadChunksAreBanned(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	behaviors := []scenario.Behavior{scenario.BehaviorCorrupt, scenario.BehaviorStall, scenario.BehaviorSilent}
	const faultyCount = 18
	for index, node := range network.Members[:faultyCount] {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
			return behavior.WrapMember(machine, behaviors[index%len(behaviors)])
		}
	}
	network.Run(warmUpTime)
	honest := network.Members[faultyCount:]
	requireAccepted(t, releaseRound(t, network, rowCount), honest)
	for index, node := range network.Members {
		isBanned := slices.ContainsFunc(honest, func(other *engine.Node) bool { return other.Machine.Peers.IsBanned(node.ID) })
		require.Equal(t, index < faultyCount && behaviors[index%len(behaviors)] == scenario.BehaviorCorrupt, isBanned, "member %d", index)
	}
}

func TestStallingParentLosesItsPosition(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := newNetwork(t, core.DesignForest, 2)
	staller := network.Members[0]
	staller.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapMember(machine, scenario.BehaviorStall)
	}
	countChildren := func() (count int) {
		for column := range staller.Record.Columns.All() {
			for stripe := range rowCount {
				count += len(staller.Machine.Overlay.ListChildren(column, stripe))
			}
		}
		return count
	}
	network.Run(warmUpTime)
	require.Positive(t, countChildren())
	network.RunRounds(4, rowCount)
	require.Zero(t, countChildren())
}

func releaseColumns(t *testing.T, network *protocoltest.Network, columnCount int) (*round.Header, round.ColumnSet) {
	var released round.ColumnSet
	for column := range columnCount {
		released.Add(2 * column)
	}
	restriction := behavior.Restriction{Round: scenario.Round{
		Number: 1, Behavior: scenario.ReleaseWithhold, Columns: released, ColumnLimit: columnCount,
	}}
	network.Publisher.WrapMachine = func(machine *protocol.Machine) protocol.Stepper {
		return behavior.WrapPublisher(machine, []behavior.Restriction{restriction}, func(round.ID, int) {})
	}
	network.Run(warmUpTime)
	return releaseRound(t, network, rowCount), released
}

func TestRoundWith63ColumnsBecomesUnavailable(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	header, released := releaseColumns(t, network, round.DataColumnCount-1)
	notices := protocoltest.CollectNotices[core.RoundUnavailable](network.Members[0])
	network.Run(protocoltest.Interval)
	require.NotEmpty(t, *notices)
	for _, node := range network.Members {
		require.False(t, node.HasAccepted(header.ID))
		stored := protocoltest.ListStoredColumns(node, header.ID)
		require.Equal(t, node.Record.Columns.Intersect(released), stored.Intersect(node.Record.Columns))
	}
}

func TestRoundWith64ColumnsIsRebuiltAndAccepted(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	header, _ := releaseColumns(t, network, round.DataColumnCount)
	requireAccepted(t, header, network.Nodes)
}

func TestEquivocatedRoundIsStoredTwiceAndNotAccepted(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	var ids []round.ID
	for range 2 {
		built, err := network.BuildRound(round.ID{}, rowCount, network.Publisher.GetWallTime())
		require.NoError(t, err)
		require.NoError(t, network.ReleaseRound(built))
		ids = append(ids, built.Header.ID)
	}
	network.Run(2 * protocoltest.Interval)
	for _, node := range network.Members {
		for _, id := range ids {
			require.False(t, node.HasAccepted(id))
			require.True(t, protocoltest.ListStoredColumns(node, id).Contains(node.Record.Columns))
		}
	}
}

func TestFailedWriteGivesNoAcceptanceUntilTheDiskRecovers(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	member := network.Members[3]
	member.Store.SetWriteError(errors.New("no space left on device"))
	notices := protocoltest.CollectNotices[core.RoundAccepted](member)
	header := releaseRound(t, network, rowCount)
	require.Empty(t, *notices)
	member.Store.SetWriteError(nil)
	require.True(t, network.RunUntil(time.Minute, func() bool { return member.HasAccepted(header.ID) }))
}

func TestColumnWithoutLiveCustodiansGetsTemporaryCustodians(t *testing.T) {
	const column = 5
	network := newNetwork(t, core.DesignForest, 0)
	network.Run(warmUpTime)
	var survivors []*engine.Node
	for _, node := range network.Members {
		if node.Record.Columns.Has(column) {
			node.Kill()
		} else {
			survivors = append(survivors, node)
		}
	}
	network.RunRounds(1, rowCount)
	header := releaseRound(t, network, rowCount)
	requireAccepted(t, header, survivors)
	holders := slices.DeleteFunc(survivors, func(node *engine.Node) bool { return !protocoltest.ListStoredColumns(node, header.ID).Has(column) })
	require.GreaterOrEqual(t, len(holders), 2)
	for _, node := range holders {
		require.False(t, node.Machine.GetCustodyColumns(header.Number).Has(column), "temporary custody is not advertised")
	}
}

func TestPublisherCompletesNoColumnBeforeEveryStripeIsRecoverable(t *testing.T) {
	network := newNetwork(t, core.DesignForest, 2)
	network.Run(warmUpTime)
	var stripes [rowCount]round.ColumnSet
	isViolated := false
	network.Publisher.Observe = func(step engine.Step) {
		for _, action := range step.Actions {
			send, ok := action.(core.SendChunk)
			if !ok {
				continue
			}
			stripes[send.Chunk.Chunk().Rows.First].Add(send.Chunk.Chunk().Column)
			complete, isRecoverable := round.AllColumns(), true
			for _, columns := range stripes {
				complete, isRecoverable = complete.Intersect(columns), isRecoverable && columns.Len() >= round.DataColumnCount
			}
			isViolated = isViolated || !isRecoverable && !complete.IsEmpty()
		}
	}
	releaseRound(t, network, rowCount)
	require.False(t, isViolated)
	require.Equal(t, round.AllColumns(), stripes[rowCount-1])
}
