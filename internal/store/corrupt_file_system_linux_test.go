package store_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// ext4 and XFS report corrupt metadata as EUCLEAN.
func TestEUCLEANOnTheNewestLogPreventsNoStart(t *testing.T) {
	openWithReadError := func(readError error) error {
		s := newFilledStore(t, buildAcceptedBatches(t))
		require.NoError(t, s.Close())
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindRead && operation.Path == s.logs[1] {
				return readError
			}
			return nil
		})
		disk, err := store.Open(s.fileSystem, s.directory, testOptions)
		if err == nil {
			require.NoError(t, disk.Close())
		}
		return err
	}
	require.NoError(t, openWithReadError(syscall.EIO))
	err := openWithReadError(syscall.EUCLEAN)
	require.NoError(t, err)
}

func TestSegmentWithACorruptInodeIsReplaced(t *testing.T) {
	for _, suffix := range []string{".log", ".index"} {
		s := newFilledStore(t, buildAcceptedBatches(t))
		corruptPath := strings.TrimSuffix(s.logs[1], ".log") + suffix
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			isRenamed := operation.Kind == faultfs.KindRename && strings.HasSuffix(operation.Path, ".unreadable"+suffix)
			if operation.Path == corruptPath || isRenamed {
				return syscall.EUCLEAN
			}
			return nil
		})
		reopen := func() {
			require.NoError(t, s.Close())
			s.Disk = openDisk(t, s.fileSystem, s.directory)
		}
		reopen()
		reopen()
		require.True(t, s.MayHaveVerdict(7), suffix)
		require.NoError(t, s.Commit(s.batches[:7]...))
		reopen()
		requireStored(t, s, s.batches[:7]...)
		require.NoError(t, s.GetFailure())

		s.fileSystem.SetHook(nil) // A repair of the file system returns the round that nobody supplied.
		for range 2 {             // A renamed log is deleted before its index is found.
			reopen()
			s.repeatRecheck(2)
		}
		require.NoFileExists(t, corruptPath)
		requireStored(t, s, s.batches...)
	}
}
