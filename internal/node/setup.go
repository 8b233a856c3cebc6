package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/network"
)

// CompleteDataDirectory adds a copy of the network file and the configuration to
// a data directory that has an identity. The configuration is written last: once
// it exists, every file that the node needs survives power loss.
//
// The node runs from the copy, unless file has no bootstrap node yet. The network's
// creator adds those to the original after creating the first nodes.
func CompleteDataDirectory(fileSystem vfs.FS, dataDirectory string, config Config, file *network.File) error {
	adoptedPaths := []string{filepath.Join(dataDirectory, identity.KeyFileName)}
	if config.PublisherKeyFile != "" {
		adoptedPaths = append(adoptedPaths, ResolvePath(dataDirectory, config.PublisherKeyFile))
	}
	if len(file.Bootstrap) > 0 {
		config.NetworkFile = network.FileName
	} else {
		adoptedPaths = append(adoptedPaths, file.Path)
	}
	for _, path := range adoptedPaths {
		if err := vfs.SyncFile(fileSystem, path); err != nil {
			return err
		}
	}
	if err := copyFile(fileSystem, file.Path, filepath.Join(dataDirectory, network.FileName)); err != nil {
		return err
	}
	for _, name := range []string{network.UpdatesFileName, network.RegistryFileName} {
		if err := copyFile(fileSystem, file.GetSiblingPath(name), filepath.Join(dataDirectory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return writeConfig(fileSystem, dataDirectory, config)
}

func copyFile(fileSystem vfs.FS, sourcePath, targetPath string) error {
	content, err := vfs.ReadFile(fileSystem, sourcePath)
	if err != nil {
		return err
	}
	return vfs.WriteFile(fileSystem, targetPath, content)
}

// RefreshNetworkFileCopy replaces the data directory's copy of the network file if that has no bootstrap node, and
// the file that config names has some. A first node then finds its peers after that file is lost, or on another host.
func RefreshNetworkFileCopy(fileSystem vfs.FS, dataDirectory string, config Config) error {
	copyPath, originalPath := filepath.Join(dataDirectory, network.FileName), ResolvePath(dataDirectory, config.NetworkFile)
	parseFile := func(path string) *network.File {
		text, _ := vfs.ReadFile(fileSystem, path) // The node's start reports an unreadable original.
		file, _ := network.Parse(text)
		return file
	}
	copied, original := parseFile(copyPath), parseFile(originalPath)
	if copied == nil || original == nil || len(copied.Bootstrap) > 0 || len(original.Bootstrap) == 0 || copied.GetDigest() != original.GetDigest() {
		return nil
	}
	return copyFile(fileSystem, originalPath, copyPath)
}

// IsNetworkFileLost reports whether the file that config names is missing or empty
// while the data directory has a copy.
func IsNetworkFileLost(dataDirectory string, config Config) bool {
	hasContent := func(path string) bool {
		info, err := os.Stat(ResolvePath(dataDirectory, path))
		return err == nil && info.Size() > 0
	}
	return !hasContent(config.NetworkFile) && hasContent(network.FileName)
}
