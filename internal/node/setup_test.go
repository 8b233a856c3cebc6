package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/network"
)

func TestDataDirectorySurvivesPowerLossAfterSetup(t *testing.T) {
	for expectedPath, bootstrap := range map[string][]network.BootstrapNode{"download/coop.toml": nil, "data/network.toml": {{}}} {
		t.Chdir(t.TempDir())
		disk := faultfs.New()
		for _, path := range []string{"data/identity.key", "data/keys/publisher.key", "download/coop.toml", "download/updates.bin"} {
			require.NoError(t, vfs.MakeDirectories(disk, filepath.Dir(path)))
			file, err := disk.OpenFile(path, os.O_WRONLY|os.O_CREATE)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte(filepath.Base(path)), 0)
			require.NoError(t, err)
			require.NoError(t, file.Close())
		}
		config := DefaultConfig()
		config.NetworkFile, config.PublisherKeyFile, config.ListenAddress = "../download/coop.toml", "keys/publisher.key", "127.0.0.1:1"
		require.NoError(t, CompleteDataDirectory(disk, "data", config, &network.File{Path: "download/coop.toml", Bootstrap: bootstrap}))

		require.NoError(t, disk.LosePower(nil))
		disk.Restart()
		readText := func(path string) string {
			content, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			return string(content)
		}
		loaded, err := parseConfig([]byte(readText("data/config.toml")))
		require.NoError(t, err)
		require.Equal(t, config.ListenAddress, loaded.ListenAddress)
		require.Equal(t, expectedPath, ResolvePath("data", loaded.NetworkFile))
		for path, expected := range map[string]string{
			expectedPath: "coop.toml", "data/network.toml": "coop.toml", "data/updates.bin": "updates.bin",
			"data/identity.key": "identity.key", "data/keys/publisher.key": "publisher.key",
		} {
			require.Equal(t, expected, readText(path))
		}
	}
}
