package store_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/store/storetest"
)

// runContract runs a test on each implementation. reopen simulates a restart.
func runContract(t *testing.T, test func(t *testing.T, subject store.Store, reopen func() store.Store)) {
	t.Run("memory", func(t *testing.T) {
		memory := storetest.NewMemory()
		test(t, memory, func() store.Store { memory = memory.Clone(); return memory })
	})
	t.Run("disk", func(t *testing.T) {
		directory := t.TempDir()
		disk := openDisk(t, vfs.OS, directory)
		test(t, disk, func() store.Store {
			require.NoError(t, disk.Close())
			disk = openDisk(t, vfs.OS, directory)
			return disk
		})
	})
}

func requireBounds(t *testing.T, subject store.Store, expectedOldest, expectedNewest round.Number) {
	t.Helper()
	oldest, newest := subject.GetBounds()
	require.Equal(t, []round.Number{expectedOldest, expectedNewest}, []round.Number{oldest, newest})
}

func requireNotFound(t *testing.T, subject store.Store, id round.ID) {
	t.Helper()
	_, err := subject.ReadHeader(id)
	require.ErrorIs(t, err, store.ErrNotFound)
	_, err = subject.ReadColumn(id, 0)
	require.ErrorIs(t, err, store.ErrNotFound)
	_, err = subject.ReadVerdict(id)
	require.ErrorIs(t, err, store.ErrNotFound)
}

func TestCommitMergesBatchesOfOneRound(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		built := buildRound(t, 3, 3, 0)
		requireBounds(t, subject, 1, 0)
		requireNotFound(t, subject, built.Header.ID)
		requireNotFound(t, subject, round.ID{})

		first, second := built.buildBatch(127, 5, 5), built.buildBatch(5)
		second.PinnedGroupCount, second.Verdict = 16, built.buildVerdict(5, 64, 127)
		second.Columns = append(second.Columns, []commitment.VerifiedChunk{
			built.Columns[64].Slice(round.RowRange{Count: 2}), built.Columns[64].Slice(round.RowRange{First: 2, Count: 1}),
		})
		require.NoError(t, subject.Commit(first, second))
		usedBytes, _, err := subject.GetUsage()
		require.NoError(t, err)
		require.InEpsilon(t, 3*len(built.Columns[0].Chunk().Data), usedBytes, 0.5)

		subject = reopen()
		require.NoError(t, subject.Commit(built.buildAcceptedBatch(5), first))
		requireStored(t, subject, first, second)
		requireBounds(t, subject, 1, 3)
		require.Equal(t, []store.Round{{Number: 3, Variants: []store.Variant{{
			Hash: built.Header.Hash, ReleasedAt: built.Header.ReleasedAt, RowCount: 3,
			PinnedGroupCount: 8, Columns: round.NewColumnSet(5, 64, 127), IsAccepted: true,
		}}}}, listRounds(t, subject))
		usedBytesAfterRepeat, _, err := subject.GetUsage()
		require.NoError(t, err)
		require.Equal(t, usedBytes, usedBytesAfterRepeat)
		for _, column := range []int{-1, 6, round.ColumnCount} {
			_, err := subject.ReadColumn(built.Header.ID, column)
			require.ErrorIs(t, err, store.ErrNotFound)
		}
		requireNotFound(t, subject, round.ID{Number: 3, Hash: round.Hash{1}})
	})
}

func TestRoundWithoutRowsHasAllColumns(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		built := buildRound(t, 1, 0, 0)
		batch := store.Batch{Header: built.Header, Verdict: built.buildVerdict(1, 2)}
		require.NoError(t, subject.Commit(batch))
		subject = reopen()
		requireStored(t, subject, batch)
		require.Equal(t, round.AllColumns(), listRounds(t, subject)[0].Variants[0].Columns)
		column, err := subject.ReadColumn(built.Header.ID, 9)
		require.NoError(t, err)
		require.Equal(t, round.Chunk{Round: built.Header.ID, Column: 9}, column.Chunk())
	})
}

func TestCommitRejectsMalformedBatches(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, _ func() store.Store) {
		built, other := buildRound(t, 1, 2, 0), buildRound(t, 1, 2, 1)
		firstRow, secondRow := round.RowRange{Count: 1}, round.RowRange{First: 1, Count: 1}
		for name, chunks := range map[string][]commitment.VerifiedChunk{
			"no chunks":     {},
			"zero chunk":    {{}},
			"other variant": {other.Columns[0]},
			"missing row":   {built.Columns[0].Slice(firstRow)},
			"mixed columns": {built.Columns[0].Slice(firstRow), built.Columns[1].Slice(secondRow)},
			"wrong order":   {built.Columns[0].Slice(secondRow), built.Columns[0].Slice(firstRow)},
		} {
			require.Error(t, subject.Commit(store.Batch{Header: built.Header, Columns: [][]commitment.VerifiedChunk{chunks}}), name)
		}
		require.Error(t, subject.Commit(store.Batch{}))
		require.Error(t, subject.Commit(store.Batch{Header: built.Header, PinnedGroupCount: 129}))
		require.Empty(t, listRounds(t, subject))
	})
}

func TestVerdictNeedsEveryCustodyColumn(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		built := buildRound(t, 1, 1, 0)
		batch := built.buildBatch(1, 3)
		batch.Verdict = built.buildVerdict(1, 2)
		require.ErrorIs(t, subject.Commit(batch), store.ErrVerdictRefused)
		subject = reopen()
		requireStored(t, subject, built.buildBatch(1, 3))
		_, err := subject.ReadVerdict(built.Header.ID)
		require.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestVariantsAreSeparateAndBounded(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		var batches []store.Batch
		for variant := range byte(store.MaxVariants + 1) {
			batches = append(batches, buildRound(t, 2, 1, variant).buildBatch(0))
		}
		require.NoError(t, subject.Commit(batches...))
		require.ErrorIs(t, subject.Commit(buildRound(t, 2, 1, 0).buildAcceptedBatch(0)), store.ErrVerdictRefused)
		subject = reopen()
		requireStored(t, subject, batches[:store.MaxVariants]...)
		requireNotFound(t, subject, batches[store.MaxVariants].Header.ID)
		for index, variant := range listRounds(t, subject)[0].Variants {
			require.Equal(t, batches[index].Header.Hash, variant.Hash)
			require.False(t, variant.IsAccepted)
		}
	})
}

func TestListAndPruneOutOfOrderRounds(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		const farRound = 1 << 33
		batches := map[round.Number]store.Batch{}
		for _, number := range []round.Number{farRound, 9, 2, 6, 5, 7, 1} {
			batches[number] = buildRound(t, number, 1, 0).buildAcceptedBatch(0)
			require.NoError(t, subject.Commit(batches[number]))
		}
		listNumbers := func(first, last round.Number) (numbers []round.Number) {
			rounds, err := subject.ListRounds(first, last)
			require.NoError(t, err)
			for _, listed := range rounds {
				numbers = append(numbers, listed.Number)
			}
			return numbers
		}
		require.Equal(t, []round.Number{2, 5, 6}, listNumbers(2, 6))
		require.Empty(t, listNumbers(6, 5))
		require.NoError(t, subject.PruneBefore(6))
		require.NoError(t, subject.PruneBefore(3))
		require.NoError(t, subject.Commit(store.Batch{Header: batches[1].Header}, store.Batch{Header: batches[5].Header}))
		require.ErrorIs(t, subject.Commit(batches[5]), store.ErrVerdictRefused)

		subject = reopen()
		requireBounds(t, subject, 6, farRound)
		require.Equal(t, []round.Number{6, 7, 9, farRound}, listNumbers(0, farRound))
		requireStored(t, subject, batches[6], batches[7], batches[9], batches[farRound])
		requireNotFound(t, subject, batches[1].Header.ID)
		requireNotFound(t, subject, batches[5].Header.ID)

		require.NoError(t, subject.PruneBefore(2*farRound))
		requireBounds(t, subject, 2*farRound, 0)
		usedBytes, _, err := subject.GetUsage()
		require.NoError(t, err)
		require.Zero(t, usedBytes)
	})
}

func TestStateIsReplacedByKey(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		_, err := subject.ReadState("custody")
		require.ErrorIs(t, err, store.ErrNotFound)
		for _, key := range []string{"", "../format", "Upper", "a.tmp"} {
			require.Error(t, subject.WriteState(key, nil), key)
		}
		require.NoError(t, subject.WriteState("custody", []byte("a longer value")))
		require.NoError(t, subject.WriteState("custody", []byte("new")))
		require.NoError(t, subject.WriteState("empty-1", nil))
		subject = reopen()
		for key, expected := range map[string]string{"custody": "new", "empty-1": ""} {
			value, err := subject.ReadState(key)
			require.NoError(t, err)
			require.Equal(t, expected, string(value))
		}
	})
}
