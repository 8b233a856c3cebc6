package kzg

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/timeslice"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Windows that minimise the additions for tables and scalars together.
const (
	proofWindow      = 4
	commitmentWindow = 5
)

// Up to maxDirectCells, plus maxDirectCellsPerColumn for each column, it is faster to
// multiply each proof by z_k than to sum the proofs of each column first.
const (
	maxDirectCells          = 8
	maxDirectCellsPerColumn = 2
)

var errPairing = errors.New("KZG proof is invalid")

// batch accumulates the two sides of the universal verification equation. With
// a random weight r for each cell, it is
//
//	e(sum r*proof, tau^64) = e(sum r*(commitment - I_k(tau) + z_k*proof), 1).
type batch struct {
	// rowWeights[row] is the sum of r over the row's cells.
	rowWeights fr.Vector
	// remainder holds the coefficients of the sum of r*I_k, divided by cellScale.
	remainder fr.Vector
	// proofs and weights have one entry for each cell, column after column.
	proofs  [][]byte
	weights fr.Vector
	// roots and cellCounts have one entry for each column.
	roots      fr.Vector
	cellCounts []int
	// values and valueSum are temporary values of addColumn.
	values, valueSum fr.Vector
}

// VerifyBatch implements commitment.Scheme. It checks the encoding and the
// subgroup of every point deterministically, and accepts a batch with a wrong
// cell or proof with probability 2^-128.
func (s *Scheme) VerifyBatch(header *round.Header, chunks []round.Chunk) error {
	chunksByColumn := make(map[int][]round.Chunk, len(chunks))
	for _, chunk := range chunks {
		chunksByColumn[chunk.Column] = append(chunksByColumn[chunk.Column], chunk)
	}
	b := &batch{
		rowWeights: make(fr.Vector, header.RowCount()), remainder: make(fr.Vector, cellElementCount),
		values: make(fr.Vector, cellElementCount), valueSum: make(fr.Vector, cellElementCount),
	}
	for column, columnChunks := range chunksByColumn {
		if err := b.addColumn(s.setup.cosets, column, columnChunks); err != nil {
			return fmt.Errorf("column %d: %w", column, err)
		}
	}
	proofs, err := g1.DecodePoints(b.proofs)
	if err != nil {
		return fmt.Errorf("proof: %w", err)
	}
	commitmentTerms, err := s.listCommitmentTerms(header, b.rowWeights)
	if err != nil {
		return fmt.Errorf("commitment: %w", err)
	}
	left, rootTerms := b.weighProofs(proofs)
	b.remainder.ScalarMul(b.remainder, new(fr.Element).Neg(cellScale))
	return s.checkPairings(left, g1.SumLists(commitmentTerms, rootTerms, g1.NewTerms(s.setup.powers, b.remainder)))
}

func (b *batch) addColumn(cosets *cosets, column int, chunks []round.Chunk) error {
	values, valueSum := b.values, b.valueSum
	clear(valueSum)
	cellCount := 0
	for _, chunk := range chunks {
		for index := range chunk.Rows.Count {
			timeslice.YieldIfExpired()
			row := chunk.Rows.First + index
			cell, proof := chunk.GetCell(index)
			if err := decodeCell(values, cell); err != nil {
				return fmt.Errorf("cell of row %d: %w", row, err)
			}
			weight := drawWeight()
			values.ScalarMul(values, &weight)
			valueSum.Add(valueSum, values)
			b.rowWeights[row].Add(&b.rowWeights[row], &weight)
			b.proofs, b.weights = append(b.proofs, proof), append(b.weights, weight)
		}
		cellCount += chunk.Rows.Count
	}
	cosets.interpolate(valueSum, column)
	b.remainder.Add(b.remainder, valueSum)
	b.roots, b.cellCounts = append(b.roots, cosets.roots[column]), append(b.cellCounts, cellCount)
	return nil
}

// drawWeight returns one of 2^128 distinct scalars, uniformly.
func drawWeight() fr.Element {
	var random [16]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	return g1.JoinHalves(int64(binary.LittleEndian.Uint64(random[:])), int64(binary.LittleEndian.Uint64(random[8:])))
}

// weighProofs returns the sum of r*proof, and terms whose sum is that of r*z_k*proof.
func (b *batch) weighProofs(proofs []g1.Point) (sum g1.Point, rootTerms []g1.Term) {
	tables := g1.NewTables(proofs, proofWindow)
	terms := g1.NewTerms(tables, b.weights)
	if len(proofs) > maxDirectCells+maxDirectCellsPerColumn*len(b.roots) {
		return b.weighColumnSums(terms)
	}
	products := make(fr.Vector, 0, len(proofs))
	for index, cellCount := range b.cellCounts {
		for range cellCount {
			products = append(products, *new(fr.Element).Mul(&b.weights[len(products)], &b.roots[index]))
		}
	}
	return g1.SumLists(terms), g1.NewTerms(tables, products)
}

// weighColumnSums is weighProofs for the terms r*proof. It applies the full-size factor z_k once a column.
func (b *batch) weighColumnSums(terms []g1.Term) (sum g1.Point, rootTerms []g1.Term) {
	lists := make([][]g1.Term, len(b.cellCounts))
	for index, cellCount := range b.cellCounts {
		lists[index], terms = terms[:cellCount], terms[cellCount:]
	}
	columnSums := g1.SumTerms(lists...)
	var total bls12381.G1Jac
	for index := range columnSums {
		total.AddMixed(&columnSums[index])
	}
	return *sum.FromJacobian(&total), g1.NewTerms(g1.NewTables(columnSums, proofWindow), b.roots)
}

// listCommitmentTerms returns weight*commitment for each row whose weight is not 0.
func (s *Scheme) listCommitmentTerms(header *round.Header, rowWeights fr.Vector) (terms []g1.Term, err error) {
	var uncached [][]byte
	var uncachedWeights fr.Vector
	for row, weight := range rowWeights {
		if weight.IsZero() {
			continue
		}
		if table, isCached := s.commitments.Get(string(header.Commitments[row])); isCached {
			terms = append(terms, g1.Term{Table: table, Scalar: g1.NewScalar(&weight)})
		} else {
			uncached, uncachedWeights = append(uncached, header.Commitments[row]), append(uncachedWeights, weight)
		}
	}
	points, err := g1.DecodePoints(uncached)
	if err != nil {
		return nil, err
	}
	tables := g1.NewTables(points, commitmentWindow)
	for index, table := range tables {
		s.commitments.Add(string(uncached[index]), slices.Clone(table)) // The tables share one array.
	}
	return append(terms, g1.NewTerms(tables, uncachedWeights)...), nil
}

// checkPairings fails unless e(left, tau^64) = e(right, 1).
func (s *Scheme) checkPairings(left, right g1.Point) error {
	product, err := s.setup.pairing.ComputeProduct([2]g1.Point{right, *left.Neg(&left)})
	if err == nil && !product.IsOne() {
		return errPairing
	}
	return err
}
