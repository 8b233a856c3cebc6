package store_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// failOperations fails the next count operations of kind on the paths that start with prefix.
func (s *filledStore) failOperations(kind faultfs.Kind, prefix string, count int) {
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind != kind || !strings.HasPrefix(operation.Path, prefix) || count == 0 {
			return nil
		}
		count--
		return syscall.EIO
	})
}

func (s *filledStore) repeatRecheck(count int) {
	for range count {
		s.RecheckFiles()
	}
}

const unlimitedCount = -1

var firstSegment, secondSegment = store.Range{First: 1, Last: 4}, store.Range{First: 5, Last: 8}

func TestLossThatACommitFindsIsReported(t *testing.T) {
	for name, removeData := range map[string]func(string) error{
		"deleted log":       os.Remove,
		"truncated log":     func(path string) error { return os.Truncate(path, 1000) },
		"deleted directory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newFilledStore(t, buildAcceptedBatches(t))
			require.Empty(t, s.TakeChanges())
			require.NoError(t, removeData(s.logs[1]))
			require.NoError(t, s.Commit(s.batches[7]))
			require.Len(t, s.GetChangeSignal(), 1)
			require.Equal(t, []store.Range{secondSegment}, s.TakeChanges())
			require.Equal(t, 1, s.GetDamageCount())
		})
	}
}

func TestUnreadableItemIsListedAgainOnceItIsReadable(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	s.failOperations(faultfs.KindRead, s.logs[0], 1)
	_, err := s.ReadHeader(s.batches[1].Header.ID)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.Len(t, listRounds(t, s), 7)
	require.True(t, s.MayHaveVerdict(2))
	require.Equal(t, []store.Range{{First: 2, Last: 2}}, s.TakeChanges())
	s.RecheckFiles()
	require.Equal(t, []store.Range{firstSegment}, s.TakeChanges())
	requireStored(t, s, s.batches...)
}

func TestReplacedItemIsNotReadAgain(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	s.failOperations(faultfs.KindRead, s.logs[0], 1)
	_, err := s.ReadColumn(s.batches[1].Header.ID, 3)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.NoError(t, s.Commit(s.batches[1]))
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		t.Errorf("unexpected operation %v", operation)
		return nil
	})
	s.repeatRecheck(100)
}

func TestUnreadableLogIsNeitherAbsentNorLost(t *testing.T) {
	for _, kind := range []faultfs.Kind{faultfs.KindOpen, faultfs.KindRead} {
		s := newFilledStore(t, buildAcceptedBatches(t))
		s.failOperations(kind, s.directory, unlimitedCount)
		_, err := s.ReadHeader(s.batches[0].Header.ID)
		require.ErrorIs(t, err, syscall.EIO)
		require.False(t, store.IsMissingOrDamaged(err))
		rounds, err := s.ListRounds(1, 8)
		require.Len(t, rounds, 4)
		require.True(t, store.IsRoundUnreadable(err, 4))
		require.False(t, store.IsRoundUnreadable(err, 5))
		s.repeatRecheck(100)
		require.ErrorIs(t, s.GetFailure(), syscall.EIO)
		require.FileExists(t, s.logs[0], "a failure of the whole disk quarantines nothing")
		require.Equal(t, []store.Range{firstSegment}, s.TakeChanges())

		s.fileSystem.SetHook(nil)
		s.RecheckFiles()
		require.NoError(t, s.GetFailure())
		require.Equal(t, []store.Range{firstSegment}, s.TakeChanges())
		requireStored(t, s, s.batches...)
	}
}

// newQuarantiningStore returns a store whose first segment is unreadable under any name, and quarantined.
func newQuarantiningStore(t *testing.T) *filledStore {
	batches := buildAcceptedBatches(t)
	batches[2].Seal, batches[2].Certificate = []byte("seal"), []byte("certificate")
	s := newFilledStore(t, batches)
	damaged, err := os.Stat(s.logs[0])
	require.NoError(t, err)
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if info, err := os.Stat(operation.Path); err == nil && operation.Kind == faultfs.KindRead && os.SameFile(info, damaged) {
			return syscall.EIO
		}
		return nil
	})
	_, err = s.ReadHeader(batches[0].Header.ID)
	require.ErrorIs(t, err, syscall.EIO)
	s.repeatRecheck(30)
	require.NoError(t, s.GetFailure())
	require.Len(t, listRounds(t, s), 4)
	require.NoError(t, s.Commit(batches[0]))
	requireStored(t, s, batches[0])
	return s
}

func TestQuarantinedLogIsSalvagedOnceItIsReadable(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		s := newQuarantiningStore(t)
		if isRestarted {
			s.reopen()
		}
		s.repeatRecheck(200)
		s.fileSystem.SetHook(nil)
		s.repeatRecheck(64)
		requireStored(t, s, s.batches...)
		require.Empty(t, findFiles(t, s.directory, "segments/0*.unreadable.*"))
		s.requireRepairable()
	}
}

func TestQuarantinedLogIsPruned(t *testing.T) {
	s := newQuarantiningStore(t)
	require.Len(t, findFiles(t, s.directory, "segments/0*.unreadable.*"), 2)
	require.NoError(t, s.PruneBefore(5))
	require.Len(t, findFiles(t, s.directory, "segments/0*"), 2)
}

func TestListingOfAnUnreadableRoundWithTwoHeadersEnds(t *testing.T) {
	s := newFilledStore(t, nil)
	first := commitChain(t, s, round.Term{Counter: 1}, round.ID{}, 2)
	commitChain(t, s, round.Term{Counter: 2}, first[0].ID, 6)
	s.failOperations(faultfs.KindRead, findFiles(t, s.directory, "segments/*.log")[0], 1000)
	_, err := s.ListRounds(1, 4)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestLostHeaderOfTheChainDoesNotPromoteASupersededOne(t *testing.T) {
	for _, isChainHeaderLost := range []bool{true, false} {
		s := newFilledStore(t, nil)
		first := commitChain(t, s, round.Term{Counter: 1}, round.ID{}, 2)
		second := commitChain(t, s, round.Term{Counter: 2}, first[0].ID, 2)
		commitChain(t, s, round.Term{Counter: 3}, second[1].ID, 3)
		lost, expected := second[0], first[1:]
		if !isChainHeaderLost {
			lost, expected = first[1], nil
		}
		path := findFiles(t, s.directory, "segments/*.log")[0]
		flipByte(t, path, bytes.Index(readFile(t, path), lost.Encode())+50)
		_, err := s.ReadHeader(lost.ID)
		require.ErrorIs(t, err, store.ErrDamaged)
		for range 2 {
			requireSuperseded(t, s, expected...)
			s.reopen()
		}
		require.NoError(t, s.Commit(store.Batch{Header: lost}))
		require.Equal(t, []store.Range{{First: 2, Last: 2}}, s.TakeChanges())
		requireSuperseded(t, s, first[1])
	}
}

// Each file operation of a commit that spans two segments fails in turn, alone and with all later ones.
func TestCommitReportsExactlyTheBatchesThatItStored(t *testing.T) {
	batches := buildAcceptedBatches(t)
	for _, failureCount := range []int{1, 1000} {
		for firstFailure, operationCount := 0, 1; firstFailure < operationCount; firstFailure++ {
			s := newFilledStore(t, nil)
			require.NoError(t, s.PruneBefore(2))
			operationCount = 0
			s.fileSystem.SetHook(func(faultfs.Operation) error {
				if operationCount++; operationCount > firstFailure && operationCount <= firstFailure+failureCount {
					return syscall.EIO
				}
				return nil
			})
			commitErr := s.Commit(batches...)
			operationCount++ // A failure ends the commit early.
			s.fileSystem.SetHook(nil)
			require.NoError(t, s.Commit(store.Batch{Header: batches[3].Header}, store.Batch{Header: batches[7].Header}))
			for index, batch := range batches {
				_, err := s.ReadVerdict(batch.Header.ID)
				require.Equal(t, err == nil, store.GetBatchError(commitErr, index) == nil, "batch %d, operation %d: %v", index, firstFailure, commitErr)
			}
		}
	}
}

// badSectorFS fails the reads that start at offset in one file, under any name.
type badSectorFS struct {
	vfs.FS
	damaged fs.FileInfo
	offset  int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (b badSectorFS) OpenFile(path string, flag int) (vfs.File, error) {
	file, err := b.FS.OpenFile(path, flag)
	if info, _ := os.Stat(path); err == nil && os.SameFile(info, b.damaged) {
		file = badSectorFile{file, b.offset}
	}
	return file, err
}

func (b badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset == b.offset {
		return 0, syscall.EIO
	}
	return b.File.ReadAt(buffer, offset)
}

func TestBadSectorAtTheLastDescriptorLosesNothingAndPreventsNoStart(t *testing.T) {
	for logIndex := range 2 {
		s := newFilledStore(t, buildAcceptedBatches(t))
		damaged, err := os.Stat(s.logs[logIndex])
		require.NoError(t, err)
		require.NoError(t, os.Link(s.logs[logIndex], filepath.Join(s.directory, "link")), "the link prevents the reuse of the inode")
		require.NoError(t, s.Close())
		s.Disk = openDisk(t, badSectorFS{s.fileSystem, damaged, damaged.Size() / 4 * 3}, s.directory)
		require.Equal(t, s.batches[7].Header.ID, s.GetNewestHeader().ID)
		s.repeatRecheck(30)
		requireStored(t, s, s.batches...)
	}
}

func TestQuarantinedRoundMayHaveAVerdict(t *testing.T) {
	s := newQuarantiningStore(t)
	require.True(t, s.MayHaveVerdict(2))
	require.False(t, s.MayHaveVerdict(9))
}

func TestUnreadableStateIsReportedAndThenCountsAsDamaged(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	require.NoError(t, s.WriteState("vote", []byte("first")))
	readVote := func() error {
		_, err := s.ReadState("vote")
		return err
	}

	s.failOperations(faultfs.KindRead, s.directory, unlimitedCount)
	require.ErrorIs(t, readVote(), syscall.EIO)
	s.repeatRecheck(100)
	require.ErrorIs(t, s.GetFailure(), syscall.EIO)
	require.False(t, store.IsMissingOrDamaged(readVote()), "a failure of the whole disk damages nothing")
	s.fileSystem.SetHook(nil)
	s.RecheckFiles()
	require.NoError(t, s.GetFailure())
	require.NoError(t, readVote())

	s.failOperations(faultfs.KindRead, filepath.Join(s.directory, "state", "vote"), unlimitedCount)
	require.ErrorIs(t, readVote(), syscall.EIO)
	s.repeatRecheck(29)
	require.ErrorContains(t, s.GetFailure(), "vote")
	require.False(t, store.IsMissingOrDamaged(readVote()))
	s.RecheckFiles()
	require.ErrorIs(t, readVote(), store.ErrDamaged)
	require.NoError(t, s.GetFailure())
	require.Equal(t, 1, s.GetDamageCount())

	require.NoError(t, s.WriteState("vote", []byte("second")))
	require.False(t, store.IsMissingOrDamaged(readVote()), "an error of the new file may be transient")
}

// failSegmentWrites fails the writes to the files with one of suffixes, as on a full copy-on-write file system.
func (s *filledStore) failSegmentWrites(suffixes ...string) {
	s.fileSystem.SetHook(func(operation faultfs.Operation) error {
		if operation.Kind == faultfs.KindWrite && slices.Contains(suffixes, filepath.Ext(operation.Path)) {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestUnindexedVerdictOutlastsFailingWrites(t *testing.T) {
	batches := buildAcceptedBatches(t)
	s := newFilledStore(t, batches[:6])
	s.failSegmentWrites(".index")
	require.NoError(t, s.Commit(batches[6]))
	s.failSegmentWrites(".index", ".log")
	require.Error(t, s.Commit(batches[7]))
	requireStored(t, s, batches[:7]...)

	// The new process cannot know that the last group is durable.
	s.failSegmentWrites(".index", ".log", vfs.TemporarySuffix)
	require.NoError(t, os.Truncate(s.indexes[1], 2*128))
	s.reopen()
	require.Len(t, listRounds(t, s), 6)
	require.True(t, s.MayHaveVerdict(7))
	require.False(t, s.MayHaveVerdict(8))

	s.failSegmentWrites()
	require.NoError(t, s.Commit(batches[7]))
	require.Equal(t, []store.Range{secondSegment}, s.TakeChanges())
	requireStored(t, s, batches...)
}

func TestDetachedVolumeIsUnreadableAndNothingIsWrittenBelowIt(t *testing.T) {
	batches := buildAcceptedBatches(t)
	s := newFilledStore(t, batches[:7])
	detached := filepath.Join(t.TempDir(), "volume")
	require.NoError(t, os.Rename(s.directory, detached))
	require.NoError(t, os.Mkdir(s.directory, 0o700))

	require.ErrorIs(t, s.Commit(batches[7]), vfs.ErrDirectoryReplaced)
	require.Error(t, s.Commit(buildRound(t, 9, 1, 0).buildBatch(3)))
	_, err := s.ReadState("vote")
	require.False(t, store.IsMissingOrDamaged(err), err)
	s.repeatRecheck(100)
	require.True(t, s.MayHaveVerdict(7))
	require.ErrorIs(t, s.GetFailure(), vfs.ErrDirectoryReplaced)

	require.NoError(t, os.Remove(s.directory), "the mount point must be empty")
	require.NoError(t, os.Rename(detached, s.directory))
	s.RecheckFiles()
	requireStored(t, s, batches[:7]...)
}

func TestOldStoreBelowADetachedVolumeIsNotRead(t *testing.T) {
	batches := buildAcceptedBatches(t)
	s, old := newFilledStore(t, batches[:7]), newFilledStore(t, batches[:5])
	require.NoError(t, os.Rename(s.directory, filepath.Join(t.TempDir(), "volume")))
	require.NoError(t, os.Rename(old.directory, s.directory))

	require.ErrorIs(t, s.Commit(batches[7]), vfs.ErrDirectoryReplaced)
	require.True(t, s.MayHaveVerdict(7))
	require.ErrorIs(t, s.PruneBefore(5), vfs.ErrDirectoryReplaced)
	require.FileExists(t, s.logs[0])
}
