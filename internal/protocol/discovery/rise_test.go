package discovery_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func (n *testNode) getPromisedCount() int {
	return n.service.GetStatus().PromisedHistory.GetCurrentCount()
}

func (n *testNode) restartWithDisk(disk *storetest.Memory) {
	n.stop()
	n.store = disk
	startNodes(n)
}

func TestRiseIsPromisedOnceMostMembersHaveStoredIt(t *testing.T) {
	for _, nodeCount := range []int{4, 40} {
		c := startCluster(t, nodeCount, 3)
		n, failing := c.nodes[nodeCount-1], c.nodes[:nodeCount/2]
		for _, peer := range failing {
			peer.store.SetWriteError(errors.New("disk is full"))
		}
		var results []error
		n.step(discovery.CustodyOffered{GroupCount: 24, OnFinished: func(err error) { results = append(results, err) }})
		c.runFor(time.Minute)
		require.Empty(t, results)
		n.restart()
		require.Equal(t, 8, n.getPromisedCount())
		require.Equal(t, 24, n.context.Custody.GetCurrentCount())

		for _, peer := range failing {
			peer.store.SetWriteError(nil)
		}
		require.NoError(t, n.offerCustody(24))
		require.Equal(t, 24, n.getPromisedCount())
		for _, peer := range c.nodes {
			peer.stop()
		}
		n.store = storetest.NewMemory()
		startNodes(c.nodes...)
		c.waitUntil("the record check", func() bool { return !n.context.CustodyState.IsUnknown() })
		require.Equal(t, 24, n.getPromisedCount())
	}
}

func TestOfferSurvivesADiskLossUnlessTheConfigurationChanges(t *testing.T) {
	for configuredCount, expectedCount := range map[int]int{0: 24, 12: 24, 16: 16} {
		c := startCluster(t, 4, 2)
		n := c.nodes[3]
		n.config.OfferedGroupCount = 12
		n.restart()
		require.NoError(t, n.offerCustody(24))
		n.config.OfferedGroupCount = configuredCount
		n.restartWithDisk(storetest.NewMemory())
		c.waitForConvergence()
		n.restart()
		require.Equal(t, expectedCount, n.service.GetStatus().RequiredGroupCount)
	}
}

func TestOnlyANewOrCopiedDiskMakesTheCustodyUnknown(t *testing.T) {
	c := startCluster(t, 4, 2)
	n, intact := c.nodes[3], c.nodes[3].store
	for _, peer := range c.nodes {
		peer.stop()
	}
	for _, disk := range []*storetest.Memory{intact, storetest.NewMemory(), intact.CopyFiles()} {
		for range 2 {
			n.restartWithDisk(disk)
			c.runFor(time.Minute)
			require.Equal(t, disk != intact, n.context.CustodyState.IsUnknown())
		}
	}
}

func TestDiskFromTheMiddleOfARiseShowsNoSmallerSetAsConfirmed(t *testing.T) {
	c := startCluster(t, 4, 2)
	n, peers := c.nodes[3], c.nodes[:3]
	for _, peer := range peers {
		peer.stop()
	}
	n.step(discovery.CustodyOffered{GroupCount: 24})
	c.runFor(time.Second)
	snapshot := n.copyState()
	startNodes(peers...)
	require.NoError(t, n.offerCustody(24))

	n.checkStep = func([]core.Action) {
		if !n.service.GetStatus().IsCustodyUnconfirmed {
			require.Equal(t, 24, n.getPromisedCount())
		}
	}
	n.restartWithDisk(snapshot)
	c.waitUntil("the confirmation", func() bool { return !n.service.GetStatus().IsCustodyUnconfirmed })
}

// listOthersByRank returns the other nodes in the order of n's samples.
func (n *testNode) listOthersByRank() []*testNode {
	others := slices.DeleteFunc(slices.Clone(n.cluster.nodes), func(node *testNode) bool { return node == n })
	getPrefix := func(node *testNode) uint64 { return binary.BigEndian.Uint64(node.config.NodeID[:]) }
	multiplier := getPrefix(n) | 1
	slices.SortFunc(others, func(a, b *testNode) int { return cmp.Compare(getPrefix(a)*multiplier, getPrefix(b)*multiplier) })
	return others
}

// restoreSmallestSample raises n's custody to 24 groups. Then n and 8 of the 15 members of its smallest sample run
// for a minute from disks that predate the rise. The other 51 members are down, and are returned as stopped.
func (n *testNode) restoreSmallestSample(t *testing.T) (stopped []*testNode) {
	c, others := n.cluster, n.listOthersByRank()
	restored, disks := slices.Concat(others[:8], []*testNode{n}), map[*testNode]*storetest.Memory{}
	for _, node := range restored {
		disks[node] = node.copyState()
	}
	require.NoError(t, n.offerCustody(24))
	for _, node := range c.nodes {
		node.stop()
	}
	for _, node := range restored {
		node.restartWithDisk(disks[node])
	}
	c.runFor(time.Minute)
	return others[8:]
}

func TestRiseSurvivesTheRestoreOfMostOfTheSmallestSample(t *testing.T) {
	c := startCluster(t, 60, 3)
	n := c.nodes[59]
	stopped := n.restoreSmallestSample(t)
	require.False(t, n.context.CustodyState.IsConfirmed())
	startNodes(stopped...)
	c.waitUntil("the recovery of the rise", func() bool { return n.getPromisedCount() == 24 })
}

// One of the members that store the rise is rolled back with n, and the others are cut off.
func TestRiseSurvivesASnapshotOfOneOtherMember(t *testing.T) {
	for informedCount := 4; informedCount <= 5; informedCount++ {
		c := startCluster(t, 8, 8)
		n, informed, uninformed := c.nodes[7], c.nodes[:informedCount], c.nodes[informedCount:7]
		disks := []*storetest.Memory{n.store.Clone(), informed[0].store.Clone()}
		for _, peer := range uninformed {
			peer.stop()
		}
		n.step(discovery.CustodyOffered{GroupCount: 24})
		c.runFor(time.Minute)
		promisedCount := n.getPromisedCount()
		for _, node := range c.nodes {
			node.stop()
		}
		n.restartWithDisk(disks[0])
		informed[0].restartWithDisk(disks[1])
		startNodes(uninformed...)
		c.runFor(time.Minute)
		require.True(t, !n.context.CustodyState.IsConfirmed() || n.getPromisedCount() >= promisedCount, "%d members had the record", informedCount)
		require.Equal(t, informedCount == 5, promisedCount == 24)
	}
}

// The configuration file is in the data directory, so a snapshot rolls it back too.
func TestConfiguredRiseIsPromisedOnceMostMembersHaveStoredIt(t *testing.T) {
	c := startCluster(t, 4, 2)
	n, peers := c.nodes[3], c.nodes[:3]
	snapshot := n.store.Clone()
	for _, peer := range peers {
		peer.stop()
	}
	n.config.OfferedGroupCount = 24
	n.restart()
	c.runFor(time.Minute)
	require.Equal(t, 24, n.context.Custody.GetCurrentCount())
	require.Equal(t, 8, n.getPromisedCount())

	startNodes(peers...)
	c.waitUntil("the promise", func() bool { return n.getPromisedCount() == 24 })
	n.config.OfferedGroupCount = 0
	n.restartWithDisk(snapshot)
	c.waitUntil("the record check", func() bool { return n.context.CustodyState.IsConfirmed() })
	require.Equal(t, 24, n.getPromisedCount())
}
