// Package sampling chooses the columns that a node samples.
package sampling

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// SampleCount is the number of columns that a node samples outside its custody.
const SampleCount = 8

const drawDomain = "colonnade/sample/v1"

// DrawColumns returns the first SampleCount columns outside custodyColumns in a
// permutation keyed by headerHash and a secret derived from key, or all of them
// if fewer remain. The permutation does not depend on custodyColumns, so a rise
// in custody never removes a sample that is still outside custody.
//
// The permutation is the order of first appearance in the bytes, modulo
// round.ColumnCount, of HMAC-SHA-256(seed, domain, headerHash, counter).
func DrawColumns(key ed25519.PrivateKey, headerHash round.Hash, custodyColumns round.ColumnSet) round.ColumnSet {
	candidates := round.AllColumns().Subtract(custodyColumns)
	if candidates.Len() <= SampleCount {
		return candidates
	}
	var samples round.ColumnSet
	mac := hmac.New(sha256.New, key.Seed())
	for counter := uint32(0); ; counter++ {
		mac.Reset()
		mac.Write(binary.BigEndian.AppendUint32(append([]byte(drawDomain), headerHash[:]...), counter))
		for _, value := range mac.Sum(nil) {
			if column := int(value) % round.ColumnCount; candidates.Has(column) {
				samples.Add(column)
				if samples.Len() == SampleCount {
					return samples
				}
			}
		}
	}
}
