package discovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/custody"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// signConsent signs the next registry, in which n has the limit groupCount.
func (c *cluster) signConsent(n *testNode, groupCount int) {
	members := slices.Clone(c.Registry.ListMembers())
	members[slices.IndexFunc(members, func(m membership.Member) bool { return m.NodeID == n.config.NodeID })].MaxGroupCount = groupCount
	var err error
	c.Registry, err = membership.SignRegistry(c.RegistryKey, c.File.NetworkID, c.Registry.GetHead().Version+1, members)
	require.NoError(c.t, err)
}

func (c *cluster) publishConsent(n *testNode, groupCount int) {
	c.signConsent(n, groupCount)
	c.publishRegistry()
	c.runFor(20 * time.Second)
}

// requireCounted checks the custody count of owner in the directory of every node.
func (c *cluster) requireCounted(owner *testNode, groupCount int) {
	c.t.Helper()
	for _, n := range c.nodes {
		require.Equal(c.t, custody.GetColumns(owner.config.NodeID, groupCount), n.context.Directory.GetRecord(owner.config.NodeID).Columns)
	}
}

func (n *testNode) requireConsentProblem(command string) {
	n.cluster.t.Helper()
	problems := n.service.ListProblems()
	require.Len(n.cluster.t, problems, 1)
	require.Equal(n.cluster.t, health.ConsentMissing.Code, problems[0].Code)
	require.Contains(n.cluster.t, problems[0].Remedy, "registry consent "+n.config.NodeID.String()+command)
}

func TestOfferIsAdvertisedOnlyWithConsent(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	c.publishConsent(n, 16)
	require.ErrorIs(t, n.offerCustody(17), discovery.ErrNoConsent)
	require.NoError(t, n.offerCustody(16))

	n.config.OfferedGroupCount = 128
	n.restart()
	c.runFor(20 * time.Second)
	require.Equal(t, custody.NewHistory(16), n.service.GetOwnRecord().Custody)
	require.Equal(t, 16, n.getPromisedCount())
	require.False(t, n.service.IsOfferUndecided())
	n.requireConsentProblem(" --group-count 128")

	c.publishConsent(n, 128)
	require.Equal(t, 128, n.getPromisedCount())
	require.Empty(t, n.service.ListProblems())
	c.requireCounted(n, 128)
}

func TestOfferThroughTheAPIReplacesOneThatAwaitsConsent(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	c.publishConsent(n, 16)
	n.config.OfferedGroupCount = 128
	n.restart()
	c.runFor(20 * time.Second)
	require.NoError(t, n.offerCustody(12))
	require.Empty(t, n.service.ListProblems())
	c.publishConsent(n, 20)
	require.Empty(t, n.service.ListProblems())
	c.publishConsent(n, 128)
	c.requireCounted(n, 12)
}

// A member that is removed and added again has such a record, and so does a hostile one.
func TestRecordCountsUpToItsConsentAndNeverShrinks(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(127))
	c.publishConsent(n, 12)
	c.requireCounted(n, 12)

	c.nodes[3].restart()
	n.restartWithDisk(storetest.NewMemory())
	c.runFor(time.Minute)
	c.requireCounted(n, 12)
	require.Equal(t, 127, n.getPromisedCount())
	n.requireConsentProblem(" --group-count 127")

	c.publishConsent(n, 127)
	c.requireCounted(n, 127)
}

func TestRiseIsPromisedOnlyOnceTheVotersHaveItsConsent(t *testing.T) {
	c := startCluster(t, 6, 1)
	n := c.nodes[2]
	c.publishConsent(n, 8)
	c.filterMessage = func(_ *testNode, message wire.Message) wire.Message {
		if _, isRegistry := message.(*wire.RegistryPage); isRegistry {
			return nil
		}
		return message
	}
	oldHead := c.Registry.GetHead()
	c.signConsent(n, 64)
	n.stop()
	n.storeRegistry(c.Registry)
	n.config.OfferedGroupCount = 64
	startNodes(n)
	c.runFor(time.Minute)
	require.Equal(t, oldHead, c.nodes[0].service.GetRegistry().GetHead())
	require.Equal(t, 64, c.nodes[0].context.Directory.GetRecord(n.config.NodeID).GetUnlimited().Columns.Len())
	require.Equal(t, 8, n.getPromisedCount())

	c.filterMessage = nil
	c.waitUntil("the promise", func() bool { return n.getPromisedCount() == 64 })
}
