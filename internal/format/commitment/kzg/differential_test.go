//go:build cgo

package kzg

import (
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1/g1test"
	"github.com/cobalt-relay/colonnade/internal/format/round"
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

// mutableBatch is a copy of three chunks of 9 rows, so that its 27 proofs fill
// three vectors and part of a fourth. The last two chunks are the same column.
type mutableBatch struct {
	header *round.Header
	chunks []round.Chunk
	// cells and proofs alias the chunks' data.
	cells, proofs [][]byte
}

func newMutableBatch(t *testing.T) (b mutableBatch) {
	encoded := getRandomRound(t, 9)
	b.header = &round.Header{ID: encoded.Header.ID, Commitments: slices.Clone(encoded.Header.Commitments)}
	for _, column := range []int{5, 100, 100} {
		chunk := encoded.Columns[column].Chunk()
		chunk.Data = slices.Clone(chunk.Data)
		b.chunks = append(b.chunks, chunk)
		for row := range chunk.Rows.Count {
			cell, proof := chunk.GetCell(row)
			b.cells, b.proofs = append(b.cells, cell), append(b.proofs, proof)
		}
	}
	return b
}

func (b mutableBatch) requireRejection(t *testing.T, codec commitment.Codec) {
	require.Error(t, codec.VerifyBatch(b.header, b.chunks))
	require.False(t, verifyWithReference(b.header, b.chunks))
}

func parsePoint(t *testing.T, encoded []byte) (point g1.Point) {
	_, err := point.SetBytes(encoded)
	require.NoError(t, err)
	return point
}

func TestRejectsInvalidPointsAsReferenceDoes(t *testing.T) {
	loadReferenceSetup(t)
	codec, b := newCodec(t), newMutableBatch(t)
	for _, proof := range b.proofs {
		point := parsePoint(t, proof)
		for _, invalid := range g1test.ListInvalidEncodings(point) {
			copy(proof, invalid)
			b.requireRejection(t, codec)
		}
		copy(proof, encodePoint(point))
	}
	for row, valid := range b.header.Commitments {
		for _, invalid := range g1test.ListInvalidEncodings(parsePoint(t, valid)) {
			b.header.Commitments[row] = invalid
			b.requireRejection(t, codec)
		}
		b.header.Commitments[row] = valid
	}
	require.NoError(t, codec.VerifyBatch(b.header, b.chunks))
	require.True(t, verifyWithReference(b.header, b.chunks))
}

// An element plus the modulus satisfies the verification equation.
func TestRejectsUnreducedElementAsReferenceDoes(t *testing.T) {
	loadReferenceSetup(t)
	for _, offset := range []int{0, round.CellBytes - fr.Bytes} {
		b := newMutableBatch(t)
		element := b.cells[3][offset:][:fr.Bytes]
		new(big.Int).Add(new(big.Int).SetBytes(element), fr.Modulus()).FillBytes(element)
		b.requireRejection(t, newCodec(t))
	}
}

// Each pair of errors would cancel if its two cells had the same weight.
func TestRejectsErrorsThatCancelAsReferenceDoes(t *testing.T) {
	loadReferenceSetup(t)
	codec := newCodec(t)
	_, _, generator, _ := bls12381.Generators()
	// The cells share their column, their column and lane, their row, and both row and column.
	for _, pair := range [][2]int{{0, 1}, {0, 8}, {2, 11}, {12, 21}} {
		for _, offset := range append(g1test.ListTorsionPoints(), generator) {
			b := newMutableBatch(t)
			for _, index := range pair {
				copy(b.proofs[index], encodePoint(*new(g1.Point).Add(new(parsePoint(t, b.proofs[index])), &offset)))
				offset.Neg(&offset)
			}
			b.requireRejection(t, codec)
		}
		b, offset := newMutableBatch(t), fr.One()
		for _, index := range pair {
			for element := range slices.Chunk(b.cells[index], fr.Bytes) {
				value := new(fr.Element).SetBytes(element)
				copy(element, value.Add(value, &offset).Marshal())
			}
			offset.Neg(&offset)
		}
		b.requireRejection(t, codec)
	}
}

// Sparse and periodic rows have scalars that are 0, and proofs that are equal or at infinity.
func TestEncodeAndRebuildAgreeWithReference(t *testing.T) {
	loadReferenceSetup(t)
	codec, random := newCodec(t), round.PackRows(commitmenttest.GeneratePayload(7, round.RowPayloadBytes))[0]
	var rows [][]byte
	for _, byteCount := range []int{0, fr.Bytes, 1024, round.RowBytes / 2, round.RowBytes} {
		rows = append(rows, slices.Concat(random[:byteCount], make([]byte, round.RowBytes-byteCount)))
	}
	for _, periodBytes := range []int{fr.Bytes, round.CellBytes} {
		rows = append(rows, slices.Repeat(random[:periodBytes], round.RowBytes/periodBytes))
	}
	rows = append(rows, slices.Concat(slices.Repeat(random[:fr.Bytes], rowElementCount/2), make([]byte, round.RowBytes/2)))
	encoded, err := codec.EncodeBatch(rows)
	require.NoError(t, err)
	for index, row := range rows {
		expectedCommitment, err := ckzg.BlobToKZGCommitment((*ckzg.Blob)(row))
		require.NoError(t, err)
		require.Equal(t, expectedCommitment[:], encoded[index].Commitment, "row %d", index)
		cells, proofs, err := ckzg.ComputeCellsAndKZGProofs((*ckzg.Blob)(row))
		require.NoError(t, err)
		var chunks []round.Chunk
		for column, cell := range encoded[index].Cells {
			require.Equal(t, slices.Concat(cells[column][:], proofs[column][:]), cell, "row %d, column %d", index, column)
			chunks = append(chunks, round.Chunk{Column: column, Rows: round.RowRange{Count: 1}, Data: cell})
		}
		recovered, err := codec.RecoverStripe(chunks[round.DataColumnCount:], round.DataColumns())
		require.NoError(t, err)
		require.Equal(t, encoded[index].Cells[:round.DataColumnCount], recovered, "row %d", index)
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

func BenchmarkReferenceEncodeRow(b *testing.B) {
	loadReferenceSetup(b)
	blob := (*ckzg.Blob)(round.PackRows(commitmenttest.GeneratePayload(2, round.RowPayloadBytes))[0])
	for b.Loop() {
		_, err := ckzg.BlobToKZGCommitment(blob)
		require.NoError(b, err)
		_, _, err = ckzg.ComputeCellsAndKZGProofs(blob)
		require.NoError(b, err)
	}
}
