package kzg

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// Windows that minimise the additions for tables and scalars together.
const (
	proofWindow      = 4
	commitmentWindow = 5
	columnWindow     = 5
)

var errPairing = errors.New("KZG proof is invalid")

// batch accumulates the two sides of the universal verification equation. With
// a random weight r for each cell, it is
//
//	e(sum r*proof, tau^64) = e(sum r*(commitment - I_k(tau) + z_k*proof), 1).
type batch struct {
	// rowWeights[row] is the sum of r over the row's cells.
	rowWeights []fr.Element
	// remainder holds the coefficients of the sum of r*I_k.
	remainder fr.Vector
	// proofSums[i] is the sum of r*proof over the cells of columns[i].
	proofSums []bls12381.G1Jac
	columns   []int
}

// VerifyBatch implements commitment.Scheme. It accepts an invalid batch with
// probability 2^-128.
func (s *Scheme) VerifyBatch(header *round.Header, chunks []round.Chunk) error {
	chunksByColumn := make(map[int][]round.Chunk, len(chunks))
	for _, chunk := range chunks {
		chunksByColumn[chunk.Column] = append(chunksByColumn[chunk.Column], chunk)
	}
	b := &batch{rowWeights: make([]fr.Element, header.RowCount()), remainder: make(fr.Vector, cellElementCount)}
	for column, columnChunks := range chunksByColumn {
		if err := b.addColumn(s.setup.cosets, column, columnChunks); err != nil {
			return fmt.Errorf("column %d: %w", column, err)
		}
	}
	return s.checkEquation(header, b)
}

func (b *batch) addColumn(cosets *cosets, column int, chunks []round.Chunk) error {
	values, valueSum := make(fr.Vector, cellElementCount), make(fr.Vector, cellElementCount)
	var proofs []bls12381.G1Affine
	var terms []term
	for _, chunk := range chunks {
		for index := range chunk.Rows.Count {
			row := chunk.Rows.First + index
			cell, encodedProof := chunk.GetCell(index)
			if err := decodeCell(values, cell); err != nil {
				return fmt.Errorf("cell of row %d: %w", row, err)
			}
			proof, err := decodePoint(encodedProof)
			if err != nil {
				return fmt.Errorf("proof of row %d: %w", row, err)
			}
			weight := drawWeight()
			values.ScalarMul(values, &weight)
			valueSum.Add(valueSum, values)
			b.rowWeights[row].Add(&b.rowWeights[row], &weight)
			proofs, terms = append(proofs, proof), append(terms, term{scalar: recodeScalar(&weight, proofWindow)})
		}
	}
	cosets.interpolate(valueSum, column)
	b.remainder.Add(b.remainder, valueSum)
	for index, point := range computeMultiples(proofs, proofWindow) {
		terms[index].point = point
	}
	b.proofSums, b.columns = append(b.proofSums, sumTerms(terms)), append(b.columns, column)
	return nil
}

// drawWeight returns one of 2^128 distinct scalars, uniformly. They have the
// form low + high*lambda with 64-bit halves, which needs only 64 doublings.
func drawWeight() fr.Element {
	var random [16]byte
	_, _ = rand.Read(random[:]) // crypto/rand.Read never returns an error.
	low, weight := fr.NewElement(binary.LittleEndian.Uint64(random[:])), fr.NewElement(binary.LittleEndian.Uint64(random[8:]))
	return *weight.Mul(&weight, lambdaElement).Add(&weight, &low)
}

func (s *Scheme) checkEquation(header *round.Header, b *batch) error {
	terms := make([]term, 0, cellElementCount+len(b.columns)+len(b.rowWeights))
	for row := range b.rowWeights {
		if weight := &b.rowWeights[row]; !weight.IsZero() {
			point, err := s.loadCommitment(header.Commitments[row])
			if err != nil {
				return fmt.Errorf("commitment of row %d: %w", row, err)
			}
			terms = append(terms, term{point, recodeScalar(weight, commitmentWindow)})
		}
	}
	for index, coefficient := range b.remainder {
		terms = append(terms, term{s.setup.powers[index], recodeScalar(coefficient.Neg(&coefficient), setupWindow)})
	}
	var negatedProofSum bls12381.G1Jac
	for index, point := range computeMultiples(convertToAffine(b.proofSums), columnWindow) {
		terms = append(terms, term{point, recodeScalar(&s.setup.cosets.roots[b.columns[index]], columnWindow)})
		negatedProofSum.SubAssign(&b.proofSums[index])
	}
	lines := s.setup.lines // A copy: the Miller loop overwrites its lines.
	isValid, err := bls12381.PairingCheckFixedQ(convertToAffine([]bls12381.G1Jac{sumTerms(terms), negatedProofSum}), lines[:])
	if err == nil && !isValid {
		return errPairing
	}
	return err
}

func (s *Scheme) loadCommitment(encoded []byte) (multiples, error) {
	if len(encoded) != pointBytes {
		return nil, fmt.Errorf("%d bytes, expected %d", len(encoded), pointBytes)
	}
	key := [pointBytes]byte(encoded)
	if table, isCached := s.commitments.Get(key); isCached {
		return table, nil
	}
	point, err := decodePoint(encoded)
	if err != nil {
		return nil, err
	}
	table := computeMultiples([]bls12381.G1Affine{point}, commitmentWindow)[0]
	s.commitments.Add(key, table)
	return table, nil
}

// decodePoint decompresses pointBytes bytes and checks that the point is in G1.
func decodePoint(encoded []byte) (point bls12381.G1Affine, err error) {
	_, err = point.SetBytes(encoded)
	return point, err
}
