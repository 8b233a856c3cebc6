package kzg

import (
	"math/big"
	"slices"
	"testing"

	bls12381 "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/stretchr/testify/require"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// The terms repeat a point and include its negation and the point at infinity,
// so that the additions meet every exceptional case.
func FuzzSumTerms(f *testing.F) {
	orderMinusOne := new(big.Int).Sub(fr.Modulus(), big.NewInt(1))
	for _, scalar := range []*big.Int{new(big.Int), big.NewInt(1), new(big.Int).Lsh(big.NewInt(1), 64), lambda, new(big.Int).Sub(lambda, big.NewInt(1)), orderMinusOne} {
		for window := range uint8(8) {
			f.Add(scalar.Bytes(), orderMinusOne.Bytes(), window)
		}
	}
	_, _, generator, _ := bls12381.Generators()
	points := []bls12381.G1Affine{generator, generator, *new(bls12381.G1Affine).Neg(&generator), {}}
	f.Fuzz(func(t *testing.T, firstBytes, secondBytes []byte, windowOffset uint8) {
		window := 3 + int(windowOffset%8)
		first, second := new(fr.Element).SetBytes(firstBytes), new(fr.Element).SetBytes(secondBytes)
		var terms []term
		for index, point := range computeMultiples(points, window) {
			terms = append(terms, term{point, recodeScalar([]*fr.Element{first, first, second, first}[index], window)})
		}
		total := new(fr.Element).Double(first)
		expected := new(bls12381.G1Affine).ScalarMultiplicationBase(total.Sub(total, second).BigInt(new(big.Int)))
		require.Equal(t, *expected, convertToAffine([]bls12381.G1Jac{sumTerms(terms)})[0])
	})
}

func TestRejectsProofOutsideSubgroup(t *testing.T) {
	encoded := getRandomRound(t, 2)
	chunk := encoded.Columns[9].Slice(round.RowRange{Count: 1}).Chunk()
	cell, encodedProof := chunk.GetCell(0)
	proof, err := decodePoint(encodedProof)
	require.NoError(t, err)
	shifted := bls12381.GeneratePointNotInG1(fp.NewElement(7))
	malleated := proof.FromJacobian(shifted.AddMixed(&proof)).Bytes()
	chunk.Data = slices.Concat(cell, malleated[:])
	require.ErrorContains(t, newCodec(t).VerifyBatch(encoded.Header, []round.Chunk{chunk}), "subgroup")
}
