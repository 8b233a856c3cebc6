package seal

import (
	"crypto/ed25519"
	"crypto/sha512"
	"math/big"
	"slices"
	"sync"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// This prototype works only in the simulator: signers leave their public keys in a process-wide table, so it
// pays nothing for their distribution or their proofs of possession. It also does not search for a bad signer.
var blsKeys, blsResults sync.Map

// AggregateBytes is the size of a BLS signature, which is in G1.
const AggregateBytes = bls.SizeOfG1AffineCompressed

func hashReceipt(networkID round.Hash, id round.ID, groupCount byte) bls.G1Affine {
	point, _ := bls.HashToG1(slices.Concat(networkID[:], appendRoundID(nil, id), []byte{groupCount}), []byte(storageReceiptDomain))
	return point
}

func signBLS(key ed25519.PrivateKey, networkID round.Hash, id round.ID, groupCount byte) [AggregateBytes]byte {
	digest, signer := sha512.Sum512(slices.Concat([]byte("colonnade/bls-key"), key.Seed())), identity.DeriveNodeID(identity.GetPublicKey(key))
	secret := new(big.Int).Mod(new(big.Int).SetBytes(digest[:]), fr.Modulus())
	if _, isKnown := blsKeys.Load(signer); !isKnown {
		blsKeys.Store(signer, new(bls.G2Affine).ScalarMultiplicationBase(secret))
	}
	point := hashReceipt(networkID, id, groupCount)
	return point.ScalarMultiplication(&point, secret).Bytes()
}

func aggregateBLS(signatures [][]byte) []byte {
	var sum, point bls.G1Affine
	for _, encoded := range signatures {
		_, _ = point.SetBytes(encoded)
		sum.Add(&sum, &point)
	}
	return new(sum.Bytes())[:]
}

// verifyBLS takes one pairing for the signature, and one for each distinct count.
func (p SetPart) verifyBLS(networkID round.Hash, id round.ID) bool {
	input := string(slices.Concat(id.Hash[:], p.groupCounts, p.aggregate))
	if result, isKnown := blsResults.Load(input); isKnown {
		return result.(bool)
	}
	var signature bls.G1Affine
	if _, err := signature.SetBytes(p.aggregate); err != nil {
		return false
	}
	sums := map[byte]bls.G2Affine{}
	for index, signer := range p.Signers {
		key, _ := blsKeys.Load(signer.NodeID)
		sum := sums[p.groupCounts[index]]
		sums[p.groupCounts[index]] = *sum.Add(&sum, key.(*bls.G2Affine))
	}
	_, _, _, generator := bls.Generators()
	left, right := []bls.G1Affine{*signature.Neg(&signature)}, []bls.G2Affine{generator}
	for groupCount, sum := range sums {
		left, right = append(left, hashReceipt(networkID, id, groupCount)), append(right, sum)
	}
	isValid, _ := bls.PairingCheck(left, right)
	blsResults.Store(input, isValid)
	return isValid
}
