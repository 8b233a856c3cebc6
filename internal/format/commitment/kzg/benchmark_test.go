package kzg

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/round"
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

// BenchmarkVerifyRound is a node's work for one round, starting with an empty commitment cache.
func BenchmarkVerifyRound(b *testing.B) {
	encoded := getRandomRound(b, 48)
	run := func(name string, chunks []round.Chunk, batchChunkCount int) {
		b.Run(fmt.Sprintf("%s/batches=%d", name, len(chunks)/batchChunkCount), func(b *testing.B) {
			for b.Loop() {
				codec := newCodec(b)
				for batch := range slices.Chunk(chunks, batchChunkCount) {
					require.NoError(b, codec.VerifyBatch(encoded.Header, batch))
				}
			}
		})
	}
	run("member", drawChunks(encoded, 96, stripeRows), 4)
	run("full-custody", slices.Repeat(drawChunks(encoded, round.ColumnCount, stripeRows), 6), 8)
}

// BenchmarkVerifySmallRound is a member's work for a round of 6 rows, in chunks of one cell.
func BenchmarkVerifySmallRound(b *testing.B) {
	encoded := getRandomRound(b, 6)
	known, _ := drawColumns(encoded, 16)
	var chunks []round.Chunk
	for row := range encoded.Header.RowCount() {
		for _, column := range known {
			chunks = append(chunks, column.Slice(round.RowRange{First: row, Count: 1}).Chunk())
		}
	}
	for _, batchChunkCount := range []int{1, 2, 4, 8, 12, 48} {
		b.Run(fmt.Sprintf("batches=%d", len(chunks)/batchChunkCount), func(b *testing.B) {
			for b.Loop() {
				codec := newCodec(b)
				for batch := range slices.Chunk(chunks, batchChunkCount) {
					require.NoError(b, codec.VerifyBatch(encoded.Header, batch))
				}
			}
		})
	}
}

// BenchmarkRebuildStripe includes the verification of the rebuilt chunks.
func BenchmarkRebuildStripe(b *testing.B) {
	codec, encoded := newCodec(b), getRandomRound(b, stripeRows)
	for _, knownCount := range []int{64, 96, 120, 127} {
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
	codec := newCodec(b)
	_, err := loadProver()
	require.NoError(b, err)
	for _, byteCount := range []int{round.RowPayloadBytes, 1000} {
		row := round.PackRows(commitmenttest.GeneratePayload(2, byteCount))[0]
		b.Run(fmt.Sprintf("bytes=%d", byteCount), func(b *testing.B) {
			for b.Loop() {
				_, err := codec.EncodeRow(row)
				require.NoError(b, err)
			}
		})
	}
}

func BenchmarkLoadSetup(b *testing.B) {
	for b.Loop() {
		_, err := parseVerificationSetup()
		require.NoError(b, err)
	}
}
