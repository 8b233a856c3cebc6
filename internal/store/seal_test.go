package store_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

func TestSamplingAndSealAreStoredAndPrunedWithTheirRound(t *testing.T) {
	runContract(t, func(t *testing.T, subject store.Store, reopen func() store.Store) {
		built := buildRound(t, 1, 1, 0)
		sampling := &store.Sampling{SampledAt: time.Unix(5, 0).UTC(), CustodyColumns: round.NewColumnSet(3, 4)}
		incomplete, sampled := built.buildBatch(3), built.buildBatch(4)
		incomplete.Sampling, sampled.Sampling = sampling, sampling
		require.ErrorIs(t, subject.Commit(incomplete), store.ErrVerdictRefused)
		require.Zero(t, listRounds(t, subject)[0].Variants[0].SampledAt)
		require.NoError(t, subject.Commit(sampled))
		subject = reopen()
		expected := listRounds(t, subject)[0].Variants[0]
		require.Equal(t, sampling.SampledAt, expected.SampledAt)
		require.Equal(t, 2, expected.PinnedGroupCount)
		require.False(t, expected.IsAccepted || expected.IsSealed)

		accepted := built.buildAcceptedBatch(3, 4)
		accepted.Seal = []byte("seal")
		require.NoError(t, subject.Commit(accepted))
		subject = reopen()
		requireStored(t, subject, accepted)
		expected.IsAccepted, expected.IsSealed = true, true
		require.Equal(t, expected, listRounds(t, subject)[0].Variants[0])
		require.NoError(t, subject.PruneBefore(2))
		_, err := subject.ReadSeal(built.Header.ID)
		require.ErrorIs(t, err, store.ErrNotFound)
	})
}

func TestDamagedSealIsWithdrawnAlone(t *testing.T) {
	directory := t.TempDir()
	disk, batch := openDisk(t, vfs.OS, directory), buildRound(t, 1, 1, 0).buildAcceptedBatch(3)
	batch.Seal = []byte("intact seal")
	require.NoError(t, disk.Commit(batch))
	path := filepath.Join(directory, "segments", "00000000000000000001+4.log")
	log, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(log, batch.Seal, []byte("broken seal"), 1), 0o600))
	_, err = disk.ReadSeal(batch.Header.ID)
	require.ErrorIs(t, err, store.ErrDamaged)
	require.False(t, listRounds(t, disk)[0].Variants[0].IsSealed)
	requireStored(t, disk, store.Batch{Header: batch.Header, Columns: batch.Columns, Verdict: batch.Verdict})
	require.NoError(t, disk.Commit(batch))
	requireStored(t, disk, batch)
}
