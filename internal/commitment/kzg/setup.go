package kzg

import (
	_ "embed"
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"sync"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// verificationSetupText holds points of Ethereum's trusted setup, compressed,
// in hex, one per line: tau^0 to tau^63 in G1, then 1 and tau^64 in G2.
//
//go:embed verification_setup.txt
var verificationSetupText string

// setupWindow gives the powers of tau 786 KB of multiples.
const setupWindow = 9

type pairingLines = [2][len(bls12381.LoopCounter) - 1]bls12381.LineEvaluationAff

// verificationSetup is immutable.
type verificationSetup struct {
	// powers[i] holds the multiples of tau^i in G1.
	powers []multiples
	// lines holds the Miller loop lines of 1 and tau^64 in G2.
	lines  [2]pairingLines
	cosets *cosets
}

var loadVerificationSetup = sync.OnceValues(parseVerificationSetup)

func parseVerificationSetup() (*verificationSetup, error) {
	decoder := newTrustedDecoder(hex.NewDecoder(strings.NewReader(strings.ReplaceAll(verificationSetupText, "\n", ""))))
	powers := make([]bls12381.G1Affine, cellElementCount)
	for index := range powers {
		if err := decoder.Decode(&powers[index]); err != nil {
			return nil, fmt.Errorf("G1 point %d: %w", index, err)
		}
	}
	cosets, err := newCosets()
	if err != nil {
		return nil, err
	}
	setup := &verificationSetup{powers: computeMultiples(powers, setupWindow), cosets: cosets}
	for index := range setup.lines {
		var point bls12381.G2Affine
		if err := decoder.Decode(&point); err != nil {
			return nil, fmt.Errorf("G2 point %d: %w", index, err)
		}
		setup.lines[index] = bls12381.PrecomputeLines(point)
	}
	return setup, nil
}

// newTrustedDecoder decodes points that are known to be in their subgroup.
func newTrustedDecoder(input io.Reader) *bls12381.Decoder {
	return bls12381.NewDecoder(input, bls12381.NoSubgroupChecks())
}
