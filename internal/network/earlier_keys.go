package network

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/nacl/secretbox"
)

const earlierKeyDomain = "colonnade/earlier-publisher-key/v1"

// deriveEncryptionKey returns a key that encrypts a single message, so its nonce can be zero.
func deriveEncryptionKey(successor ed25519.PrivateKey) *[32]byte {
	digest := hmac.New(sha256.New, successor)
	digest.Write([]byte(earlierKeyDomain))
	return (*[32]byte)(digest.Sum(nil))
}

// EncryptEarlierKey returns a Change.EncryptedEarlierKey for successor, which no update may have one for.
// earlier is the concatenation of the keys that directly precede successor, newest first.
func EncryptEarlierKey(earlier []byte, successor ed25519.PrivateKey) []byte {
	return secretbox.Seal(nil, earlier, &[24]byte{}, deriveEncryptionKey(successor))
}

// DecryptEarlierKeys returns the publisher keys before key, newest first, as far as their rotations have kept them. f may be nil.
func (f *File) DecryptEarlierKeys(key ed25519.PrivateKey) (earlierKeys []ed25519.PrivateKey) {
	if f == nil {
		return nil
	}
	for _, update := range slices.Backward(f.updates) {
		if len(update.encryptedEarlierKey) == 0 {
			continue
		}
		if earlier, isDecrypted := secretbox.Open(nil, update.encryptedEarlierKey, &[24]byte{}, deriveEncryptionKey(key)); isDecrypted {
			for key = range slices.Chunk(ed25519.PrivateKey(earlier), ed25519.PrivateKeySize) {
				earlierKeys = append(earlierKeys, key)
			}
		}
	}
	return earlierKeys
}
