package kzg

import (
	"fmt"
	"slices"

	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Both the remainder I_k and the quotient q_k are polynomials in z_k of degree
// below 64. So the remainder and the proof of any column are one and the same
// linear combination of those of 64 known columns, and recovery never proves.

// rowCells holds the cells of one row without their proofs, indexed by column.
type rowCells [round.ColumnCount][]byte

// decoder computes the target columns from round.DataColumnCount source columns.
// It is immutable.
type decoder struct {
	cosets           *cosets
	sources, targets []int
	// weights[i][j] is the Lagrange coefficient of sources[j] in targets[i].
	weights []fr.Vector
	// isEncoding is set if the sources are the data columns and the targets all others.
	isEncoding bool
}

// newDecoder uses the lowest round.DataColumnCount columns of known as sources.
func newDecoder(cosets *cosets, known, targets round.ColumnSet) *decoder {
	d := &decoder{cosets: cosets, sources: known.List()[:round.DataColumnCount], targets: targets.List()}
	d.isEncoding = known == round.DataColumns() && targets == round.AllColumns().Subtract(known)
	denominators := make(fr.Vector, len(d.sources))
	for index, column := range d.sources {
		denominators[index] = d.computeNumerators(column)[index]
	}
	inverses := fr.BatchInvert(denominators)
	for _, column := range d.targets {
		weights := d.computeNumerators(column)
		weights.Mul(weights, inverses)
		d.weights = append(d.weights, weights)
	}
	return d
}

// computeNumerators returns, for each source j, the product of z_column - z_m
// over the other sources m.
func (d *decoder) computeNumerators(column int) fr.Vector {
	factors, products := make(fr.Vector, len(d.sources)), make(fr.Vector, len(d.sources))
	prefix, suffix := fr.One(), fr.One()
	for index, source := range d.sources {
		factors[index].Sub(&d.cosets.roots[column], &d.cosets.roots[source])
		products[index] = prefix
		prefix.Mul(&prefix, &factors[index])
	}
	for index := range slices.Backward(factors) {
		products[index].Mul(&products[index], &suffix)
		suffix.Mul(&suffix, &factors[index])
	}
	return products
}

// recoverCells sets the targets' cells from the sources' cells. It returns the
// remainders of both, divided by cellScale and indexed by column.
func (d *decoder) recoverCells(cells *rowCells) ([]fr.Vector, error) {
	remainders := make([]fr.Vector, round.ColumnCount)
	// coefficients[i][j] is coefficient i of the remainder of sources[j].
	var coefficients [cellElementCount][round.DataColumnCount]fr.Element
	for source, column := range d.sources {
		timeslice.YieldIfExpired()
		remainders[column] = make(fr.Vector, cellElementCount)
		if err := decodeCell(remainders[column], cells[column]); err != nil {
			return nil, fmt.Errorf("cell of column %d: %w", column, err)
		}
		d.cosets.interpolate(remainders[column], column)
		for index, coefficient := range remainders[column] {
			coefficients[index][source] = coefficient
		}
	}
	var extended [cellElementCount]fr.Vector
	for index := range extended {
		timeslice.YieldIfExpired()
		extended[index] = d.extendValues(coefficients[index][:])
	}
	values := make(fr.Vector, cellElementCount)
	for target, column := range d.targets {
		timeslice.YieldIfExpired()
		for index := range values {
			values[index] = extended[index][target]
		}
		remainders[column] = slices.Clone(values)
		d.cosets.evaluate(values, column)
		cells[column] = encodeCell(values)
	}
	return remainders, nil
}

// extendValues returns a polynomial's values at the targets' roots from its
// values at the sources' roots, which it may overwrite.
func (d *decoder) extendValues(values fr.Vector) fr.Vector {
	if d.isEncoding {
		// The roots of the data columns are the coset of cell 0, and the others that of cell 1.
		d.cosets.interpolate(values, 0)
		d.cosets.evaluate(values, 1)
		return values
	}
	extended := make(fr.Vector, len(d.targets))
	for target := range extended {
		extended[target] = d.weights[target].InnerProduct(values)
	}
	return extended
}

// recoverRow returns the known and the target cells of one row of known, and the sources' proofs.
func (d *decoder) recoverRow(known []round.Chunk, rowIndex int) (cells *rowCells, sourceProofs [][]byte, err error) {
	cells = new(rowCells)
	var proofs [round.ColumnCount][]byte
	for _, chunk := range known {
		cells[chunk.Column], proofs[chunk.Column] = chunk.GetCell(rowIndex)
	}
	for _, column := range d.sources {
		sourceProofs = append(sourceProofs, proofs[column])
	}
	_, err = d.recoverCells(cells)
	if err != nil {
		return nil, nil, fmt.Errorf("row %d: %w", known[0].Rows.First+rowIndex, err)
	}
	return cells, sourceProofs, nil
}

// recoverProofs returns the targets' proofs in one row.
func (d *decoder) recoverProofs(sourceProofs []g1.Point) []g1.Point {
	tables := g1.NewTables(sourceProofs, g1.ChooseWindow(len(d.targets)))
	lists := make([][]g1.Term, len(d.targets))
	for target, weights := range d.weights {
		lists[target] = g1.NewTerms(tables, weights)
	}
	return g1.SumTerms(lists...)
}

func collectColumns(chunks []round.Chunk) (columns round.ColumnSet) {
	for _, chunk := range chunks {
		columns.Add(chunk.Column)
	}
	return columns
}

// RecoverStripe implements commitment.Scheme.
func (s *Scheme) RecoverStripe(known []round.Chunk, missing round.ColumnSet) ([][]byte, error) {
	d := newDecoder(s.setup.cosets, collectColumns(known), missing)
	recovered := make([][]byte, len(d.targets))
	for target := range recovered {
		recovered[target] = make([]byte, 0, len(known[0].Data))
	}
	for rowIndex := range known[0].Rows.Count {
		cells, encodedProofs, err := d.recoverRow(known, rowIndex)
		if err != nil {
			return nil, err
		}
		sourceProofs, err := g1.DecodeTrustedPoints(encodedProofs)
		if err != nil {
			return nil, fmt.Errorf("proof of row %d: %w", known[0].Rows.First+rowIndex, err)
		}
		for target, proof := range d.recoverProofs(sourceProofs) {
			recovered[target] = append(append(recovered[target], cells[d.targets[target]]...), encodePoint(proof)...)
		}
	}
	return recovered, nil
}

// RecoverRows implements commitment.Scheme.
func (s *Scheme) RecoverRows(known []round.Chunk) ([][]byte, error) {
	columns := collectColumns(known)
	d := newDecoder(s.setup.cosets, columns, round.DataColumns().Subtract(columns))
	rows := make([][]byte, known[0].Rows.Count)
	for rowIndex := range rows {
		cells, _, err := d.recoverRow(known, rowIndex)
		if err != nil {
			return nil, err
		}
		rows[rowIndex] = slices.Concat(cells[:round.DataColumnCount]...)
	}
	return rows, nil
}
