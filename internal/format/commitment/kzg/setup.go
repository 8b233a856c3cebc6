package kzg

import (
	"bytes"
	_ "embed"
	"fmt"
	"slices"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/cobalt-relay/colonnade/internal/format/commitment/kzg/g1"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// trustedSetup holds compressed points of Ethereum's trusted setup: tau^0 to
// tau^4095 in G1, then 1 and tau^64 in G2.
//
//go:embed trusted_setup.bin
var trustedSetup []byte

const (
	rowElementCount = round.DataColumnCount * cellElementCount
	// setupWindow gives the first 64 powers of tau 786 KB of tables.
	setupWindow = 8
)

// verificationSetup is immutable.
type verificationSetup struct {
	// powers[i] is the table of tau^i in G1.
	powers []g1.Table
	// pairing has the fixed points 1 and tau^64 of G2.
	pairing *g1.Pairing
	cosets  *cosets
}

var loadVerificationSetup = sync.OnceValues(parseVerificationSetup)

func parseVerificationSetup() (*verificationSetup, error) {
	powers, err := decodePowers(cellElementCount)
	if err != nil {
		return nil, err
	}
	cosets, err := newCosets()
	if err != nil {
		return nil, err
	}
	var fixed [2]bls12381.G2Affine
	decoder := bls12381.NewDecoder(bytes.NewReader(trustedSetup[rowElementCount*pointBytes:]), bls12381.NoSubgroupChecks())
	for index := range fixed {
		if err := decoder.Decode(&fixed[index]); err != nil {
			return nil, fmt.Errorf("G2 point %d: %w", index, err)
		}
	}
	return &verificationSetup{powers: g1.NewTables(powers, setupWindow), pairing: g1.NewPairing(fixed), cosets: cosets}, nil
}

// decodePowers returns the first count powers of tau in G1.
func decodePowers(count int) ([]g1.Point, error) {
	return g1.DecodeTrustedPoints(slices.Collect(slices.Chunk(trustedSetup[:count*pointBytes], pointBytes)))
}
