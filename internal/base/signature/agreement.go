package signature

import (
	"crypto/ed25519"
	"crypto/sha512"

	"filippo.io/edwards25519"
)

// ComputeSharedSecret returns the Diffie-Hellman secret of two Ed25519 keys: the encoding of the other
// public key times eight times the secret scalar. It is not uniform, so the caller must hash it.
// isValid is false if other is not a point, or has a small order.
func ComputeSharedSecret(own ed25519.PrivateKey, other ed25519.PublicKey) (secret []byte, isValid bool) {
	digest := sha512.Sum512(own.Seed())
	scalar, _ := edwards25519.NewScalar().SetBytesWithClamping(digest[:32]) // It fails only for another length.
	point, err := new(edwards25519.Point).SetBytes(other)
	if err != nil {
		return nil, false
	}
	point.ScalarMult(scalar, point.MultByCofactor(point))
	return point.Bytes(), point.Equal(edwards25519.NewIdentityPoint()) == 0
}
