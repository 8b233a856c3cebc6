package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cobalt-relay/colonnade/internal/devnet/devnettest"
	"github.com/cobalt-relay/colonnade/internal/node"
)

func TestStoreVolumeMustBeMounted(t *testing.T) {
	for _, isLinked := range []bool{false, true} {
		options := devnettest.Create(t, 0, 1).GetOptions(1)
		storePath := filepath.Join(options.DataDirectory, node.StoreDirectoryName)
		mountPoint := storePath
		if isLinked {
			mountPoint = t.TempDir()
			require.NoError(t, os.Symlink(mountPoint, storePath))
		}
		require.NoError(t, os.MkdirAll(mountPoint, 0o700))
		openAndClose := func() error {
			opened, err := node.Open(options)
			if err != nil {
				return err
			}
			return opened.Close()
		}
		for range 2 { // The second volume is a wiped one.
			if err := unix.Mount("tmpfs", mountPoint, "tmpfs", 0, ""); err != nil {
				t.Skipf("cannot mount a tmpfs: %v", err)
			}
			err := openAndClose()
			require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH))
			require.NoError(t, err)
			for range 2 {
				require.ErrorContains(t, openAndClose(), "not mounted at "+mountPoint)
			}
		}
		require.NoError(t, os.Remove(filepath.Join(options.DataDirectory, "store-volume")))
		require.NoError(t, openAndClose())
	}
}
