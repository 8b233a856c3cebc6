//go:build cgo

package kzg

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/commitmenttest"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1/g1test"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/testing/longtest"
)

var mutationPassCount = flag.Int("mutation-passes", 1, "passes of TestMutatedBatchesAgreeWithReference over all shapes and mutations")

// referenceRow is a row that c-kzg-4844 encoded.
type referenceRow struct {
	commitment ckzg.KZGCommitment
	cells      [round.ColumnCount]ckzg.Cell
	proofs     [round.ColumnCount]ckzg.KZGProof
}

// encodeDegenerateRows returns a random row and its negation, whose points are opposite;
// the rows 0 and 1, whose proofs are at infinity; and X^64, whose proofs are all the generator.
func encodeDegenerateRows(t *testing.T) []referenceRow {
	cosets, err := newCosets()
	require.NoError(t, err)
	random := round.PackRows(commitmenttest.GeneratePayload(9, round.RowPayloadBytes))[0]
	getRandom := func(index int) *fr.Element { return new(fr.Element).SetBytes(random[index*fr.Bytes:][:fr.Bytes]) }
	var rows []referenceRow
	for _, getElement := range []func(int) *fr.Element{
		getRandom,
		func(index int) *fr.Element { return new(fr.Element).Neg(getRandom(index)) },
		func(int) *fr.Element { return new(fr.Element) },
		func(int) *fr.Element { return new(fr.One()) },
		func(index int) *fr.Element { return &cosets.roots[index/cellElementCount] },
	} {
		var blob ckzg.Blob
		for index := range rowElementCount {
			copy(blob[index*fr.Bytes:], getElement(index).Marshal())
		}
		var row referenceRow
		row.commitment, err = ckzg.BlobToKZGCommitment(&blob)
		require.NoError(t, err)
		row.cells, row.proofs, err = ckzg.ComputeCellsAndKZGProofs(&blob)
		require.NoError(t, err)
		rows = append(rows, row)
	}
	return rows
}

// drawBatch returns a valid batch. Its rows, and often its columns, repeat.
func drawBatch(random *rand.Rand, rows []referenceRow, chunkCount, rowCount int) (b mutableBatch) {
	first := random.IntN(len(rows))
	rows = rows[first:][:1+random.IntN(len(rows)-first)]
	b.header = &round.Header{}
	drawn := make([]*referenceRow, rowCount)
	for index := range drawn {
		drawn[index] = &rows[random.IntN(len(rows))]
		b.header.Commitments = append(b.header.Commitments, slices.Clone(drawn[index].commitment[:]))
	}
	columnCount := []int{2, round.ColumnCount, round.ColumnCount}[random.IntN(3)]
	for range chunkCount {
		chunk := round.Chunk{Column: random.IntN(columnCount), Rows: round.RowRange{Count: rowCount}}
		for _, row := range drawn {
			chunk.Data = append(append(chunk.Data, row.cells[chunk.Column][:]...), row.proofs[chunk.Column][:]...)
		}
		for index := range rowCount {
			cell, proof := chunk.GetCell(index)
			b.cells, b.proofs = append(b.cells, cell), append(b.proofs, proof)
		}
		b.chunks = append(b.chunks, chunk)
	}
	return b
}

// listPointMutations returns edits of a batch's proofs or commitments, which are in random order.
func listPointMutations(t *testing.T, random *rand.Rand) []func(points [][]byte) {
	torsionPoints := g1test.ListTorsionPoints()
	_, _, generator, _ := bls12381.Generators()
	addOffset := func(encoded []byte, offset g1.Point) {
		copy(encoded, encodePoint(*offset.Add(&offset, new(parsePoint(t, encoded)))))
	}
	addOpposite := func(points [][]byte, offset g1.Point) {
		for _, encoded := range points[:min(2, len(points))] {
			addOffset(encoded, offset)
			offset.Neg(&offset)
		}
	}
	return []func([][]byte){
		func(points [][]byte) { points[0][0] ^= 0x20 },
		func(points [][]byte) { points[0][random.IntN(pointBytes)] ^= 1 << random.IntN(8) },
		func(points [][]byte) { copy(points[0], points[len(points)-1]) },
		func(points [][]byte) { copy(points[0], encodePoint(g1.Point{})) },
		func(points [][]byte) {
			for _, encoded := range points {
				copy(encoded, encodePoint(g1.Point{}))
			}
		},
		func(points [][]byte) { addOffset(points[0], torsionPoints[random.IntN(len(torsionPoints))]) },
		func(points [][]byte) {
			addOffset(points[0], *new(g1.Point).Add(&torsionPoints[0], &torsionPoints[1+random.IntN(4)]))
		},
		func(points [][]byte) { addOpposite(points, torsionPoints[0]) },
		func(points [][]byte) { addOpposite(points, generator) },
		// The sum has the same x modulo p, unless it carries into the flags.
		func(points [][]byte) { addInteger(points[0], fp.Modulus()) },
	}
}

func addInteger(encoded []byte, addend *big.Int) {
	new(big.Int).Add(new(big.Int).SetBytes(encoded), addend).FillBytes(encoded)
}

// listCellMutations returns edits of a batch's cells, which are in random order.
func listCellMutations(random *rand.Rand) []func(cells [][]byte) {
	drawOffset := func() int { return random.IntN(cellElementCount) * fr.Bytes }
	return []func([][]byte){
		func([][]byte) {},
		func(cells [][]byte) { copy(cells[0], cells[len(cells)-1]) },
		func(cells [][]byte) { addInteger(cells[0][drawOffset():][:fr.Bytes], fr.Modulus()) },
		func(cells [][]byte) {
			offset, difference := drawOffset(), fr.One()
			for _, cell := range cells[:min(2, len(cells))] {
				value := new(fr.Element).SetBytes(cell[offset:][:fr.Bytes])
				copy(cell[offset:], value.Add(value, &difference).Marshal())
				difference.Neg(&difference)
			}
		},
	}
}

// Some mutations leave a degenerate batch valid, so only the reference knows the verdict.
func TestMutatedBatchesAgreeWithReference(t *testing.T) {
	loadReferenceSetup(t)
	codec, rows, random := newCodec(t), encodeDegenerateRows(t), rand.New(rand.NewPCG(7, 8))
	// Cells and columns lie on both sides of one vector. Later passes exceed one shared inversion.
	shapes := [][2]int{{1, 1}, {2, 1}, {1, 7}, {1, 8}, {1, 9}, {9, 2}, {12, 8}}
	pointMutations, verdictCounts := listPointMutations(t, random), map[bool]int{}
	for pass := range *mutationPassCount {
		if pass == 1 {
			shapes = append(shapes, [2]int{1, 48}, [2]int{128, 1}, [2]int{1, round.RowCountLimit}, [2]int{130, 8})
		}
		for _, shape := range shapes {
			for target, mutations := range [][]func([][]byte){pointMutations, pointMutations, listCellMutations(random)} {
				for index, mutate := range mutations {
					b := drawBatch(random, rows, shape[0], shape[1])
					items := [][][]byte{b.proofs, slices.Clone(b.header.Commitments), b.cells}[target]
					random.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
					mutate(items)
					expected := verifyWithReference(b.header, b.chunks)
					require.Equal(t, expected, codec.VerifyBatch(b.header, b.chunks) == nil, "pass %d, shape %v, target %d, mutation %d", pass, shape, target, index)
					verdictCounts[expected]++
				}
			}
		}
	}
	t.Logf("%d batches are valid and %d invalid", verdictCounts[true], verdictCounts[false])
	require.Greater(t, 10*verdictCounts[true], verdictCounts[false])
}

// A process selects its backend at its start.
func TestMutatedBatchesOnOtherBackends(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	if runtime.GOARCH != "amd64" {
		t.Skip("only amd64 has several backends")
	}
	for _, feature := range []string{"avx512f", "avx2"} {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestMutatedBatchesAgreeWithReference$", fmt.Sprint("-mutation-passes=", *mutationPassCount))
		command.Env = append(os.Environ(), "GODEBUG=cpu."+feature+"=off")
		output, err := command.CombinedOutput()
		require.NoError(t, err, "without %s: %s", feature, output)
	}
}
