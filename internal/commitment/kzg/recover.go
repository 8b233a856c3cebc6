package kzg

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// Both the remainder I_k and the quotient q_k are polynomials in z_k of degree
// below 64. So the remainder and the proof of any column are one and the same
// linear combination of those of 64 known columns, and recovery never proves.

// minTransformTargets is the number of missing columns from which a
// transformDecoder is faster than a matrixDecoder. See journal/kzg-rebuild.md.
const minTransformTargets = 36

// decoder computes some columns from round.DataColumnCount known ones.
type decoder struct {
	cosets  *cosets
	known   []round.Chunk
	targets []int
	// weights[i][j] is the Lagrange coefficient of known[j] in targets[i].
	weights []fr.Vector
}

// newDecoder uses the lowest round.DataColumnCount columns of known.
func newDecoder(cosets *cosets, known []round.Chunk, targets []int) *decoder {
	known = slices.SortedFunc(slices.Values(known), func(a, b round.Chunk) int { return cmp.Compare(a.Column, b.Column) })
	d := &decoder{cosets: cosets, known: known[:round.DataColumnCount], targets: targets}
	denominators := make(fr.Vector, len(d.known))
	for index, chunk := range d.known {
		denominators[index] = d.computeNumerators(chunk.Column)[index]
	}
	inverses := fr.BatchInvert(denominators)
	for _, column := range targets {
		weights := d.computeNumerators(column)
		weights.Mul(weights, inverses)
		d.weights = append(d.weights, weights)
	}
	return d
}

// computeNumerators returns, for each known column j, the product of z_column -
// z_m over the other known columns m.
func (d *decoder) computeNumerators(column int) fr.Vector {
	factors, products := make(fr.Vector, len(d.known)), make(fr.Vector, len(d.known))
	prefix, suffix := fr.One(), fr.One()
	for index, chunk := range d.known {
		factors[index].Sub(&d.cosets.roots[column], &d.cosets.roots[chunk.Column])
		products[index] = prefix
		prefix.Mul(&prefix, &factors[index])
	}
	for index := range slices.Backward(factors) {
		products[index].Mul(&products[index], &suffix)
		suffix.Mul(&suffix, &factors[index])
	}
	return products
}

// recoverCells returns the cell of each target in one row.
func (d *decoder) recoverCells(rowIndex int) ([][]byte, error) {
	// coefficients[i][j] is coefficient i of the remainder of known[j].
	var coefficients [cellElementCount][round.DataColumnCount]fr.Element
	values := make(fr.Vector, cellElementCount)
	for knownIndex, chunk := range d.known {
		cell, _ := chunk.GetCell(rowIndex)
		if err := decodeCell(values, cell); err != nil {
			return nil, fmt.Errorf("cell of row %d, column %d: %w", chunk.Rows.First+rowIndex, chunk.Column, err)
		}
		d.cosets.interpolate(values, chunk.Column)
		for index := range values {
			coefficients[index][knownIndex] = values[index]
		}
	}
	cells := make([][]byte, len(d.targets))
	for target, column := range d.targets {
		for index := range values {
			values[index] = d.weights[target].InnerProduct(coefficients[index][:])
		}
		d.cosets.evaluate(values, column)
		cells[target] = appendCell(make([]byte, 0, round.CellBytes), values)
	}
	return cells, nil
}

// decodeProofs returns the proof of each known column in one row.
func (d *decoder) decodeProofs(rowIndex int) ([]bls12381.G1Affine, error) {
	points := make([]bls12381.G1Affine, len(d.known))
	for index, chunk := range d.known {
		_, proof := chunk.GetCell(rowIndex)
		if err := newTrustedDecoder(bytes.NewReader(proof)).Decode(&points[index]); err != nil {
			return nil, fmt.Errorf("proof of row %d, column %d: %w", chunk.Rows.First+rowIndex, chunk.Column, err)
		}
	}
	return points, nil
}

// proofDecoder computes the targets' proofs in one row from the known columns' proofs.
type proofDecoder interface {
	recoverProofs(known []bls12381.G1Affine) []bls12381.G1Jac
}

func newProofDecoder(d *decoder) proofDecoder {
	isTarget := func(chunk round.Chunk) bool { return slices.Contains(d.targets, chunk.Column) }
	if len(d.targets) >= minTransformTargets && !slices.ContainsFunc(d.known, isTarget) {
		return newTransformDecoder(d)
	}
	m := &matrixDecoder{window: chooseWindow(len(d.targets)), scalars: make([][]*recodedScalar, len(d.targets))}
	for target, weights := range d.weights {
		for index := range weights {
			m.scalars[target] = append(m.scalars[target], recodeScalar(&weights[index], m.window))
		}
	}
	return m
}

// matrixDecoder computes each proof as its Lagrange combination, at a cost
// proportional to the number of targets.
type matrixDecoder struct {
	// scalars holds the decoder's weights, recoded with window.
	scalars [][]*recodedScalar
	window  int
}

func (m *matrixDecoder) recoverProofs(known []bls12381.G1Affine) []bls12381.G1Jac {
	tables := computeMultiples(known, m.window)
	terms := make([]term, len(tables))
	proofs := make([]bls12381.G1Jac, len(m.scalars))
	for target := range proofs {
		for index := range terms {
			terms[index] = term{tables[index], m.scalars[target][index]}
		}
		proofs[target] = sumTerms(terms)
	}
	return proofs
}

// chooseWindow returns the window with the fewest point additions for a point
// that is multiplied by scalarCount full-size scalars.
func chooseWindow(scalarCount int) int {
	// A table entry costs about 2 additions, with its conversion to affine form.
	countAdditions := func(window int) int { return 2<<(window-2) + scalarCount*fr.Bits/(window+1) }
	window := proofWindow
	for countAdditions(window+1) < countAdditions(window) {
		window++
	}
	return window
}

// RecoverStripe implements commitment.Scheme.
func (s *Scheme) RecoverStripe(known []round.Chunk, missing round.ColumnSet) ([][]byte, error) {
	d := newDecoder(s.setup.cosets, known, missing.List())
	proofDecoder := newProofDecoder(d)
	recovered := make([][]byte, len(d.targets))
	for target := range recovered {
		recovered[target] = make([]byte, 0, len(known[0].Data))
	}
	for rowIndex := range known[0].Rows.Count {
		cells, err := d.recoverCells(rowIndex)
		if err != nil {
			return nil, err
		}
		knownProofs, err := d.decodeProofs(rowIndex)
		if err != nil {
			return nil, err
		}
		proofs := convertToAffine(proofDecoder.recoverProofs(knownProofs))
		for target := range recovered {
			proof := proofs[target].Bytes()
			recovered[target] = append(append(recovered[target], cells[target]...), proof[:]...)
		}
	}
	return recovered, nil
}

// RecoverRows implements commitment.Scheme.
func (s *Scheme) RecoverRows(known []round.Chunk) ([][]byte, error) {
	missing := round.DataColumns()
	for _, chunk := range known {
		missing.Remove(chunk.Column)
	}
	d := newDecoder(s.setup.cosets, known, missing.List())
	rows := make([][]byte, known[0].Rows.Count)
	for rowIndex := range rows {
		recovered, err := d.recoverCells(rowIndex)
		if err != nil {
			return nil, err
		}
		var cells [round.ColumnCount][]byte
		for _, chunk := range known {
			cells[chunk.Column], _ = chunk.GetCell(rowIndex)
		}
		for target, column := range d.targets {
			cells[column] = recovered[target]
		}
		rows[rowIndex] = slices.Concat(cells[:round.DataColumnCount]...)
	}
	return rows, nil
}
