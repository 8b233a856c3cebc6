package store_test

import (
	"errors"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const slowReadDuration = 45 * time.Second

// reopenWithReadTimeout ends the test only after the abandoned reads.
func reopenWithReadTimeout(t *testing.T, s *filledStore) {
	require.NoError(t, s.Close())
	options := testOptions
	options.ReadTimeout = 5 * time.Second
	disk, err := store.Open(s.fileSystem, s.directory, options)
	require.NoError(t, err)
	s.Disk = disk
	t.Cleanup(func() {
		time.Sleep(2 * slowReadDuration)
		require.NoError(t, disk.Close())
	})
}

func TestSlowBadSectorLosesOnlyItsItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFilledStore(t, buildAcceptedBatches(t))
		reopenWithReadTimeout(t, s)
		requireStored(t, s, s.batches...)
		id, column := s.batches[0].Header.ID, s.batches[0].Columns[0][0].Chunk().Column
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind != faultfs.KindRead {
				return nil
			}
			s.fileSystem.SetHook(nil)
			time.Sleep(slowReadDuration)
			return syscall.EIO
		})
		_, err := s.ReadColumn(id, column)
		require.ErrorIs(t, err, store.ErrDamaged)
		requireStored(t, s, s.batches[1:]...)
		require.NoError(t, s.Commit(s.batches[0]))
		requireStored(t, s, s.batches...)
	})
}

func TestSlowDiskCausesNoQuarantine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newFilledStore(t, buildAcceptedBatches(t))
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindRead {
				time.Sleep(slowReadDuration)
			}
			return nil
		})
		reopenWithReadTimeout(t, s)
		_, err := s.ReadHeader(s.batches[0].Header.ID)
		require.ErrorIs(t, err, vfs.ErrReadTimeout)
		s.repeatRecheck(60)
		for _, path := range s.logs {
			require.FileExists(t, path)
		}
		s.fileSystem.SetHook(nil)
		time.Sleep(slowReadDuration)
		s.repeatRecheck(2)
		requireStored(t, s, s.batches...)
	})
}

func TestSlowIndexReadTruncatesNoLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batches []store.Batch
		for _, built := range buildRounds(t, 20)[1:] {
			batches = append(batches, built.buildAcceptedBatch(3, 4))
		}
		s := newFilledStore(t, batches)
		reopenWithReadTimeout(t, s)
		content, err := os.ReadFile(s.logs[1])
		require.NoError(t, err)
		content[20] ^= 1 // Only the index has the first descriptor now.
		require.NoError(t, os.WriteFile(s.logs[1], content, 0o600))
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == faultfs.KindRead && operation.Path == s.indexes[1] {
				s.fileSystem.SetHook(nil)
				time.Sleep(slowReadDuration)
			}
			return nil
		})
		for _, batch := range batches {
			_, readError := s.ReadHeader(batch.Header.ID)
			err = errors.Join(err, readError)
		}
		require.ErrorIs(t, err, vfs.ErrReadTimeout)
		time.Sleep(slowReadDuration)
		s.repeatRecheck(2)
		requireStored(t, s, s.batches...)
	})
}
