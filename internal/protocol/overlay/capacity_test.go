package overlay_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/assignment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

// listChildren has a node once for each of its trees.
func listChildren(node *engine.Node) (children []identity.NodeID) {
	for column := range node.Record.Columns.All() {
		for lane := range assignment.LaneCount {
			for _, child := range node.Machine.Overlay.ListChildren(column, lane) {
				children = append(children, child.Peer.ID)
			}
		}
	}
	return children
}

func countChildren(node *engine.Node) int { return len(listChildren(node)) }

func TestRestartedHubGetsItsChildrenBack(t *testing.T) {
	network := protocoltest.NewNetwork(t, 32, 2)
	network.Run(settleTime)
	hub := network.FullNodes[0]
	expectedCount := countChildren(hub)
	hub.Kill()
	network.RunRounds(2, 1)
	hub.Start()
	network.RunRounds(3, 1)
	require.InEpsilon(t, expectedCount, countChildren(hub), 0.1)
}

func TestMemberShedsChildrenWhenItsUplinkFalls(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	network := protocoltest.NewNetwork(t, 64, 0)
	network.Run(settleTime)
	member := network.Members[0]
	previousCount := countChildren(member)
	member.Host.Link.UplinkBitsPerSecond = 2e6
	network.RunRounds(3, 48)
	require.Less(t, countChildren(member), previousCount/3)
}

// unmeasuredMachine sees no result of a link probe, so it advertises its configured rates.
type unmeasuredMachine struct{ *protocol.Machine }

func (m unmeasuredMachine) Step(clock core.Clock, event core.Event) []core.Action {
	switch received, _ := event.(core.MessageReceived); received.Message.(type) {
	case *wire.Probe, *wire.ProbeReport:
		event = core.TimerExpired{}
	}
	return m.Machine.Step(clock, event)
}

// startNetworkWithSlowHub returns a settled network, its hub that claims a fast link, and that hub's child count.
func startNetworkWithSlowHub(t *testing.T, seed uint64) (network *protocoltest.Network, liar *engine.Node, claimedCount int) {
	network = protocoltest.NewNetwork(t, 32, 3, func(options *engine.Options) { *options = engine.NewOptions(seed) })
	liar = network.FullNodes[0]
	liar.WrapMachine = func(machine *protocol.Machine) protocol.Stepper { return unmeasuredMachine{machine} }
	liar.Host.Link.UplinkBitsPerSecond, liar.Host.Link.DownlinkBitsPerSecond = 25e6, 25e6
	network.Run(2 * settleTime)
	claimedCount = countChildren(liar)
	require.Greater(t, claimedCount, countChildren(network.FullNodes[1])/2)
	return network, liar, claimedCount
}

func TestHubThatClaimsAFastLinkLosesItsChildren(t *testing.T) {
	network, liar, claimedCount := startNetworkWithSlowHub(t, 1)
	network.RunRounds(2, 48)
	// A node that suspects the hub at this release has other parents, and tries the hub in the next round.
	tried := listChildren(liar)
	require.Greater(t, len(tried), claimedCount/2)
	network.RunRounds(1, 48)
	for range 2 {
		remaining := slices.DeleteFunc(listChildren(liar), func(id identity.NodeID) bool { return !slices.Contains(tried, id) })
		require.Less(t, len(remaining), claimedCount/10)
		network.Run(protocoltest.Interval - time.Second)
	}
	network.RunRounds(1, 48)
	require.Less(t, countChildren(liar), claimedCount/10)
}

// listMisledHubs returns the honest hubs that estimate less than half of their downlink.
func listMisledHubs(network *protocoltest.Network) (misled []identity.NodeID) {
	for _, hub := range network.FullNodes[1:] {
		if 2*hub.Machine.Link.GetDownlink() < hub.Host.Link.DownlinkBitsPerSecond {
			misled = append(misled, hub.ID)
		}
	}
	return misled
}

func TestSlowHubLowersNoDownlinkEstimate(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	for seed := uint64(2); seed <= 30; seed++ {
		network, _, _ := startNetworkWithSlowHub(t, seed)
		require.Empty(t, listMisledHubs(network), "seed %d", seed)
	}
}

// A member tries a late hub once more, in round 3. The few
// members that the hub serves in time stay until then, so the first bound is on the sum of all seeds.
func TestSlowHubStaysWithoutChildrenAfterOneRetry(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	totalClaimedCount, remainingCount := 0, 0
	for seed := uint64(2); seed <= 4; seed++ {
		network, liar, claimedCount := startNetworkWithSlowHub(t, seed)
		network.RunRounds(1, 48)
		totalClaimedCount, remainingCount = totalClaimedCount+claimedCount, remainingCount+countChildren(liar)
		network.RunRounds(2, 48)
		for number := 4; number <= 6; number++ {
			network.RunRounds(1, 48)
			require.Less(t, countChildren(liar), claimedCount/50, "seed %d, after round %d", seed, number)
		}
	}
	require.Less(t, remainingCount, totalClaimedCount/10, "after round 1")
}

func TestSlowHubHasTheConnectionsAndChildrenOfItsCapacity(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	const memberCount, rate = 400, 25e6
	network := protocoltest.NewCustomNetwork(t, memberCount, 1, func(index int, node *engine.NodeOptions) {
		if index == 1 {
			node.Link.UplinkBitsPerSecond, node.Link.DownlinkBitsPerSecond = rate, rate
		}
	})
	network.Run(5 * settleTime) // The connections from before the measurement become idle.
	requireRootedTrees(t, network)
	require.Less(t, network.FullNodes[0].Host.CountConnections(), memberCount/2)
	require.Less(t, countChildren(network.FullNodes[0]), 2*countChildren(network.Members[0]))
}
