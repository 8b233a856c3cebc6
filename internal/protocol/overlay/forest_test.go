package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

const (
	stripeCount = 6
	maxDepth    = 8
	settleTime  = 15 * time.Second
)

func startNetwork(t *testing.T, design core.Design, fullCount int) *protocoltest.Network {
	network := protocoltest.NewNetwork(t, 128, fullCount, func(options *engine.Options) {
		options.Design = design
		options.Parameters.MaxRows, options.Parameters.StripeRows = stripeCount, 1
	})
	network.Run(settleTime)
	return network
}

// requireRootedTrees checks that each running node reaches the publisher through
// running parents, in each tree of each of its columns.
func requireRootedTrees(t *testing.T, network *protocoltest.Network) {
	t.Helper()
	for _, node := range network.Nodes {
		if !node.IsRunning() {
			continue
		}
		for column := range node.Record.Columns.All() {
			for stripe := range stripeCount {
				for current, depth := node, 0; current != network.Publisher; depth++ {
					parent := current.Machine.Overlay.GetParent(column, stripe)
					require.NotNil(t, parent, "node %d has no parent for column %d, stripe %d", current.Index, column, stripe)
					current = network.GetNode(parent.ID)
					require.True(t, current.IsRunning())
					require.Less(t, depth, maxDepth)
				}
			}
		}
	}
}

func TestEveryTreeIsRootedAtThePublisher(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for _, fullCount := range []int{0, 3} {
		requireRootedTrees(t, startNetwork(t, core.DesignForest, fullCount))
	}
}

func TestTreesAreRepairedAfterMembersAndHubsDie(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := startNetwork(t, core.DesignForest, 3)
	protocoltest.KillAll(network.Members[:25]...)
	protocoltest.KillAll(network.FullNodes[:2]...)
	network.RunRounds(2, stripeCount)
	requireRootedTrees(t, network)
}

func TestDeadHubsStayLostAfterTheirConnectionsClose(t *testing.T) {
	network := protocoltest.NewNetwork(t, 16, 8)
	network.Run(settleTime)
	survivor, deadHubs := network.FullNodes[0].Machine.Overlay, network.FullNodes[1:]
	areHubsLost := func() bool { return survivor.GetCapacity().HasLostFullCustody }
	protocoltest.KillAll(deadHubs...)
	require.True(t, network.RunUntil(time.Minute, areHubsLost))
	for range 200 {
		network.Run(100 * time.Millisecond)
		require.True(t, areHubsLost())
	}
	for _, hub := range deadHubs {
		hub.Start()
	}
	network.Run(settleTime)
	require.False(t, areHubsLost())
}

func TestTreeRootsMoveToASurvivingHubAndNotToThePublisher(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const hubCount = 20
	network := protocoltest.NewCustomNetwork(t, 130, hubCount, func(index int, node *engine.NodeOptions) {
		if index >= 1 && index <= hubCount {
			node.Link.UplinkBitsPerSecond = 25e6
		}
	})
	network.Run(settleTime)
	protocoltest.KillAll(network.FullNodes[1:]...)
	network.Run(3 * settleTime)
	plan := network.Publisher.Machine.Overlay.GetPlan()
	for column := range round.ColumnCount {
		custodians := network.Directory.ListCustodians(column)
		isRoot := func(record *membership.Record) bool { return plan.IsRoot(record, assignment.GetTree(column, 0)) }
		root := network.GetNode(custodians[slices.IndexFunc(custodians, isRoot)].NodeID)
		require.Equal(t, network.FullNodes[0].ID, root.Machine.Overlay.GetParent(column, 0).ID, "column %d", column)
	}
}

func TestEveryColumnHasThreeConnectedCustodians(t *testing.T) {
	network := startNetwork(t, core.DesignForest, 2)
	for _, node := range network.Members {
		for column := range round.ColumnCount {
			require.GreaterOrEqual(t, len(node.Machine.Overlay.ListCustodians(column)), 3)
		}
		require.True(t, node.Machine.Overlay.GetThinColumns().IsEmpty())
	}
}

func TestPullSubscribesToAnnouncementsAndToNoTree(t *testing.T) {
	node := startNetwork(t, core.DesignPull, 2).Members[0]
	for column := range node.Record.Columns.All() {
		require.GreaterOrEqual(t, len(node.Machine.Overlay.ListAnnouncers(column)), 6)
		require.Nil(t, node.Machine.Overlay.GetParent(column, 0))
	}
}

func TestSamplesKeepNoSurplusConnectionOpen(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 200, 2, func(options *engine.Options) {
		options.Parameters.MaxRows, options.Parameters.StripeRows = stripeCount, 1
	})
	network.Run(3 * settleTime) // The first link probes use any connection.
	member := network.Members[0]
	plannedCount := member.Host.CountConnections()
	for _, other := range network.Members[1:] {
		if member.Machine.Peers.Get(other.ID) == nil {
			other.Host.After(0, func() { other.Host.Dial(member.Host) })
		}
	}
	network.Run(2 * time.Second)
	require.Greater(t, member.Host.CountConnections(), plannedCount+50)
	network.RunRounds(3, stripeCount)
	require.LessOrEqual(t, member.Host.CountConnections(), plannedCount+10)
}

func TestSettledMemberMaintainsTwiceAnInterval(t *testing.T) {
	network := startNetwork(t, core.DesignForest, 2)
	member := network.Members[0]
	hub, renewals := member.Machine.Peers.Get(network.FullNodes[0].ID), map[time.Duration]bool{}
	for range 24 {
		network.Run(500 * time.Millisecond)
		renewals[hub.KeptAliveAt] = true
	}
	require.LessOrEqual(t, len(renewals), 4)
}

func TestMemberThatRestartsAtAReleaseRejoinsItsTreesWithoutThePublisher(t *testing.T) {
	network := startNetwork(t, core.DesignForest, 2)
	network.RunRounds(1, stripeCount)
	member := network.Members[0]
	protocoltest.KillAll(member)
	network.Run(time.Second)
	member.Start()
	network.Run(time.Millisecond)
	// A member that has a header and no source yet does this.
	member.Machine.Overlay.ExpandSources(member.Record.Columns.List()[0], true)
	require.False(t, member.Machine.Peers.IsDialing(network.Publisher.ID))
	network.Run(2 * time.Second)
	for column := range member.Record.Columns.All() {
		for stripe := range stripeCount {
			require.NotNil(t, member.Machine.Overlay.GetParent(column, stripe))
		}
	}
}
