package cli

import (
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

// replaceTestFile creates a file, applies setMetadata to it, and replaces it with WriteOutputFile.
func replaceTestFile(t *testing.T, setMetadata func(path string)) fs.FileInfo {
	path := filepath.Join(t.TempDir(), "output")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	setMetadata(path)
	require.NoError(t, WriteOutputFile(path, func(output io.Writer) error {
		_, err := io.WriteString(output, "new")
		return err
	}))
	info, err := os.Stat(path)
	require.NoError(t, err)
	return info
}

// The umask belongs to the process, so this test must not be parallel.
func TestReplacedOutputFileKeepsItsMode(t *testing.T) {
	defer syscall.Umask(syscall.Umask(0o022))
	const mode fs.FileMode = 0o660
	info := replaceTestFile(t, func(path string) { require.NoError(t, os.Chmod(path, mode)) })
	require.Equal(t, mode.String(), info.Mode().String())
}

func TestReplacedOutputFileKeepsItsOwner(t *testing.T) {
	ownerID := os.Getuid() + 1
	info := replaceTestFile(t, func(path string) {
		if err := os.Chown(path, ownerID, -1); err != nil {
			t.Skipf("cannot change the owner of a file: %v", err)
		}
	})
	require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid)
}

func TestOutputFileSurvivesAPowerLoss(t *testing.T) {
	for seed := range uint64(8) {
		fileSystem, path := faultfs.New(), filepath.Join(t.TempDir(), "output")
		require.NoError(t, replaceFile(fileSystem, path, nil, func(io.Writer) error { return nil }))
		require.NoError(t, fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0))))
		require.FileExists(t, path)
	}
}
