package store_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
)

// linkFiles acts like "cp -alf source/. target".
func linkFiles(t *testing.T, source, target string) {
	entries, err := os.ReadDir(source)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(target, entry.Name())))
		require.NoError(t, os.Link(filepath.Join(source, entry.Name()), filepath.Join(target, entry.Name())))
	}
}

func TestBackupThatIsLinkedIntoTheOriginalDirectoryIsACopy(t *testing.T) {
	original, backupDirectory := openVoteStore(t, vfs.OS, t.TempDir()), t.TempDir()
	original.writeVote()
	linkFiles(t, original.directory, backupDirectory)
	require.False(t, original.isCopied())
	original.writeVote()
	require.False(t, original.isCopied())
	linkFiles(t, backupDirectory, original.directory)
	require.True(t, original.isCopied())
	original.writeVote()
	require.False(t, original.isCopied())
}

func TestOriginalIsOutdatedOnceItsLinkedCopyHasVoted(t *testing.T) {
	original, linked := openVoteStore(t, vfs.OS, t.TempDir()), openVoteStore(t, vfs.OS, t.TempDir())
	original.writeVote()
	linkFiles(t, original.directory, linked.directory)
	require.True(t, linked.isCopied())
	require.False(t, original.isCopied())
	linked.writeVote()
	require.False(t, linked.isCopied())
	require.True(t, original.isCopied())
}

func TestVoteWithoutItsCounterIsACopyUntilItIsReplaced(t *testing.T) {
	fileSystem := identifyingFS{faultfs.New()}
	votes := openVoteStore(t, fileSystem, t.TempDir())
	votes.writeVote()
	require.NoError(t, os.Remove(filepath.Join(votes.directory, "vote.count")))
	require.True(t, votes.isCopied())
	require.Error(t, votes.disk.WriteStateWithID("vote", func(string) ([]byte, error) { return nil, syscall.EIO }))
	require.True(t, votes.isCopied())
	votes.writeVote()
	require.False(t, votes.isCopied())
}

// identifyingFS is a faultfs.FS with the IDs of the underlying files.
type identifyingFS struct{ *faultfs.FS }

func (identifyingFS) GetFileID(path string) (string, error) { return vfs.OS.GetFileID(path) }

// Each vote that was written or loaded without an error is backed up with a hard link.
func TestDiskErrorsAndPowerLossNeitherHideNorFakeARestore(t *testing.T) {
	random, fileSystem, root := rand.New(rand.NewPCG(1, 1)), identifyingFS{faultfs.New()}, t.TempDir()
	votePath, currentPath := filepath.Join(root, "state", "vote"), filepath.Join(root, "current")
	newestPath, replacedPath := filepath.Join(root, "newest"), filepath.Join(root, "replaced")
	backUpVote := func() {
		current, err := os.Stat(votePath)
		require.NoError(t, err)
		if newest, err := os.Stat(newestPath); err == nil {
			if os.SameFile(newest, current) {
				return
			}
			require.NoError(t, os.Rename(newestPath, replacedPath))
		}
		require.NoError(t, os.Link(votePath, newestPath))
	}
	votes := openVoteStore(t, fileSystem, root)
	for range 2 {
		votes.writeVote()
		backUpVote()
	}
	for cycle := range 500 {
		require.NoError(t, fileSystem.LosePower(random))
		_ = votes.disk.Close() // It fails with faultfs.ErrPowerLost.
		fileSystem.Restart()
		votes = openVoteStore(t, fileSystem, root)

		require.NoError(t, os.Rename(votePath, currentPath))
		require.NoError(t, os.Link(replacedPath, votePath))
		require.True(t, votes.isCopied(), "cycle %d", cycle)
		require.NoError(t, os.Rename(currentPath, votePath))
		require.False(t, votes.isCopied(), "cycle %d", cycle)
		backUpVote()

		fileSystem.SetHook(func(faultfs.Operation) error {
			if random.IntN(15) == 0 {
				return []error{syscall.EIO, syscall.ENOSPC}[random.IntN(2)]
			}
			return nil
		})
		for range random.IntN(4) {
			if votes.disk.WriteStateWithID("vote", encodeStateID) == nil {
				backUpVote()
			}
		}
		fileSystem.SetHook(nil)
	}
}
