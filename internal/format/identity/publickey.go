package identity

import "filippo.io/edwards25519"

// IsValidPublicKey reports whether id is also a point that an Ed25519 private key
// can produce. That is true for a public key that was mistaken for a node ID, and
// for 1 in 16 random node IDs.
func (id NodeID) IsValidPublicKey() bool {
	point, err := new(edwards25519.Point).SetBytes(id[:])
	if err != nil || point.Equal(edwards25519.NewIdentityPoint()) == 1 {
		return false
	}
	one, _ := edwards25519.NewScalar().SetCanonicalBytes([]byte{0: 1, 31: 0}) // 1 is canonical.
	// The scalar -1 is the group order less one, so it negates exactly the points of that order.
	product := new(edwards25519.Point).ScalarMult(one.Negate(one), point)
	return product.Equal(point.Negate(point)) == 1
}
