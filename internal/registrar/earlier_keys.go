package registrar

import (
	"crypto/ed25519"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/network"
)

// encryptEarlierKeys returns network.Change.EncryptedEarlierKey. successor is nil unless the publisher key is rotated.
func (u *updater) encryptEarlierKeys(successor ed25519.PrivateKey) []byte {
	current, err := u.Network.ReadPublisherKey(string(u.getPublisherKeyFile()))
	if err != nil {
		return nil // The rotation of a lost key must succeed too.
	}
	var predecessor ed25519.PrivateKey
	if len(u.Network.DecryptEarlierKeys(current)) == 0 {
		predecessor = u.readPredecessorKey() // A rotation by 81e0f60 kept it only in that file.
	}
	switch {
	case successor != nil:
		return network.EncryptEarlierKey(slices.Concat(current, predecessor), successor)
	case predecessor != nil:
		return network.EncryptEarlierKey(predecessor, current)
	}
	return nil
}

// readPredecessorKey returns the publisher key that the current one replaced, or nil. An older
// one would revoke valid tokens, whose entries under the keys in between cannot be found.
func (u *updater) readPredecessorKey() ed25519.PrivateKey {
	key, err := identity.ReadKeyFile(u.getPublisherKeyFile().getPredecessorPath())
	if err != nil || !u.Network.IsPredecessorKey(key) {
		return nil
	}
	return key
}
