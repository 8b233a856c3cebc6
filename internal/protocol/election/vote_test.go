package election

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

func isVoteIntact(t *testing.T, source store.Store) bool {
	t.Helper()
	stored, isIntact, err := readVote(source)
	require.NoError(t, err)
	require.Equal(t, []byte{1}, stored.RecoveredHeader, "a copy keeps its content")
	return isIntact
}

func TestVoteOfAnEarlierReleaseIsIntactAndItsLaterCopyIsNot(t *testing.T) {
	disk := storetest.NewMemory()
	require.NoError(t, disk.WriteState(voteKey, []byte(`{"Grants":null,"RecoveredHeader":"AQ=="}`)))
	require.True(t, isVoteIntact(t, disk))
	require.True(t, isVoteIntact(t, disk.Clone()))
	require.False(t, isVoteIntact(t, disk.CopyFiles()))
}

func TestVoteFileIsIntactAfterARenameAndNotAfterACopy(t *testing.T) {
	root := t.TempDir()
	if fileID, _ := vfs.OS.GetFileID(root); fileID == "" {
		t.Skip("the file system provides no file IDs")
	}
	accessStore := func(name string, access func(store.Store)) {
		disk, err := store.Open(vfs.OS, filepath.Join(root, name), store.Options{})
		require.NoError(t, err)
		access(disk)
		require.NoError(t, disk.Close())
	}
	requireIntact := func(name string, expected bool) {
		accessStore(name, func(disk store.Store) { require.Equal(t, expected, isVoteIntact(t, disk), name) })
	}
	getVotePath := func(name string) string { return filepath.Join(root, name, "state", voteKey) }
	storeVote := func(disk store.Store) { require.NoError(t, writeVote(disk, vote{RecoveredHeader: []byte{1}})) }

	accessStore("original", storeVote)
	require.NoError(t, os.Rename(filepath.Join(root, "original"), filepath.Join(root, "renamed")))
	require.NoError(t, os.Chmod(getVotePath("renamed"), 0o640))
	requireIntact("renamed", true)

	require.NoError(t, os.CopyFS(filepath.Join(root, "copied"), os.DirFS(filepath.Join(root, "renamed"))))
	requireIntact("copied", false)
	require.NoError(t, os.Remove(getVotePath("copied")))
	require.NoError(t, os.Link(getVotePath("renamed"), getVotePath("copied")))
	requireIntact("copied", false)

	backup, err := os.ReadFile(getVotePath("renamed"))
	require.NoError(t, err)
	accessStore("renamed", storeVote)
	require.NoError(t, os.WriteFile(getVotePath("renamed"), backup, 0o600))
	requireIntact("renamed", false)
}
