package faultfs_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

// createFile returns an open file whose content is durable.
func createFile(t *testing.T, content string) (fileSystem *faultfs.FS, file vfs.File, path string) {
	fileSystem, path = faultfs.New(), filepath.Join(t.TempDir(), "file")
	require.NoError(t, vfs.WriteFile(fileSystem, path, []byte(content)))
	file, err := fileSystem.OpenFile(path, os.O_WRONLY)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, file.Close()) })
	return fileSystem, file, path
}

func writeAt(t *testing.T, file vfs.File, content string, offset int64) {
	_, err := file.WriteAt([]byte(content), offset)
	require.NoError(t, err)
}

func readContent(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func TestPowerLossUndoesUnsyncedChanges(t *testing.T) {
	fileSystem, file, path := createFile(t, "old")
	writeAt(t, file, " synced", 3)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Truncate(2))
	writeAt(t, file, "unsynced and longer", 1)
	created, err := fileSystem.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, err)
	require.NoError(t, created.Sync())
	require.NoError(t, created.Close())
	require.NoError(t, fileSystem.Rename(path+".new", path))
	require.NoError(t, fileSystem.Remove(path))
	require.NoError(t, fileSystem.MakeDirectory(path+".directory"))

	require.NoError(t, fileSystem.LosePower(nil))
	require.Equal(t, "old synced", readContent(t, path))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.ErrorIs(t, file.Sync(), faultfs.ErrPowerLost)
	require.ErrorIs(t, fileSystem.Remove(path), faultfs.ErrPowerLost)
}

func TestPowerLossTearsWrites(t *testing.T) {
	tornCount := 0
	for seed := range uint64(40) {
		fileSystem, file, path := createFile(t, "synced")
		writeAt(t, file, string(bytes.Repeat([]byte("x"), 8192)), 6)
		require.NoError(t, fileSystem.LosePower(rand.New(rand.NewPCG(seed, 0))))
		content := readContent(t, path)
		require.Equal(t, "synced", content[:6])
		if bytes.Contains([]byte(content), []byte("\x00x")) {
			tornCount++
		}
	}
	require.Greater(t, tornCount, 3)
}

func TestLaterSyncDoesNotCoverAFailedOne(t *testing.T) {
	fileSystem, file, path := createFile(t, "old")
	writeAt(t, file, "new", 0)
	fileSystem.SetHook(func(faultfs.Operation) error { return syscall.EIO })
	require.ErrorIs(t, file.Sync(), syscall.EIO)
	fileSystem.SetHook(nil)
	require.NoError(t, file.Sync())
	require.Equal(t, "new", readContent(t, path))
	require.NoError(t, fileSystem.LosePower(nil))
	require.Equal(t, "old", readContent(t, path))
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	fileSystem, file, path := createFile(t, "old")
	fileSystem.SetFull(true)
	writeAt(t, file, "new", 0)
	require.ErrorIs(t, vfs.WriteFile(fileSystem, path, []byte("replacement")), syscall.ENOSPC)
	require.Equal(t, "new", readContent(t, path))
}
