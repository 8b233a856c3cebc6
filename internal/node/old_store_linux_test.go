package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
)

// The first start after an upgrade finds a record without the mount's root, and the volume is not mounted.
func TestOldStoreBelowAMountPointIsRefusedAfterAnUpgrade(t *testing.T) {
	options, hostDisk := devnettest.Create(t, 0, 1).GetOptions(1), t.TempDir()
	storePath, volumePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName), filepath.Join(hostDisk, "volume")
	require.NoError(t, os.MkdirAll(storePath, 0o700))
	defer mountEmptyVolume(t, hostDisk)()
	require.NoError(t, os.Mkdir(volumePath, 0o700))
	openWithBindMount := func() error {
		require.NoError(t, unix.Mount(volumePath, storePath, "", unix.MS_BIND, ""))
		defer func() { require.NoError(t, unix.Unmount(storePath, unix.MNT_DETACH)) }()
		return openAndClose(options)
	}
	require.NoError(t, openWithBindMount(), "the old store on the host's disk")
	unmountVolume := mountEmptyVolume(t, volumePath)
	err := openWithBindMount()
	unmountVolume()
	require.NoError(t, err, "the current store on the volume")
	require.ErrorContains(t, openWithBindMount(), "not mounted at "+storePath, "with this release's record")

	require.NoError(t, os.WriteFile(filepath.Join(options.DataDirectory, "store-volume"), []byte(storePath+"\n"), 0o600))
	err = openWithBindMount()
	require.Error(t, err, "the node opened the old store")
}

// A share has the same root whichever directory its host exports, and so do these two file systems.
func TestOldStoreOnAShareIsRefused(t *testing.T) {
	options, hostDisk, volume := devnettest.Create(t, 0, 1).GetOptions(1), t.TempDir(), t.TempDir()
	storePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName)
	require.NoError(t, os.MkdirAll(storePath, 0o700))
	defer mountEmptyVolume(t, hostDisk)()
	defer mountEmptyVolume(t, volume)()
	openWithShare := func(source string) error {
		require.NoError(t, unix.Mount(source, storePath, "", unix.MS_BIND, ""))
		defer func() { require.NoError(t, unix.Unmount(storePath, unix.MNT_DETACH)) }()
		return openAndClose(options)
	}
	require.NoError(t, openWithShare(hostDisk))
	require.NoError(t, os.CopyFS(volume, os.DirFS(hostDisk)))
	require.NoError(t, openWithShare(volume), "the store has moved to the volume")
	for range 2 {
		require.ErrorContains(t, openWithShare(hostDisk), "is older than at the last start")
	}
	require.NoError(t, openWithShare(volume))
	require.NoError(t, os.Remove(filepath.Join(options.DataDirectory, "store-volume")))
	require.NoError(t, openWithShare(hostDisk), "the operator chose the old store")
	require.ErrorContains(t, openWithShare(volume), "is older than at the last start", "a store with more starts")
}
