package store_test

import (
	"crypto/ed25519"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/base/vfs"
	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/schemes"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

var (
	testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	// testOptions gives segments of 4 rounds.
	testOptions = store.Options{NetworkID: round.Hash{7}, RetentionRounds: 16}
)

type testRound commitmenttest.Round

// buildRound returns a round whose content depends only on the arguments.
func buildRound(t testing.TB, number round.Number, rowCount int, variant byte) testRound {
	t.Helper()
	codec, err := schemes.New("sha256")
	require.NoError(t, err)
	payload := commitmenttest.GeneratePayload(byte(number)+variant, rowCount*round.RowPayloadBytes)
	parent := round.ID{Number: number - 1, Hash: round.Hash{variant}}
	return testRound(commitmenttest.BuildRound(t, codec, testKey, testOptions.NetworkID, parent, payload))
}

// buildRounds returns rounds 1 to count, of one row each, indexed by number.
func buildRounds(t testing.TB, count round.Number) []testRound {
	rounds := make([]testRound, count+1)
	for number := round.Number(1); number <= count; number++ {
		rounds[number] = buildRound(t, number, 1, 0)
	}
	return rounds
}

func (r testRound) buildBatch(columns ...int) store.Batch {
	batch := store.Batch{Header: r.Header, PinnedGroupCount: 8}
	for _, column := range columns {
		batch.Columns = append(batch.Columns, []commitment.VerifiedChunk{r.Columns[column]})
	}
	return batch
}

func (r testRound) buildVerdict(custody ...int) *store.Verdict {
	return &store.Verdict{
		AcceptedAt:     r.Header.ReleasedAt.Add(time.Second),
		CustodyColumns: round.NewColumnSet(custody...),
		SampledColumns: round.NewColumnSet(100, 101),
	}
}

func (r testRound) buildAcceptedBatch(columns ...int) store.Batch {
	batch := r.buildBatch(columns...)
	batch.Verdict = r.buildVerdict(columns...)
	return batch
}

func openDisk(t testing.TB, fileSystem vfs.FS, directory string) *store.Disk {
	t.Helper()
	disk, err := store.Open(fileSystem, directory, testOptions)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

func listRounds(t testing.TB, source store.Store) []store.Round {
	t.Helper()
	rounds, err := source.ListRounds(0, math.MaxUint64)
	require.NoError(t, err)
	return rounds
}

// requireStored checks that everything in batches can be read back unchanged.
func requireStored(t testing.TB, source store.Store, batches ...store.Batch) {
	t.Helper()
	for _, batch := range batches {
		id := batch.Header.ID
		header, err := source.ReadHeader(id)
		require.NoError(t, err)
		require.Equal(t, batch.Header.Encode(), header.Encode())
		for _, chunks := range batch.Columns {
			column, err := source.ReadColumn(id, chunks[0].Chunk().Column)
			require.NoError(t, err)
			require.Equal(t, commitment.JoinColumn(chunks), column)
		}
		if batch.Certificate != nil {
			certificate, err := source.ReadCertificate(id)
			require.NoError(t, err)
			require.Equal(t, batch.Certificate, certificate)
		}
		if batch.Seal != nil {
			seal, err := source.ReadSeal(id)
			require.NoError(t, err)
			require.Equal(t, batch.Seal, seal)
		}
		if batch.Verdict != nil {
			verdict, err := source.ReadVerdict(id)
			require.NoError(t, err)
			require.Equal(t, *batch.Verdict, verdict)
		}
	}
}
