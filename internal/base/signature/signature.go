// Package signature verifies and aggregates Ed25519 signatures, and derives shared secrets from their keys.
package signature

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

const cacheSlotCount = 1 << 17

// cache is a direct-mapped set of the digests of valid inputs.
type cache [cacheSlotCount]atomic.Pointer[[sha256.Size]byte]

// processCache is nil until EnableCache.
var processCache atomic.Pointer[cache]

// EnableCache makes Verify and VerifyAggregate remember valid signatures in this process, which changes
// no result. It saves a tenth of the CPU time of a simulation, in which all nodes
// verify the same signatures, and nothing in a real node. See journal/runs/test-suite.md.
func EnableCache() {
	if processCache.Load() == nil {
		processCache.CompareAndSwap(nil, new(cache))
	}
}

// Verify is ed25519.Verify. It may be called concurrently.
func Verify(publicKey ed25519.PublicKey, message, signature []byte) bool {
	slots := processCache.Load()
	// Only with these lengths does the concatenation determine its parts.
	if slots == nil || len(publicKey) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return ed25519.Verify(publicKey, message, signature)
	}
	digest := sha256.Sum256(slices.Concat([]byte(publicKey), signature, message))
	return slots.check(digest, func() bool { return ed25519.Verify(publicKey, message, signature) })
}

// check calls verify unless the input with digest is known to be valid.
func (c *cache) check(digest [sha256.Size]byte, verify func() bool) bool {
	slot := &c[binary.LittleEndian.Uint32(digest[:])%cacheSlotCount]
	if cached := slot.Load(); cached != nil && *cached == digest {
		return true
	}
	isValid := verify()
	if isValid {
		slot.Store(new(digest))
	}
	return isValid
}
