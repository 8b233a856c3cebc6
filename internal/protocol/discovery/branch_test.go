package discovery_test

import (
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
)

// lostVersion is that of an update which a restore has lost, and launchVersion that of the launch after it.
const lostVersion, launchVersion = round.MinClockVersion, round.MinClockVersion + 100

// signBranch returns c.File with one update for each of changes, from firstVersion on.
func (c *cluster) signBranch(firstVersion uint64, changes ...network.Change) *network.File {
	file := c.File
	for index, change := range changes {
		var err error
		file, err = file.SignUpdateAt(c.RegistryKey, firstVersion+uint64(index), change)
		require.NoError(c.t, err)
	}
	return file
}

// startWithLostUpdates launches all nodes but the last, which then returns with lost in its store.
func (c *cluster) startWithLostUpdates(lost *network.File) (returning *testNode, launched *network.File) {
	returning, launched = c.nodes[len(c.nodes)-1], c.signBranch(launchVersion, network.Change{LaunchNonce: "launch"})
	returning.stop()
	require.NoError(c.t, returning.store.WriteState("configuration-updates", lost.EncodeUpdates()))
	c.nodes[0].config.Network = launched
	c.nodes[0].restart()
	c.waitForConfiguration(launchVersion)
	startNodes(returning)
	c.runFor(20 * time.Second)
	return returning, launched
}

func TestReturningNodeDiscardsLostUpdatesForGood(t *testing.T) {
	// The large updates need several replies.
	large := network.Change{Anchors: make([]byte, 60<<10)}
	for _, firstVersion := range []uint64{1, lostVersion} {
		c := startCluster(t, 6, 1)
		lost := c.signBranch(firstVersion, network.Change{MaxRows: 64}, large, large, network.Change{HasBase: true})
		returning, _ := c.startWithLostUpdates(lost)
		c.waitForConfiguration(launchVersion)
		require.Equal(t, c.File.MaxRows, returning.context.Config.MaxRows)
		require.Empty(t, returning.context.CollectProblems())

		returning.config.Network = lost
		returning.restart()
		require.EqualValues(t, launchVersion, returning.context.Config.GetConfigurationVersion())
	}
}

func TestLostRotationIsReportedUntilTheRepairAndDoesNotSpread(t *testing.T) {
	key := identity.GetPublicKey(newKey(1))
	for _, rotation := range []network.Change{{PublisherKey: key, HasBase: true}, {RegistryKey: key}} {
		c := startCluster(t, 6, 2)
		returning, launched := c.startWithLostUpdates(c.signBranch(lostVersion, rotation))
		require.EqualValues(t, lostVersion, returning.context.Config.GetConfigurationVersion())
		require.True(t, health.HasProblem(returning.context.CollectProblems(), health.ConfigurationConflict.Code))
		for _, peer := range returning.peers {
			require.True(t, peer.service.HasConflict(returning.config.NodeID))
			require.Empty(t, peer.context.CollectProblems(), "one member's proof")
		}

		returning.config.Network = launched
		returning.restart()
		c.runFor(20 * time.Second)
		c.waitForConfiguration(launchVersion)
		require.Empty(t, returning.context.CollectProblems())
		for _, peer := range returning.peers {
			require.False(t, peer.service.HasConflict(returning.config.NodeID))
		}
	}
}

func TestReplacedRegistryKeyCannotUndoItsRotation(t *testing.T) {
	c := startCluster(t, 6, 2)
	thief := c.nodes[5]
	thief.stop()
	c.rotateRegistryKey()
	c.waitForConfiguration(1)
	thief.config.Network = c.signBranch(launchVersion, network.Change{LaunchNonce: "stolen"})
	startNodes(thief)
	c.runFor(20 * time.Second)
	thief.stop()
	c.waitForConfiguration(1)
}

func TestRepairOnAFullDiskPreventsNoLaterStart(t *testing.T) {
	c := newCluster(t, 2, 1)
	n, launched := c.nodes[0], c.signBranch(1, network.Change{LaunchNonce: "launched"})
	n.config.Network = c.signBranch(1, network.Change{LaunchNonce: "lost"})
	startNodes(n)
	c.runFor(time.Second)

	n.config.Network = launched
	n.store.SetWriteError(syscall.ENOSPC)
	n.restart()
	n.store.SetWriteError(nil)
	header, err := round.HeaderFields{NetworkID: c.File.NetworkID, Term: round.Term{Configuration: 1, Counter: 1}}.Sign(c.PublisherKey)
	require.NoError(t, err)
	require.NoError(t, n.store.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
	n.stop()
	config := n.config
	_, err = discovery.LoadInitialState(&config, n.store)
	require.NoError(t, err)
	require.Equal(t, launched.GetConfigurationHash(), config.Network.GetConfigurationHash())
}

// startOnBranch starts nodes with the updates of file, a round of its last configuration and an intact vote.
func (c *cluster) startOnBranch(file *network.File, nodes ...*testNode) {
	term := round.Term{Configuration: file.GetConfigurationVersion(), Counter: 1}
	header, err := round.HeaderFields{NetworkID: c.File.NetworkID, Term: term}.Sign(c.PublisherKey)
	require.NoError(c.t, err)
	for _, n := range nodes {
		require.NoError(c.t, n.store.WriteState("configuration-updates", file.EncodeUpdates()))
		n.restart()
		n.context.ObserveHeader(header)
		n.context.IsVoteIntact = true
	}
}

// Two fifths of the voters return with a launch that a second restore from the same backup has lost.
func TestNodesLeaveALaunchOnlyAfterMostVoters(t *testing.T) {
	const nodeCount, returningCount = 30, 11
	for name, test := range map[string]struct{ lostVersion, expectedVersion uint64 }{
		"correct clocks":                  {lostVersion, launchVersion},
		"clocks ahead at the lost launch": {launchVersion + 100, launchVersion + 100},
	} {
		c := startCluster(t, nodeCount, 2)
		for _, n := range c.nodes {
			n.stop()
		}
		returning, restored := c.nodes[:returningCount], c.nodes[returningCount:]
		c.startOnBranch(c.signBranch(test.lostVersion, network.Change{LaunchNonce: "lost"}), returning...)
		launched := c.signBranch(launchVersion, network.Change{LaunchNonce: "later"})
		for _, n := range restored { // At first, most of a node's peers have the lost launch.
			c.startOnBranch(launched, n)
			c.runFor(3 * time.Second)
		}
		c.runFor(20 * time.Second)
		for _, n := range restored {
			require.Equal(t, launched.GetConfigurationHash(), n.context.Config.Network.GetConfigurationHash(), name)
		}
		for _, n := range returning {
			require.Equal(t, test.expectedVersion, n.context.Config.GetConfigurationVersion(), name)
			require.Empty(t, n.banned, name)
		}
	}
}

// Four of six voters have launched again, and one of those has failed.
func TestReturningVotersFollowALaunchThatNeedsThemForItsQuorum(t *testing.T) {
	c := startCluster(t, 6, 2)
	for _, n := range c.nodes {
		n.stop()
	}
	c.startOnBranch(c.signBranch(launchVersion, network.Change{LaunchNonce: "later"}), c.nodes[:3]...)
	c.startOnBranch(c.signBranch(lostVersion, network.Change{LaunchNonce: "lost"}), c.nodes[4:]...)
	c.runFor(2 * time.Minute)
	knownbug.ExpectFailure(t, "L706", func(t testing.TB) {
		require.EqualValues(t, launchVersion, c.nodes[4].context.Config.GetConfigurationVersion())
	})
}

// The two voters with the lost launch are two fifths of a committee that has shrunk from six voters to five.
func TestVotersThatStartOneByOneKeepTheirLaunchAfterARemoval(t *testing.T) {
	c := startCluster(t, 5, 5)
	for _, n := range c.nodes {
		n.stop()
	}
	c.startOnBranch(c.signBranch(launchVersion+1, network.Change{LaunchNonce: "lost"}), c.nodes[3:]...)
	c.startOnBranch(c.signBranch(launchVersion, network.Change{LaunchNonce: "later"}), c.nodes[0])
	c.runFor(2 * time.Minute)
	require.EqualValues(t, launchVersion, c.nodes[0].context.Config.GetConfigurationVersion())
}

// All clocks were ahead at the lost launch, which two of seven voters and all bootstrap nodes but one have.
func TestWipedVotersTakeTheNetworkToNoLostLaunch(t *testing.T) {
	for _, hasAdopted := range []bool{false, true} {
		c := startCluster(t, 7, 3)
		lost, launched := c.signBranch(launchVersion+100, network.Change{LaunchNonce: "lost"}), c.signBranch(launchVersion, network.Change{LaunchNonce: "later"})
		for _, n := range c.nodes {
			n.stop()
		}
		c.startOnBranch(launched, c.nodes[2:]...)
		c.startOnBranch(lost, c.nodes[:2]...)
		c.runFor(10 * time.Second)
		for _, n := range c.nodes[5:] {
			n.stop()
			if n.store = storetest.NewMemory(); hasAdopted { // It has met a returning node before that knew of the conflict.
				n.config.Network = lost
			}
			startNodes(n)
			c.runFor(20 * time.Second)
			require.Equal(t, hasAdopted, n.context.Config.Network.Contains(lost))
			require.Equal(t, !hasAdopted, n.context.Config.Network.Contains(launched))
		}
		for _, n := range c.nodes[2:5] {
			require.True(t, n.context.Config.Network.Contains(launched))
		}
	}
}

func TestRivalLaunchesWithoutARoundConvergeOnTheHigherOne(t *testing.T) {
	c := startCluster(t, 6, 1)
	for _, n := range c.nodes {
		n.stop()
		n.config.Network = c.signBranch(lostVersion, network.Change{LaunchNonce: "first"})
	}
	c.nodes[0].config.Network = c.signBranch(launchVersion, network.Change{LaunchNonce: "second"})
	startNodes(c.nodes...)
	c.waitForConfiguration(launchVersion)
}

// All clocks were ahead at the lost update, under which the lost registry was signed.
func TestRepairedNodeBringsBackNoLostRegistry(t *testing.T) {
	const futureVersion = launchVersion + 1e8
	for _, isFile := range []bool{false, true} {
		c := startCluster(t, 6, 1)
		returning, launched := c.startWithLostUpdates(c.signBranch(futureVersion, network.Change{}))
		lost, err := membership.SignRegistry(c.RegistryKey, c.File.NetworkID, futureVersion+1, c.Registry.ListMembers()[1:])
		require.NoError(t, err)
		returning.stop()
		repaired := *launched
		repaired.Path = filepath.Join(t.TempDir(), "network.toml")
		if returning.config.Network = &repaired; isFile {
			require.NoError(t, network.WriteRegistry(repaired.GetSiblingPath(network.RegistryFileName), lost))
		} else {
			returning.storeRegistry(lost)
		}
		startNodes(returning)
		returning.restart()
		c.runFor(20 * time.Second)
		for _, n := range c.nodes {
			require.Equal(t, c.Registry.GetHead(), n.service.GetRegistry().GetHead())
		}
	}
}
