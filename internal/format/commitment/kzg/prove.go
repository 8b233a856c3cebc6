package kzg

import (
	"fmt"
	"slices"
	"sync"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// proverWindow gives the prover 101 MB of tables. See journal/decisions/kzg-encoding.md.
const proverWindow = 8

// prover computes all proofs of a row by the FK20 method. It is immutable.
//
// Let H_s be the commitment to p divided by X^(64s), without the remainder. H_0
// is the row's commitment, and the proof of column k is the sum of
// z_k^(s-1)*H_s over s from 1 to 63. H is a sum of 64 convolutions, one for each
// offset j, of the coefficients 64m+j of p with the powers tau^(64m+j) in reverse
// order. The FFT of those coefficients at z_k is coefficient j of I_k.
type prover struct {
	cosets *cosets
	// extension computes the other columns from the data columns.
	extension *decoder
	// tables[k][j] is for the FFT at z_k of the reversed powers with offset j.
	tables [round.ColumnCount][]g1.Table
}

var loadProver = sync.OnceValues(newProver)

func newProver() (*prover, error) {
	cosets, err := newCosets()
	if err != nil {
		return nil, err
	}
	powers, err := decodePowers(rowElementCount)
	if err != nil {
		return nil, err
	}
	bases := make([][cellElementCount]g1.Point, round.ColumnCount)
	for offset := range cellElementCount {
		values := make([]g1.Point, round.ColumnCount)
		for index := range round.DataColumnCount {
			values[negateExponent(index)] = powers[index*cellElementCount+offset]
		}
		for exponent, point := range cosets.transformPoints(values) {
			bases[getExponent(exponent)][offset] = point
		}
	}
	p := &prover{cosets: cosets, extension: newDecoder(cosets, round.DataColumns(), round.AllColumns().Subtract(round.DataColumns()))}
	for column := range p.tables {
		p.tables[column] = g1.NewTables(bases[column][:], proverWindow)
	}
	return p, nil
}

// EncodeRow implements commitment.Scheme.
func (*Scheme) EncodeRow(row []byte) (encoded commitment.EncodedRow, err error) {
	if len(row) != round.RowBytes {
		return encoded, fmt.Errorf("row has %d bytes, expected %d", len(row), round.RowBytes)
	}
	p, err := loadProver()
	if err != nil {
		return encoded, fmt.Errorf("load KZG proving setup: %w", err)
	}
	var cells rowCells
	for column := range round.DataColumnCount {
		cells[column] = row[column*round.CellBytes:][:round.CellBytes]
	}
	remainders, err := p.extension.recoverCells(&cells)
	if err != nil {
		return encoded, err
	}
	rowCommitment, proofs := p.computeProofs(remainders)
	encoded.Commitment = encodePoint(rowCommitment)
	for column, cell := range cells {
		encoded.Cells[column] = slices.Concat(cell, encodePoint(proofs[getExponent(column)]))
	}
	return encoded, nil
}

// computeProofs returns the proofs indexed by exponent. It overwrites remainders.
func (p *prover) computeProofs(remainders []fr.Vector) (rowCommitment g1.Point, proofs []g1.Point) {
	// The inverse FFT is the FFT of the values in reverse order, divided by their number.
	scale := new(fr.Element).Div(cellScale, new(fr.NewElement(round.ColumnCount)))
	lists := make([][]g1.Term, round.ColumnCount)
	for column, remainder := range remainders {
		remainder.ScalarMul(remainder, scale)
		lists[column] = g1.NewTerms(p.tables[column], remainder)
	}
	values := make([]g1.Point, round.ColumnCount)
	for column, sum := range g1.SumTerms(lists...) {
		values[negateExponent(getExponent(column))] = sum
	}
	quotients := p.cosets.transformPoints(values)
	coefficients := make([]g1.Point, round.ColumnCount)
	copy(coefficients, quotients[1:round.DataColumnCount])
	return quotients[0], p.cosets.transformPoints(coefficients)
}
