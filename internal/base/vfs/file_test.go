package vfs_test

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

func TestWriteFileIsAtomicAndDurable(t *testing.T) {
	const writeOperationCount = 5
	for faultIndex := range writeOperationCount + 1 {
		for seed := range uint64(8) {
			fileSystem, path := faultfs.New(), filepath.Join(t.TempDir(), "a", "b", "file")
			require.NoError(t, vfs.MakeDirectories(fileSystem, filepath.Dir(path)))
			require.NoError(t, vfs.WriteFile(fileSystem, path, []byte("old")))
			random, operationCount := rand.New(rand.NewPCG(seed, 0)), 0
			fileSystem.SetHook(func(faultfs.Operation) error {
				operationCount++
				if operationCount > faultIndex {
					return fileSystem.LosePower(random)
				}
				return nil
			})
			writeErr := vfs.WriteFile(fileSystem, path, []byte("replacement"))
			require.Equal(t, faultIndex == writeOperationCount, writeErr == nil)
			require.NoError(t, fileSystem.LosePower(random))
			content, err := vfs.ReadFile(vfs.OS, path)
			require.NoError(t, err)
			require.True(t, string(content) == "replacement" || (writeErr != nil && string(content) == "old"), "%q", content)
		}
	}
}

func TestLockDirectoryIsExclusive(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	for range 2 {
		lock, err := vfs.LockDirectory(vfs.OS, directory)
		require.NoError(t, err)
		_, err = vfs.LockDirectory(vfs.OS, directory)
		require.ErrorIs(t, err, vfs.ErrLocked)
		require.ErrorContains(t, err, directory)
		require.NoError(t, lock.Close())
	}
}

func TestGetFreeBytes(t *testing.T) {
	freeBytes, err := vfs.OS.GetFreeBytes(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, freeBytes)
	_, err = vfs.OS.GetFreeBytes(filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
