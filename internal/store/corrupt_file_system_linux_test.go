package store_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "H722", func(t testing.TB) { require.NoError(t, err) })
}
