package network

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/nacl/secretbox"
)

const earlierKeyDomain = "colonnade/earlier-publisher-key/v1"

// keptKeyNonce differs from the nonce of an update, which is zero.
var keptKeyNonce = [24]byte{1}

// deriveEncryptionKey returns a key that encrypts a single message for each constant nonce.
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

// EncryptKeptKey returns the form in which a publisher stores predecessor, the key that successor replaced.
func EncryptKeptKey(predecessor, successor ed25519.PrivateKey) []byte {
	return secretbox.Seal(nil, predecessor, &keptKeyNonce, deriveEncryptionKey(successor))
}

// ListEarlierKeys is DecryptEarlierKeys, but starts from kept if no update has the predecessor
// of key. kept is ignored unless it is a result of EncryptKeptKey for key.
func (f *File) ListEarlierKeys(key ed25519.PrivateKey, kept []byte) []ed25519.PrivateKey {
	earlierKeys := f.DecryptEarlierKeys(key)
	if predecessor, isDecrypted := secretbox.Open(nil, kept, &keptKeyNonce, deriveEncryptionKey(key)); isDecrypted && len(earlierKeys) == 0 {
		return slices.Insert(f.DecryptEarlierKeys(predecessor), 0, predecessor)
	}
	return earlierKeys
}
