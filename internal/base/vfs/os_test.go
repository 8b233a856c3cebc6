package vfs_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
)

func TestOpenFileStaysReadableAfterItsRemoval(t *testing.T) {
	path := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, vfs.WriteFile(vfs.OS, path, []byte("old")))
	require.NoError(t, vfs.WriteFile(vfs.OS, path, []byte("new")))
	file, err := vfs.OS.OpenFile(path, os.O_RDONLY)
	require.NoError(t, err)
	require.NoError(t, vfs.OS.Remove(path))
	content := make([]byte, 3)
	_, err = file.ReadAt(content, 0)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	require.NoError(t, file.Close())
	for _, missing := range []string{path, filepath.Join(path, "child")} {
		_, err = vfs.OS.OpenFile(missing, os.O_RDONLY)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.ErrorContains(t, err, path)
	}
}

func TestFreeSpace(t *testing.T) {
	freeBytes, err := vfs.OS.GetFreeBytes(t.TempDir())
	require.NoError(t, err)
	require.Positive(t, freeBytes)
	_, err = vfs.OS.GetFreeBytes(filepath.Join(t.TempDir(), "missing"))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.False(t, vfs.IsDiskFull(err))
	require.True(t, vfs.IsDiskFull(&fs.PathError{Err: syscall.ENOSPC}))
}
