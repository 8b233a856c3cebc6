package election_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
)

func TestLaunchAfterATotalWipeNeedsNoRemovedFounder(t *testing.T) {
	network, publisher := newNetwork(t, 3)
	publisher.ReleaseCommitted()
	founders, firstRegistry := network.FullNodes[:3], network.Registry
	var later []*engine.Node
	for range 3 {
		later = append(later, network.StartMember(round.ColumnCount))
	}
	network.Run(protocoltest.Interval)
	protocoltest.KillAll(network.Nodes...)
	for _, node := range founders {
		node.Unregister()
	}
	network.Run(2 * engine.DirectoryDelay)
	// The engine's later registries do not carry the first committee.
	registry, err := membership.SignSeatedRegistry(network.GetRegistryKey(), network.GetParameters().NetworkID, round.MinClockVersion,
		network.Registry.ListMembers(), nil, firstRegistry)
	require.NoError(t, err)
	network.Registry = registry
	wipeDisks(publisher, later...)
	requireNoTerm(t, network, publisher)
	require.NoError(t, confirmLaunch(t, network, publisher, registry.GetHead().Version))
	publisher.ReleaseCommitted()
}
