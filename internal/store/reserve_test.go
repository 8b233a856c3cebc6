package store_test

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// quotaFS truncates writes that could take the files in directory above limitBytes.
type quotaFS struct {
	vfs.FS
	directory  string
	limitBytes int64
}

func (q *quotaFS) countUsedBytes() (usedBytes int64) {
	infos, _ := q.ListDirectory(q.directory) // A missing directory is empty.
	for _, info := range infos {
		usedBytes += info.Size()
	}
	return usedBytes
}

func (q *quotaFS) OpenFile(path string, flag int) (vfs.File, error) {
	file, err := q.FS.OpenFile(path, flag)
	if err != nil {
		return nil, err
	}
	return quotaFile{file, q}, nil
}

type quotaFile struct {
	vfs.File
	quota *quotaFS
}

func (f quotaFile) WriteAt(data []byte, offset int64) (int, error) {
	if freeBytes := f.quota.limitBytes - f.quota.countUsedBytes(); int64(len(data)) > freeBytes {
		writtenBytes, _ := f.File.WriteAt(data[:freeBytes], offset)
		return writtenBytes, &fs.PathError{Op: "write", Err: syscall.ENOSPC}
	}
	return f.File.WriteAt(data, offset)
}

func TestVoteCanBeReplacedOnAFullDisk(t *testing.T) {
	directory := t.TempDir()
	volume := &quotaFS{FS: vfs.OS, directory: filepath.Join(directory, "state"), limitBytes: 1 << 30}
	disk, err := store.Open(volume, directory, store.Options{})
	require.NoError(t, err)
	defer disk.Close()
	for _, size := range []int{1000, 15000, 15000, 15000} {
		require.NoError(t, disk.WriteStateWithID("vote", func(string) ([]byte, error) { return make([]byte, size), nil }))
		value, err := disk.ReadState("vote")
		require.NoError(t, err)
		require.Len(t, value, size)
		volume.limitBytes = min(volume.limitBytes, volume.countUsedBytes())
	}
}
