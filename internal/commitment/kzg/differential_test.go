//go:build cgo

package kzg

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
)

var referenceSetupOnce sync.Once

func loadReferenceSetup(t testing.TB) {
	const precompute = 8 // c-kzg-4844's recommended setting for proving.
	referenceSetupOnce.Do(func() {
		require.NoError(t, ckzg.LoadTrustedSetupFile(filepath.Join(findModuleDirectory(t, cKZGModule), "src", "trusted_setup.txt"), precompute))
	})
}

func verifyWithReference(header *round.Header, chunks []round.Chunk) bool {
	var commitments, proofs []ckzg.Bytes48
	var columns []uint64
	var cells []ckzg.Cell
	for _, chunk := range chunks {
		for index := range chunk.Rows.Count {
			cell, proof := chunk.GetCell(index)
			commitments = append(commitments, ckzg.Bytes48(header.Commitments[chunk.Rows.First+index]))
			columns, cells, proofs = append(columns, uint64(chunk.Column)), append(cells, ckzg.Cell(cell)), append(proofs, ckzg.Bytes48(proof))
		}
	}
	isValid, err := ckzg.VerifyCellKZGProofBatch(commitments, columns, cells, proofs)
	return isValid && err == nil
}

// recoverWithReference returns the Data of every column.
func recoverWithReference(t testing.TB, known []commitment.VerifiedChunk) (recovered [round.ColumnCount][]byte) {
	for rowIndex := range known[0].Chunk().Rows.Count {
		var columns []uint64
		var knownCells []ckzg.Cell
		for _, verified := range known {
			cell, _ := verified.Chunk().GetCell(rowIndex)
			columns, knownCells = append(columns, uint64(verified.Chunk().Column)), append(knownCells, ckzg.Cell(cell))
		}
		cells, proofs, err := ckzg.RecoverCellsAndKZGProofs(columns, knownCells)
		require.NoError(t, err)
		for column := range recovered {
			recovered[column] = slices.Concat(recovered[column], cells[column][:], proofs[column][:])
		}
	}
	return recovered
}

func TestVerifyAgreesWithReference(t *testing.T) {
	loadReferenceSetup(t)
	codec, encoded, random := newCodec(t), getRandomRound(t, 2), rand.New(rand.NewPCG(5, 6))
	for iteration := range 300 {
		chunks := make([]round.Chunk, 1+random.IntN(4))
		for index := range chunks {
			first := random.IntN(2)
			chunks[index] = encoded.Columns[random.IntN(round.ColumnCount)].Slice(round.RowRange{First: first, Count: 1 + random.IntN(2-first)}).Chunk()
		}
		// Flip nothing, any bit, a bit of the proof's first byte, or any bit of the proof.
		data := slices.Clone(chunks[0].Data)
		if offset := []int{-1, random.IntN(len(data)), round.CellBytes, round.CellBytes + random.IntN(pointBytes)}[iteration%4]; offset >= 0 {
			data[offset] ^= 1 << random.IntN(8)
		}
		chunks[0].Data = data
		isValid := codec.VerifyBatch(encoded.Header, chunks) == nil
		require.Equal(t, verifyWithReference(encoded.Header, chunks), isValid, "iteration %d", iteration)
		require.Equal(t, iteration%4 == 0, isValid, "iteration %d", iteration)
	}
}

func TestRebuildAgreesWithReference(t *testing.T) {
	loadReferenceSetup(t)
	codec, encoded := newCodec(t), getRandomRound(t, 2)
	for _, knownCount := range []int{64, 65, 127} {
		known, missing := drawColumns(encoded, knownCount)
		rebuilt, err := codec.Rebuild(encoded.Header, known, missing)
		require.NoError(t, err)
		require.Len(t, rebuilt, missing.Len())
		expected := recoverWithReference(t, known)
		for _, verified := range rebuilt {
			require.Equal(t, expected[verified.Chunk().Column], verified.Chunk().Data)
		}
	}
}

func BenchmarkReferenceVerify(b *testing.B) {
	loadReferenceSetup(b)
	runVerifyBenchmarks(b, func(b *testing.B, header *round.Header, chunks []round.Chunk) {
		require.True(b, verifyWithReference(header, chunks))
	})
}

func BenchmarkReferenceRebuildStripe(b *testing.B) {
	loadReferenceSetup(b)
	known, _ := drawColumns(getRandomRound(b, stripeRows), round.DataColumnCount)
	for b.Loop() {
		recoverWithReference(b, known)
	}
}
