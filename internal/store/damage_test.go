package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/base/vfs/faultfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func findFiles(t testing.TB, directory, pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, pattern))
	require.NoError(t, err)
	return paths
}

func readFile(t testing.TB, path string) []byte {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

func writeFile(t testing.TB, path string, content []byte) {
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func flipByte(t testing.TB, path string, offset int) {
	content := readFile(t, path)
	content[offset%len(content)] ^= 0x10
	writeFile(t, path, content)
}

// filledStore has two segments of four rounds, with two columns in each round.
type filledStore struct {
	*store.Disk
	t             testing.TB
	fileSystem    *faultfs.FS
	directory     string
	batches       []store.Batch
	logs, indexes []string
}

func buildAcceptedBatches(t testing.TB) (batches []store.Batch) {
	for _, built := range buildRounds(t, 8)[1:] {
		batches = append(batches, built.buildAcceptedBatch(3, 4))
	}
	return batches
}

func newFilledStore(t testing.TB, batches []store.Batch) *filledStore {
	s := &filledStore{t: t, fileSystem: faultfs.New(), directory: t.TempDir(), batches: batches}
	s.Disk = openDisk(t, s.fileSystem, s.directory)
	for _, batch := range batches {
		require.NoError(t, s.Commit(batch))
	}
	s.logs, s.indexes = findFiles(t, s.directory, "segments/*.log"), findFiles(t, s.directory, "segments/*.index")
	return s
}

func (s *filledStore) reopen() {
	require.NoError(s.t, s.Close())
	s.Disk = openDisk(s.t, s.fileSystem, s.directory)
}

// countLostItems reads every header and column. Each must be correct, or else
// be reported and no longer listed.
func (s *filledStore) countLostItems() (lostCount int) {
	isLost := func(err error) bool {
		if err != nil {
			require.True(s.t, errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrNotFound), err)
			lostCount++
		}
		return err != nil
	}
	for _, batch := range s.batches {
		id := batch.Header.ID
		var intact round.ColumnSet
		for _, chunks := range batch.Columns {
			if column, err := s.ReadColumn(id, chunks[0].Chunk().Column); !isLost(err) {
				require.Equal(s.t, chunks[0], column)
				intact.Add(column.Chunk().Column)
			}
		}
		header, headerErr := s.ReadHeader(id)
		rounds, err := s.ListRounds(id.Number, id.Number)
		require.NoError(s.t, err)
		if isLost(headerErr) {
			require.Empty(s.t, rounds)
		} else {
			require.Equal(s.t, batch.Header.Encode(), header.Encode())
			require.True(s.t, intact.Contains(rounds[0].Variants[0].Columns))
		}
	}
	return lostCount
}

// requireRepairable checks that a second commit restores everything, durably.
func (s *filledStore) requireRepairable() {
	require.NoError(s.t, s.Commit(s.batches...))
	requireStored(s.t, s, s.batches...)
	require.NoError(s.t, s.fileSystem.LosePower(nil))
	s.fileSystem.Restart()
	s.reopen()
	requireStored(s.t, s, s.batches...)
}

func TestDamagedFilesAreDetectedAndRepairable(t *testing.T) {
	batches := buildAcceptedBatches(t)
	truncateFile := func(path string, keptBytes int) { require.NoError(t, os.Truncate(path, int64(keptBytes))) }
	removeFile := func(path string) { require.NoError(t, os.Remove(path)) }
	swapFiles := func(paths []string) {
		first, second := readFile(t, paths[0]), readFile(t, paths[1])
		writeFile(t, paths[0], second)
		writeFile(t, paths[1], first)
	}
	logEntryBytes := len(readFile(t, newFilledStore(t, batches[:1]).logs[0]))
	checksummedBytes := len(batches[0].Columns[0][0].Chunk().Data) + 8
	cases := []struct {
		name         string
		maxLostCount int
		damage       func(s *filledStore)
	}{
		{"column bit", 1, func(s *filledStore) { flipByte(t, s.logs[0], logEntryBytes-100) }},
		{"header bit", 1, func(s *filledStore) { flipByte(t, s.logs[0], 128+50) }},
		{"signature bit", 1, func(s *filledStore) { flipByte(t, s.logs[0], logEntryBytes-2*checksummedBytes-10) }},
		{"descriptor bit", 0, func(s *filledStore) { flipByte(t, s.logs[0], logEntryBytes+20) }},
		{"last descriptor bit", 3, func(s *filledStore) { flipByte(t, s.logs[0], 3*logEntryBytes+20) }},
		{"index bit", 0, func(s *filledStore) { flipByte(t, s.indexes[0], 128+20) }},
		{"index and column bits", 1, func(s *filledStore) { removeFile(s.indexes[0]); flipByte(t, s.logs[0], logEntryBytes-100) }},
		{"truncated log", 6, func(s *filledStore) { truncateFile(s.logs[1], 3*logEntryBytes-1) }},
		{"stale log", 9, func(s *filledStore) { truncateFile(s.logs[1], logEntryBytes) }},
		{"truncated index", 0, func(s *filledStore) { truncateFile(s.indexes[1], 200) }},
		{"missing log", 12, func(s *filledStore) { removeFile(s.logs[1]) }},
		{"missing index", 0, func(s *filledStore) { removeFile(s.indexes[1]) }},
		{"swapped logs", 24, func(s *filledStore) { swapFiles(s.logs) }},
		{"swapped indexes", 0, func(s *filledStore) { swapFiles(s.indexes) }},
		{"swapped columns", 2, func(s *filledStore) {
			log := readFile(t, s.logs[0])
			columns := log[logEntryBytes-2*checksummedBytes : logEntryBytes]
			copy(columns, slices.Concat(columns[checksummedBytes:], columns[:checksummedBytes]))
			writeFile(t, s.logs[0], log)
		}},
		{"column of another round", 1, func(s *filledStore) {
			log := readFile(t, s.logs[0])
			copy(log[logEntryBytes-checksummedBytes:logEntryBytes], log[2*logEntryBytes-checksummedBytes:])
			writeFile(t, s.logs[0], log)
		}},
		{"damaged format", 0, func(s *filledStore) { writeFile(t, filepath.Join(s.directory, "format"), []byte("x")) }},
	}
	for _, testCase := range cases {
		for _, state := range []string{"loaded", "packed", "restarted"} {
			t.Run(testCase.name+", "+state, func(t *testing.T) {
				s := newFilledStore(t, batches)
				// The damage comes long after the writes.
				require.NoError(t, s.Close())
				s.fileSystem = faultfs.New()
				s.reopen()
				listRounds(t, s)
				if state == "packed" {
					s.PackIdleCatalogs()
				}
				testCase.damage(s)
				if state == "restarted" {
					s.reopen()
					require.Equal(t, testCase.maxLostCount, s.countLostItems())
				} else {
					require.LessOrEqual(t, s.countLostItems(), testCase.maxLostCount)
				}
				s.requireRepairable()
			})
		}
	}
}

// A loaded segment needs neither copy of a descriptor, so losing both shows only
// at its next load, and then costs that one log entry.
func TestLosingBothCopiesOfADescriptorCostsOneLogEntry(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	flipByte(t, s.indexes[0], 20)
	flipByte(t, s.logs[0], 20)
	require.Zero(t, s.countLostItems())
	s.reopen()
	require.Equal(t, 3, s.countLostItems())
	s.requireRepairable()
}

func TestCommitNoticesAMissingLog(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	require.NoError(t, os.Remove(s.logs[1]))
	verdictOnly := s.batches[7]
	verdictOnly.Columns = nil
	require.ErrorIs(t, s.Commit(verdictOnly), store.ErrVerdictRefused)
	s.requireRepairable()
}

func TestDamagedColumnStaysUnlistedAndKeepsItsVerdict(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	flipByte(t, s.logs[0], 1000)
	_, err := s.ReadColumn(s.batches[0].Header.ID, 3)
	require.ErrorIs(t, err, store.ErrDamaged)
	s.reopen()
	variant := listRounds(t, s)[0].Variants[0]
	require.Equal(t, round.NewColumnSet(4), variant.Columns)
	require.True(t, variant.IsAccepted)
}

func TestTransientReadErrorsLoseNothing(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	for kind, failure := range map[faultfs.Kind]error{faultfs.KindOpen: syscall.EMFILE, faultfs.KindRead: syscall.EIO} {
		s.fileSystem.SetHook(func(operation faultfs.Operation) error {
			if operation.Kind == kind {
				return failure
			}
			return nil
		})
		for _, batch := range s.batches {
			_, err := s.ReadColumn(batch.Header.ID, 3)
			require.ErrorIs(t, err, failure)
		}
		require.Equal(t, kind == faultfs.KindRead, s.GetDamageCount() > 0, "failure=%v", failure)
		s.fileSystem.SetHook(nil)
		s.reopen()
		requireStored(t, s, s.batches...)
	}
}

func TestStateSurvivesOneDamagedCopy(t *testing.T) {
	s := newFilledStore(t, nil)
	require.NoError(t, s.WriteState("first", []byte("value")))
	path := filepath.Join(s.directory, "state", "first")
	writeFile(t, filepath.Join(s.directory, "state", "second"), readFile(t, path))
	_, err := s.ReadState("second")
	require.ErrorIs(t, err, store.ErrDamaged)

	flipByte(t, path, 0)
	value, err := s.ReadState("first")
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
	flipByte(t, path, 10)
	_, err = s.ReadState("first")
	require.ErrorIs(t, err, store.ErrDamaged)
}

func TestOpenRefusals(t *testing.T) {
	s := newFilledStore(t, buildAcceptedBatches(t))
	_, err := store.Open(vfs.OS, s.directory, testOptions)
	require.ErrorIs(t, err, vfs.ErrLocked)
	require.NoError(t, s.Close())
	require.ErrorIs(t, s.Commit(s.batches...), store.ErrClosed)
	_, err = store.Open(vfs.OS, s.directory, store.Options{NetworkID: round.Hash{8}})
	require.ErrorContains(t, err, "belongs to network")

	// The files decide the segment length, whatever the window is now.
	disk, err := store.Open(vfs.OS, s.directory, store.Options{NetworkID: testOptions.NetworkID, RetentionRounds: 129_600})
	require.NoError(t, err)
	requireStored(t, disk, s.batches...)
	require.NoError(t, disk.Close())
}

// FuzzStoreFiles overwrites part of one file and cuts its end. The store must
// open, return no wrong byte, and accept the lost items again.
func FuzzStoreFiles(f *testing.F) {
	batches := buildAcceptedBatches(f)
	for fileIndex := range uint8(5) {
		f.Add(fileIndex, uint16(0), []byte{1, 4}, uint16(0))
		f.Add(fileIndex, uint16(4500), make([]byte, 200), uint16(1))
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, patch []byte, cutBytes uint16) {
		s := newFilledStore(t, batches)
		require.NoError(t, s.Close())
		s.fileSystem = faultfs.New()
		paths := slices.Concat(s.logs, s.indexes, []string{filepath.Join(s.directory, "format")})
		path := paths[int(fileIndex)%len(paths)]
		content := readFile(t, path)
		copy(content[int(offset)%len(content):], patch)
		writeFile(t, path, content[:len(content)-int(cutBytes)%len(content)])
		s.reopen()
		if lostCount := s.countLostItems(); !slices.Contains(s.logs, path) {
			require.Zero(t, lostCount)
		}
		s.requireRepairable()
	})
}
