package tokens

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"golang.org/x/crypto/argon2"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const operatorDomain = "colonnade/operator-token/v1"

// Credential is a bearer token.
type Credential struct {
	Secret string
	// OperatorHash is the result of HashOperatorSecret, or zero if that has not been computed.
	OperatorHash round.Hash
}

// HashOperatorSecret takes about 30 ms, so it must not run on the event loop. The table is public
// and an operator may choose a guessable secret, but a keyed hash would not survive a key rotation.
func HashOperatorSecret(networkID round.Hash, secret string) round.Hash {
	const passCount, memoryKiB, threadCount = 2, 19 << 10, 1
	salt := append([]byte(operatorDomain), networkID[:]...)
	return round.Hash(argon2.IDKey([]byte(secret), salt, passCount, memoryKiB, threadCount, sha256.Size))
}

// operatorHashes identifies an operator's secret.
type operatorHashes struct {
	// secret is the result of HashOperatorSecret.
	secret round.Hash
	// keyed is the HMAC under the publisher key, which is the Hash of the entries of format version 3.
	keyed round.Hash
}

func (c Credential) getHashes(config *core.Config) operatorHashes {
	digest := hmac.New(sha256.New, config.PublisherPrivateKey)
	digest.Write([]byte(operatorDomain + c.Secret))
	return operatorHashes{secret: c.OperatorHash, keyed: round.Hash(digest.Sum(nil))}
}

// newToken returns the entry of one publisher. Those that share a secret each have their own.
func (h operatorHashes) newToken(publisher identity.NodeID) Token {
	return Token{Name: round.DefaultNamespace, Hash: sha256.Sum256(slices.Concat(h.secret[:], publisher[:])), Publisher: publisher}
}

// findOperatorToken returns an entry of the secret. It is a revoked one only if all are.
func (t Table) findOperatorToken(hashes operatorHashes) (found Token, isFound bool) {
	for _, token := range t {
		if token.IsOperator() && (!isFound || found.IsRevoked) && token.Hash == hashes.newToken(token.Publisher).Hash {
			found, isFound = token, true
		}
	}
	if isFound {
		return found, true
	}
	return t.findToken(hashes.keyed)
}

// resolveOperatorToken returns the entry that a publisher with this secret has, or else must get.
func (t Table) resolveOperatorToken(publisher identity.NodeID, hashes operatorHashes) (_ Token, isRecorded bool) {
	token := hashes.newToken(publisher)
	if recorded, isRecorded := t.findToken(token.Hash); isRecorded {
		return recorded, true
	}
	shared, _ := t.findOperatorToken(hashes)
	token.IsRevoked = shared.IsRevoked
	return token, false
}

// GetOwnToken returns the token in this publisher's token file. It is valid unless t revokes it.
func (t Table) GetOwnToken(config *core.Config, own Credential) Token {
	token, _ := t.resolveOperatorToken(config.NodeID, own.getHashes(config))
	return token
}
