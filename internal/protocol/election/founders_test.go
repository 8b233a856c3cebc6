package election_test

import (
	"cmp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/lab/simulator/engine"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/protocoltest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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

// The later registry names the original first committee, as one of release 0.6.0 does.
func TestLaunchAfterATotalWipeWithAnEarlierReleasesRegistryNeedsNoRemovedFounder(t *testing.T) {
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
	wipeDisks(publisher, later...)
	// The engine's later registries do not carry the first committee.
	for _, registry := range []*membership.Registry{firstRegistry, nil} {
		network.Run(time.Second)
		publisher.Inject(discovery.RegistryChanged{Registry: cmp.Or(registry, network.Registry)})
	}
	requireNoTerm(t, network, publisher)
	require.Contains(t, publisher.Machine.Candidate.ListProblems()[0].Remedy, "registered first")
	knownbug.ExpectFailure(t, "H730", func(t testing.TB) { require.NotNil(t, publisher.Machine.Candidate.GetStatus().PendingLaunch) })
}
