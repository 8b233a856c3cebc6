package discovery_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/protocol/health"
	"github.com/cobalt-relay/colonnade/internal/store"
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
