package runner

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

func TestSyncedTreeSurvivesAPowerLoss(t *testing.T) {
	root, disk := t.TempDir(), faultfs.New()
	for _, name := range []string{"host", "host/node", "other"} {
		require.NoError(t, disk.MakeDirectory(filepath.Join(root, name)))
		file, err := disk.OpenFile(filepath.Join(root, name, "file"), os.O_RDWR|os.O_CREATE)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte(name), 0)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, os.Symlink("missing", filepath.Join(root, "host", "link")))

	require.NoError(t, syncTree(disk, filepath.Join(root, "host")+"/"))
	require.NoError(t, disk.LosePower(nil))
	for _, name := range []string{"host", "host/node"} {
		content, err := os.ReadFile(filepath.Join(root, name, "file"))
		require.NoError(t, err)
		require.Equal(t, name, string(content))
	}
	require.NoFileExists(t, filepath.Join(root, "other", "file"))
}
