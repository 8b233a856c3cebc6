package discovery_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func TestNewDiskDoesNotBringBackTheCustodyOfAnOldStake(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	c.signRegistry(n, 120)
	initial := c.Registry
	c.publishRegistry()
	c.waitForConvergence()
	c.signRegistry(n, 8)
	c.publishRegistry()
	c.waitForConvergence()
	for range 2 * retentionRounds {
		c.releaseSealedRound()
	}
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())
	n.stop()
	n.store = storetest.NewMemory()
	n.storeRegistry(initial)
	startNodes(n)
	c.waitForConvergence()
	require.Equal(t, 8, n.context.Custody.GetCurrentCount())
}

func TestRestoreDoesNotReviveAWithdrawnOffer(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	require.NoError(t, n.offerCustody(32))
	c.waitForConvergence()
	backup := n.copyState()
	require.NoError(t, n.offerCustody(0))
	c.waitForConvergence()
	require.Equal(t, 8, n.service.GetStatus().RequiredGroupCount)
	n.restartWithDisk(backup)
	c.waitForConvergence()
	require.Equal(t, 8, n.service.GetStatus().RequiredGroupCount)
}

func TestRestoreDoesNotReviveAnOfferThatTheConfiguredCountHasReplaced(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	n.config.OfferedGroupCount = 32
	n.restart()
	c.waitForConvergence()
	require.NoError(t, n.offerCustody(16))
	c.waitForConvergence()
	backup := n.copyState()
	require.NoError(t, n.offerCustody(32))
	c.waitForConvergence()
	n.restartWithDisk(backup)
	c.waitForConvergence()
	require.Equal(t, 32, n.service.GetStatus().RequiredGroupCount)
}

func TestNewDiskKeepsTheHoldOfAStakeThatHasJustFallen(t *testing.T) {
	c := startCluster(t, 4, 1)
	n := c.nodes[2]
	c.signRegistry(n, 120)
	initial := c.Registry
	c.publishRegistry()
	c.waitForConvergence()
	n.stop()
	c.signRegistry(n, 8)
	c.publishRegistry()
	n.store = storetest.NewMemory()
	n.storeRegistry(initial)
	startNodes(n)
	c.waitForConvergence()
	require.Equal(t, 120, n.context.Custody.GetCurrentCount())
	require.Equal(t, 8, n.service.GetStatus().RequiredGroupCount)
}

// The registry is that of the node's set-up, before the others were imported.
func TestNewDiskWithARegistryWithoutOtherMembersAwaitsPeers(t *testing.T) {
	for _, isMember := range []bool{false, true} {
		c := startCluster(t, 4, 1)
		n := c.nodes[2]
		c.publishConsent(n, 64)
		require.NoError(t, n.offerCustody(64))
		var members []membership.Member
		if isMember {
			members = append(members, membership.Member{NodeID: n.config.NodeID, Stake: 8 * c.File.StakePerGroup})
		}
		first, err := membership.SignRegistry(c.RegistryKey, c.File.NetworkID, 1, members)
		require.NoError(t, err)
		for _, node := range c.nodes {
			node.stop()
		}
		n.store = storetest.NewMemory()
		n.storeRegistry(first)
		startNodes(n)
		c.runFor(time.Minute)
		require.True(t, n.context.CustodyState.IsProvisional())

		startNodes(c.nodes[0], c.nodes[1], c.nodes[3])
		c.waitUntil("the confirmation", func() bool { return n.context.CustodyState.IsConfirmed() })
		require.Equal(t, 64, n.context.Custody.GetCurrentCount())
	}
}
