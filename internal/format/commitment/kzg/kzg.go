// Package kzg is the EIP-7594 commitment scheme under Ethereum's trusted setup.
//
// The first EncodeRow builds the prover's tables. Verification and recovery need
// only 66 points of the setup. Everything runs on the calling goroutine.
//
// Notation: a row is a polynomial p of degree below 4096. Cell k holds the
// values of p on the coset h_k*G, where G is the group of 64th roots of unity.
// With z_k = h_k^64, p = q_k*(X^64 - z_k) + I_k: the cell determines the
// remainder I_k, and the proof is the commitment to the quotient q_k.
package kzg

import (
	"fmt"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// Name is the scheme's name in the network file.
const Name = "kzg"

const (
	pointBytes = g1.PointBytes
	// commitmentCacheSize holds four rounds of the largest size, in under 2 MB.
	commitmentCacheSize = 4 * round.RowCountLimit
)

// Scheme implements commitment.Scheme.
type Scheme struct {
	setup *verificationSetup
	// commitments caches the decompressed commitments of recent rounds.
	commitments *lru.Cache[string, g1.Table]
}

// New returns the scheme. The first call in a process takes a few milliseconds.
func New() (*Scheme, error) {
	setup, err := loadVerificationSetup()
	if err != nil {
		return nil, fmt.Errorf("load KZG verification setup: %w", err)
	}
	commitments, err := lru.New[string, g1.Table](commitmentCacheSize)
	if err != nil {
		return nil, fmt.Errorf("create commitment cache: %w", err)
	}
	return &Scheme{setup: setup, commitments: commitments}, nil
}

// Name implements commitment.Scheme.
func (*Scheme) Name() string { return Name }

// ProofBytes implements commitment.Scheme.
func (*Scheme) ProofBytes() int { return pointBytes }

func encodePoint(point g1.Point) []byte {
	encoded := point.Bytes()
	return encoded[:]
}
