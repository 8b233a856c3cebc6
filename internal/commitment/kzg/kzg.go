// Package kzg is the EIP-7594 commitment scheme under Ethereum's trusted setup.
//
// Proving uses go-eth-kzg, whose setup takes seconds to load and is loaded by
// the first EncodeRow. Verification and recovery are built on gnark-crypto and
// need only 66 embedded points. They run on the calling goroutine alone.
//
// Notation: a row is a polynomial p of degree below 4096. Cell k holds the
// values of p on the coset h_k*G, where G is the group of 64th roots of unity.
// With z_k = h_k^64, p = q_k*(X^64 - z_k) + I_k: the cell determines the
// remainder I_k, and the proof is the commitment to the quotient q_k.
package kzg

import (
	"fmt"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	goethkzg "github.com/crate-crypto/go-eth-kzg"
	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// Name is the scheme's name in the network file.
const Name = "kzg"

const (
	pointBytes = bls12381.SizeOfG1AffineCompressed
	// commitmentCacheSize holds four rounds of the largest size, in about 1 MB.
	commitmentCacheSize = 4 * round.RowCountLimit
)

var loadProver = sync.OnceValues(goethkzg.NewContext4096Secure)

// Scheme implements commitment.Scheme.
type Scheme struct {
	setup *verificationSetup
	// commitments caches the decompressed commitments of recent rounds.
	commitments *lru.Cache[[pointBytes]byte, multiples]
}

// New returns the scheme. The first call in a process takes a few milliseconds.
func New() (*Scheme, error) {
	setup, err := loadVerificationSetup()
	if err != nil {
		return nil, fmt.Errorf("load KZG verification setup: %w", err)
	}
	commitments, err := lru.New[[pointBytes]byte, multiples](commitmentCacheSize)
	if err != nil {
		return nil, fmt.Errorf("create commitment cache: %w", err)
	}
	return &Scheme{setup: setup, commitments: commitments}, nil
}

// Name implements commitment.Scheme.
func (*Scheme) Name() string { return Name }

// ProofBytes implements commitment.Scheme.
func (*Scheme) ProofBytes() int { return pointBytes }

// EncodeRow implements commitment.Scheme.
func (*Scheme) EncodeRow(row []byte) (commitment.EncodedRow, error) {
	var encoded commitment.EncodedRow
	if len(row) != round.RowBytes {
		return encoded, fmt.Errorf("row has %d bytes, expected %d", len(row), round.RowBytes)
	}
	prover, err := loadProver()
	if err != nil {
		return encoded, fmt.Errorf("load KZG proving setup: %w", err)
	}
	const goroutineCount = 1 // Callers encode rows in parallel.
	rowCommitment, err := prover.BlobToKZGCommitment((*goethkzg.Blob)(row), goroutineCount)
	if err != nil {
		return encoded, fmt.Errorf("commit to row: %w", err)
	}
	cells, proofs, err := prover.ComputeCellsAndKZGProofs((*goethkzg.Blob)(row), goroutineCount)
	if err != nil {
		return encoded, fmt.Errorf("prove row: %w", err)
	}
	encoded.Commitment = rowCommitment[:]
	for column := range encoded.Cells {
		encoded.Cells[column] = slices.Concat(cells[column][:], proofs[column][:])
	}
	return encoded, nil
}
