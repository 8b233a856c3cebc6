package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/node"
	"github.com/cobalt-relay/colonnade/internal/operator/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "L727", func(t testing.TB) { require.Error(t, err, "the node opened the old store") })
}
