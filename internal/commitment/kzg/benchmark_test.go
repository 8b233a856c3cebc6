package kzg

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const stripeRows = 8

func newCodec(t testing.TB) commitment.Codec {
	scheme, err := New()
	require.NoError(t, err)
	return commitment.Codec{Scheme: scheme}
}

var roundsByRowCount sync.Map

// getRandomRound caches its result, because proving is slow.
func getRandomRound(t testing.TB, rowCount int) commitmenttest.Round {
	cached, isCached := roundsByRowCount.Load(rowCount)
	if !isCached {
		cached = commitmenttest.BuildRound(t, newCodec(t), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)),
			round.Hash{}, round.ID{}, commitmenttest.GeneratePayload(1, rowCount*round.RowPayloadBytes))
		roundsByRowCount.Store(rowCount, cached)
	}
	return cached.(commitmenttest.Round)
}

// drawColumns returns count pseudorandom columns of a round, in ascending order.
func drawColumns(encoded commitmenttest.Round, count int) (known []commitment.VerifiedChunk, missing round.ColumnSet) {
	columns := round.NewColumnSet(rand.New(rand.NewPCG(3, 4)).Perm(round.ColumnCount)[:count]...)
	for column := range columns.All() {
		known = append(known, encoded.Columns[column])
	}
	return known, round.AllColumns().Subtract(columns)
}

// drawChunks returns chunks of different columns that cycle through the stripes.
func drawChunks(encoded commitmenttest.Round, chunkCount, rowCount int) []round.Chunk {
	known, _ := drawColumns(encoded, chunkCount)
	chunks := make([]round.Chunk, chunkCount)
	for index := range chunks {
		chunks[index] = known[index].Slice(round.RowRange{First: index * rowCount % encoded.Header.RowCount(), Count: rowCount}).Chunk()
	}
	return chunks
}

func runVerifyBenchmarks(b *testing.B, verify func(*testing.B, *round.Header, []round.Chunk)) {
	encoded := getRandomRound(b, 48)
	for _, shape := range [][2]int{{1, 1}, {1, stripeRows}, {3, stripeRows}, {6, stripeRows}, {1, 48}, {16, 48}} {
		chunks := drawChunks(encoded, shape[0], shape[1])
		b.Run(fmt.Sprintf("chunks=%d/rows=%d", shape[0], shape[1]), func(b *testing.B) {
			for b.Loop() {
				verify(b, encoded.Header, chunks)
			}
		})
	}
}

func BenchmarkVerify(b *testing.B) {
	codec := newCodec(b)
	runVerifyBenchmarks(b, func(b *testing.B, header *round.Header, chunks []round.Chunk) {
		require.NoError(b, codec.VerifyBatch(header, chunks))
	})
}

// BenchmarkVerifyRound is a member's work for one round: 96 chunks in 32
// batches, starting with an empty commitment cache.
func BenchmarkVerifyRound(b *testing.B) {
	encoded := getRandomRound(b, 48)
	chunks := drawChunks(encoded, 96, stripeRows)
	for b.Loop() {
		codec := newCodec(b)
		for first := 0; first < len(chunks); first += 3 {
			require.NoError(b, codec.VerifyBatch(encoded.Header, chunks[first:first+3]))
		}
	}
}

// BenchmarkRebuildStripe includes the verification of the rebuilt chunks.
func BenchmarkRebuildStripe(b *testing.B) {
	codec, encoded := newCodec(b), getRandomRound(b, stripeRows)
	for _, knownCount := range []int{64, 92, 93, 120, 127} {
		known, missing := drawColumns(encoded, knownCount)
		b.Run(fmt.Sprintf("missing=%d", missing.Len()), func(b *testing.B) {
			for b.Loop() {
				_, err := codec.Rebuild(encoded.Header, known, missing)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkDecodeStripe(b *testing.B) {
	codec, encoded := newCodec(b), getRandomRound(b, stripeRows)
	for b.Loop() {
		_, err := codec.DecodeRows(encoded.Columns[round.DataColumnCount:])
		require.NoError(b, err)
	}
}

func BenchmarkEncodeRow(b *testing.B) {
	codec, row := newCodec(b), round.PackRows(commitmenttest.GeneratePayload(2, round.RowPayloadBytes))[0]
	_, err := loadProver()
	require.NoError(b, err)
	for b.Loop() {
		_, err := codec.EncodeRow(row)
		require.NoError(b, err)
	}
}

func BenchmarkLoadSetup(b *testing.B) {
	for b.Loop() {
		_, err := parseVerificationSetup()
		require.NoError(b, err)
	}
}
