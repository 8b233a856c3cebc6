package audit_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/behavior"
	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/coverage"
)

const interval = 12 * time.Second

func createNetwork(t *testing.T, memberCount int, retentionRounds uint64) *engine.Engine {
	t.Parallel()
	options := engine.NewOptions(1)
	options.Design, options.Parameters.RetentionRounds = core.DesignForest, retentionRounds
	network, err := engine.NewNetwork(options, memberCount, 1)
	require.NoError(t, err)
	return network
}

func releaseRounds(t *testing.T, network *engine.Engine, roundCount, rowCount int) {
	for range roundCount {
		_, err := network.Release(rowCount)
		require.NoError(t, err)
		network.Run(interval)
	}
}

func getReasons(auditor *engine.Node) map[identity.NodeID]coverage.Outcome {
	reasons := map[identity.NodeID]coverage.Outcome{}
	for _, failure := range auditor.Machine.Audit.GetCoverage().BuildReport().Failures {
		reasons[failure.NodeID] = failure.Reason
	}
	return reasons
}

// oldRoundDropper answers with status for the rounds up to lastDropped.
type oldRoundDropper struct {
	*protocol.Machine
	lastDropped *round.Number
	status      wire.ColumnStatus
}

func (d oldRoundDropper) Step(clock core.Clock, event core.Event) []core.Action {
	received, _ := event.(core.MessageReceived)
	request, isRequest := received.Message.(*wire.ColumnsRequest)
	if !isRequest || request.FirstRound > *d.lastDropped {
		return d.Machine.Step(clock, event)
	}
	return append(d.Machine.Step(clock, core.TimerExpired{}), core.Send{Peer: received.Peer, Message: &wire.ColumnResult{
		RequestId: request.RequestId, Round: request.FirstRound, Column: uint32(round.DecodeColumnSet(request.Columns).List()[0]), Status: d.status,
	}})
}

func dropOldRounds(node *engine.Node, lastDropped *round.Number, status wire.ColumnStatus) {
	node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return oldRoundDropper{machine, lastDropped, status} }
}

func TestHealthyNetworkIsAuditedWhileRoundsExpire(t *testing.T) {
	network := createNetwork(t, 10, 10)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 30, 48)
	for _, node := range network.Nodes {
		report := node.Machine.Audit.GetCoverage().BuildReport()
		require.Equal(t, coverage.Counts{Advertised: 12, Live: 12, Audited: 12}, report.Members)
		require.Equal(t, round.DataColumnCount, report.AuditedMargin.ColumnCount)
		require.Len(t, node.Machine.Audit.GetStatus().CheckCounts, 1, "every outcome must be a pass")
	}
}

func TestFaultyCustodiansAreToldApart(t *testing.T) {
	network := createNetwork(t, 10, 1000)
	nodes, lastDropped := network.Nodes, round.Number(1000)
	auditor, dropping, refusing, stalling, corrupt, killed := nodes[2], nodes[3], nodes[4], nodes[5], nodes[6], nodes[7]
	dropOldRounds(dropping, &lastDropped, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING)
	dropOldRounds(refusing, &lastDropped, wire.ColumnStatus_COLUMN_STATUS_EXPIRED)
	for node, fault := range map[*engine.Node]scenario.Behavior{stalling: scenario.BehaviorStall, corrupt: scenario.BehaviorCorrupt} {
		node.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return behavior.WrapMember(machine, fault) }
	}
	network.Run(30 * time.Second)
	releaseRounds(t, network, 10, 48)
	killed.Kill()
	releaseRounds(t, network, 20, 48)
	expected := map[identity.NodeID]coverage.Outcome{
		dropping.ID: coverage.OutcomeBackfilling, refusing.ID: coverage.OutcomeRefused, stalling.ID: coverage.OutcomeSilent,
		corrupt.ID: coverage.OutcomeInvalid, killed.ID: coverage.OutcomeUnreachable,
	}
	require.Equal(t, expected, getReasons(auditor))
	for _, failure := range auditor.Machine.Audit.GetCoverage().BuildReport().Failures {
		require.Equal(t, failure.NodeID != killed.ID, failure.IsLive, failure.Reason)
	}

	lastDropped = 0
	killed.Start()
	corrupt.Leave()
	releaseRounds(t, network, 30, 48)
	require.Equal(t, map[identity.NodeID]coverage.Outcome{stalling.ID: coverage.OutcomeSilent}, getReasons(auditor))
}

func TestRecentRoundsDoNotClearFailure(t *testing.T) {
	network := createNetwork(t, 4, 1000)
	auditor, dropping, lastDropped := network.Nodes[2], network.Nodes[3], round.Number(10)
	dropOldRounds(dropping, &lastDropped, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 10, 48)
	for range 40 {
		releaseRounds(t, network, 1, 48)
		require.Equal(t, map[identity.NodeID]coverage.Outcome{dropping.ID: coverage.OutcomeBackfilling}, getReasons(auditor))
	}
}

func TestLossOfTheOldestRoundsIsFoundByEveryNode(t *testing.T) {
	network := createNetwork(t, 4, 1000)
	dropping, lastDropped := network.Nodes[3], round.Number(0)
	dropOldRounds(dropping, &lastDropped, wire.ColumnStatus_COLUMN_STATUS_BACKFILLING)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 80, 1)
	lastDropped = 8
	releaseRounds(t, network, 4, 48) // Pays for three checks of each member.
	for _, node := range network.Nodes {
		if node != dropping {
			require.Equal(t, map[identity.NodeID]coverage.Outcome{dropping.ID: coverage.OutcomeBackfilling}, getReasons(node), "node %d", node.Index)
		}
	}
}

func TestChecksStayWithinBudgetAndBetweenRounds(t *testing.T) {
	network := createNetwork(t, 32, 1000)
	for _, node := range network.Nodes {
		node.Observe = func(step engine.Step) {
			isCheck := slices.ContainsFunc(step.Actions, func(action core.Action) bool {
				send, _ := action.(core.Send)
				request, isRequest := send.Message.(*wire.ColumnsRequest)
				return isRequest && node.Machine.Audit.IsChecking(request.FirstRound)
			})
			if isCheck && len(node.Machine.ActiveRounds) > 0 {
				t.Errorf("node %d sent a check while it confirmed a round", node.Index)
			}
		}
	}
	network.Run(30 * time.Second)
	for _, rowCount := range []int{0, 2, 48, 8} {
		releaseRounds(t, network, 5, rowCount)
	}
	for _, node := range network.Nodes[1:] {
		status := node.Machine.Audit.GetStatus()
		require.Positive(t, status.CheckCounts[coverage.OutcomePassed])
		require.Less(t, 100*status.SpentBytes, node.Host.Counters.Downlink.Bytes)
	}
}

func TestDeadNeighborIsNotLiveUntilItsNextCheck(t *testing.T) {
	network := createNetwork(t, 4, 1000)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 5, 48)
	releaseRounds(t, network, 10, 0) // Spends the credit.
	network.Nodes[1].Kill()
	releaseRounds(t, network, 3, 0)
	require.Equal(t, map[identity.NodeID]coverage.Outcome{network.Nodes[1].ID: coverage.OutcomeUnreachable}, getReasons(network.Nodes[2]))
}

func TestChecksContinueWithoutPublisher(t *testing.T) {
	network := createNetwork(t, 2, 1000)
	network.Run(30 * time.Second)
	releaseRounds(t, network, 1, 1)
	network.GetPublisher().Kill()
	network.Run(3 * time.Hour)
	require.Equal(t, coverage.Counts{Advertised: 4, Live: 3, Audited: 3, Failed: 1}, network.Nodes[2].Machine.Audit.GetCoverage().BuildReport().Members)
}
