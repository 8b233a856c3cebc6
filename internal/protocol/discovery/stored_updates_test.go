package discovery_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/knownbug"
	"github.com/cobalt-relay/colonnade/internal/network"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/discovery"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/vfs"
)

// signLaunch returns c.File with one update, which conflicts with that of another nonce.
func (c *cluster) signLaunch(nonce string) *network.File {
	file, err := c.File.SignUpdate(c.RegistryKey, network.Change{LaunchNonce: nonce})
	require.NoError(c.t, err)
	return file
}

func (c *cluster) storeRoundOfFirstUpdate(target store.Store) {
	header, err := round.HeaderFields{NetworkID: c.File.NetworkID, Term: round.Term{Configuration: 1, Counter: 1}}.Sign(c.PublisherKey)
	require.NoError(c.t, err)
	require.NoError(c.t, target.Commit(store.Batch{Header: header, PinnedGroupCount: 8}))
}

func loadStateWithFile(config core.Config, file *network.File, source store.Store) error {
	config.Network = file
	_, err := discovery.LoadInitialState(&config, source)
	return err
}

func TestDestroyedUpdatesDoNotBypassTheRefusal(t *testing.T) {
	c, directory := newCluster(t, 2, 1), t.TempDir()
	config, launched := c.nodes[0].config, c.signLaunch("launched")
	disk, err := store.Open(vfs.OS, directory, store.Options{NetworkID: c.File.NetworkID, RetentionRounds: c.File.RetentionRounds})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	require.NoError(t, loadStateWithFile(config, c.signLaunch("lost"), disk))
	c.storeRoundOfFirstUpdate(disk)
	require.ErrorContains(t, loadStateWithFile(config, launched, disk), "update 1 in updates.bin conflicts")

	path := filepath.Join(directory, "state", "configuration-updates")
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, make([]byte, info.Size()), 0o600))
	err = loadStateWithFile(config, launched, disk)
	knownbug.ExpectFailure(t, "L27", func(t testing.TB) { require.Error(t, err, "the node starts with a round of a discarded update") })
}

func TestFailedWriteOfUpdatesCausesNoLaterRefusal(t *testing.T) {
	// writeError applies to the start that replaces the conflicting update, under which the node has no round.
	restartAfterRepair := func(writeError error) error {
		c := newCluster(t, 2, 1)
		n, launched := c.nodes[0], c.signLaunch("launched")
		n.config.Network = c.signLaunch("lost")
		startNodes(n)
		c.runFor(time.Second)

		n.config.Network = launched
		n.store.SetWriteError(writeError)
		n.restart()
		n.store.SetWriteError(nil)
		c.runFor(time.Minute)
		c.storeRoundOfFirstUpdate(n.store)
		n.stop()
		return loadStateWithFile(n.config, launched, n.store)
	}
	require.NoError(t, restartAfterRepair(nil))
	err := restartAfterRepair(syscall.ENOSPC)
	knownbug.ExpectFailure(t, "H70", func(t testing.TB) { require.NoError(t, err) })
}
