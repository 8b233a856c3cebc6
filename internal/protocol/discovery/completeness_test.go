package discovery_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// A dead node's session outlives it, and keeps the record count of its last summary.
func TestRemovedBootstrapNodesDoNotMakeTheDirectoryIncomplete(t *testing.T) {
	c := startCluster(t, 5, 5)
	dead, live := c.nodes[:3], c.nodes[3:]
	var members []membership.Member
	for _, n := range live {
		members = append(members, membership.Member{NodeID: n.context.Config.NodeID})
	}
	c.filterMessage = func(sender *testNode, message wire.Message) wire.Message {
		if sender == live[0] || sender == live[1] {
			return message
		}
		return nil
	}
	registry, err := membership.SignRegistry(c.RegistryKey, c.File.NetworkID, c.Registry.GetHead().Version+1, members)
	require.NoError(t, err)
	c.Registry = registry
	live[1].storeRegistry(registry)
	live[1].restart()
	c.waitUntil("the removal", func() bool { return len(live[0].context.Directory.ListRecords()) == len(live) })
	c.waitUntil("a complete directory", func() bool { return !live[0].service.IsDirectoryBehind() })
	for _, n := range dead {
		require.Contains(t, live[0].peers, n)
	}
}
