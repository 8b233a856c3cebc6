package store_test

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// numberingFS gives each temporary file a new ID, and all other paths the ID "0".
type numberingFS struct {
	*faultfs.FS
	fileCount int
}

func (f *numberingFS) GetFileID(path string) (string, error) {
	if !strings.HasSuffix(path, vfs.TemporarySuffix) {
		return "0", nil
	}
	f.fileCount++
	return strconv.Itoa(f.fileCount), nil
}

func TestGenerationShowsNoRestoreAfterDiskErrorsAndPowerLoss(t *testing.T) {
	random, fileSystem, directory := rand.New(rand.NewPCG(1, 1)), &numberingFS{FS: faultfs.New()}, t.TempDir()
	encodeID := func(stateID string) ([]byte, error) { return []byte(stateID), nil }
	for cycle := range 500 {
		disk, err := store.Open(fileSystem, directory, store.Options{})
		require.NoError(t, err)
		if cycle == 0 {
			require.NoError(t, disk.WriteStateWithID("vote", encodeID))
		}
		writtenID, err := disk.ReadState("vote")
		require.NoError(t, err)
		currentID, err := disk.GetStateID("vote")
		require.NoError(t, err)
		// numberingFS does not follow renames, so the written file IDs replace the current ones.
		fileID, _, _ := strings.Cut(string(writtenID), "#")
		currentID = fileID + strings.TrimPrefix(currentID, "0/0")
		require.False(t, store.IsCopied(string(writtenID), currentID), "cycle %d: %s, written as %s", cycle, currentID, writtenID)

		fileSystem.SetHook(func(faultfs.Operation) error {
			if random.IntN(15) == 0 {
				return []error{syscall.EIO, syscall.ENOSPC}[random.IntN(2)]
			}
			return nil
		})
		for range 1 + random.IntN(4) {
			_ = disk.WriteStateWithID("vote", encodeID) // The hook fails some writes.
		}
		fileSystem.SetHook(nil)
		require.NoError(t, fileSystem.LosePower(random))
		_ = disk.Close() // It fails with faultfs.ErrPowerLost.
		fileSystem.Restart()
	}
}
