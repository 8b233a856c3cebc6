package tokens

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"regexp"
	"slices"
	"time"

	"golang.org/x/crypto/argon2"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const operatorDomain = "colonnade/operator-token/v1"

// The Hash of an operator's token has three parts. They derive from operatorHashes.secret
// and the node ID, from operatorHashes.owner, and from the node ID alone.
const ownerOffset, publisherOffset = 16, 28

// generatedForm matches the results of rand.Text, which nodes write into their token files.
var generatedForm = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// Credential is a bearer token.
type Credential struct {
	Secret string
	// OperatorHash is the result of HashOperatorSecret, or zero if that has not been computed.
	OperatorHash round.Hash
	// StoredAt is when this node's token file got the secret at the latest, or zero if that is unknown.
	StoredAt time.Time
}

// isGenerated reports whether the public table may have an unkeyed hash of the secret. Any other secret may be guessable.
func (c Credential) isGenerated() bool { return generatedForm.MatchString(c.Secret) }

// HashOperatorSecret takes about 30 ms, so it must not run on the event loop. Unlike a keyed hash it
// survives a key rotation. Its cost protects a chosen secret that has the form of a generated one.
func HashOperatorSecret(networkID round.Hash, secret string) round.Hash {
	const passCount, memoryKiB, threadCount = 2, 19 << 10, 1
	salt := append([]byte(operatorDomain), networkID[:]...)
	return round.Hash(argon2.IDKey([]byte(secret), salt, passCount, memoryKiB, threadCount, sha256.Size))
}

// operatorHashes identifies an operator's secret.
type operatorHashes struct {
	// secret is the result of HashOperatorSecret for a generated secret, and otherwise equals keyed.
	secret round.Hash
	// keyed is the HMAC under the publisher key, which is the Hash of the entries of format version 3.
	keyed round.Hash
	// owner is the HMAC under the identity key of the node that holds the secret. It survives a key rotation.
	owner round.Hash
	// earlier is wire.OperatorToken.EarlierHashes.
	earlier []byte
	// storedAt is Credential.StoredAt by this node's clock.
	storedAt time.Time
}

// isOfFormatVersion3 reports whether a publisher of that version announced h, which then has only keyed.
func (h operatorHashes) isOfFormatVersion3() bool { return h.secret == round.Hash{} }

// hasHMAC reports whether hash is the secret's HMAC under the current or a known earlier publisher key.
func (h operatorHashes) hasHMAC(hash round.Hash) bool {
	return hash == h.keyed || bytes.Contains(h.earlier, hash[:])
}

func (c Credential) computeHMAC(key []byte) round.Hash {
	digest := hmac.New(sha256.New, key)
	digest.Write([]byte(operatorDomain + c.Secret))
	return round.Hash(digest.Sum(nil))
}

func (c Credential) getHashes(config *core.Config) operatorHashes {
	keyed := c.computeHMAC(config.PublisherPrivateKey)
	hashes := operatorHashes{secret: keyed, keyed: keyed, owner: c.computeHMAC(config.PrivateKey), storedAt: c.StoredAt}
	if c.isGenerated() {
		hashes.secret = c.OperatorHash
	}
	return hashes
}

// newToken returns the entry of one publisher. Those that share a secret each have their own.
func (h operatorHashes) newToken(publisher identity.NodeID) Token {
	token := Token{Name: round.DefaultNamespace, Hash: sha256.Sum256(slices.Concat(h.secret[:], publisher[:])), Publisher: publisher}
	copy(token.Hash[ownerOffset:], h.owner[:])
	copy(token.Hash[publisherOffset:], publisher[:])
	return token
}

// hasSameOwner reports whether both entries are of one publisher and one secret, under any publisher keys.
func (t Token) hasSameOwner(other Token) bool {
	return t.Publisher == other.Publisher && bytes.Equal(t.Hash[ownerOffset:], other.Hash[ownerOffset:])
}

// isOfFormatVersion3 reports whether the Hash of an operator's token is operatorHashes.keyed.
func (t Token) isOfFormatVersion3() bool {
	return !bytes.HasPrefix(t.Publisher[:], t.Hash[publisherOffset:])
}

// hasVerifier reports whether t is the result of newToken for an operatorHashes.secret of verifier.
func (t Token) hasVerifier(verifier round.Hash) bool {
	expected := operatorHashes{secret: verifier}.newToken(t.Publisher).Hash
	return bytes.Equal(t.Hash[:ownerOffset], expected[:ownerOffset])
}

// hasKeyedVerifier reports whether the verifier of token is the HMAC that an entry of t has.
func (t Table) hasKeyedVerifier(token Token) bool {
	return slices.ContainsFunc(t, func(keyed Token) bool {
		return keyed.IsOperator() && keyed.isOfFormatVersion3() && token.hasVerifier(keyed.Hash)
	})
}

// applyKeyedRevocation returns token, revoked if its publisher's entry of format version 3 for the
// same secret is. Only that entry is revoked when a token file is replaced under a publisher of that version.
func (t Table) applyKeyedRevocation(token Token, hashes operatorHashes) Token {
	keyed, _ := t.findToken(hashes.keyed)
	token.IsRevoked = token.IsRevoked || keyed.IsRevoked && keyed.Publisher == token.Publisher
	return token
}

// findOperatorToken returns an entry of the secret. It is a revoked one only if all are.
func (t Table) findOperatorToken(hashes operatorHashes) (found Token, isFound bool) {
	for _, token := range t.selectTokens(Token.IsOperator) {
		if (!isFound || found.IsRevoked) && token.hasVerifier(hashes.secret) {
			found, isFound = t.applyKeyedRevocation(token, hashes), true
		}
	}
	if isFound {
		return found, true
	}
	if found, isFound = t.findToken(hashes.keyed); isFound {
		return found, true
	}
	return t.findEarlierRevocation(hashes, t.hasValidOperatorToken)
}

func (t Table) hasValidOperatorToken(publisher identity.NodeID) bool {
	return slices.ContainsFunc(t, func(token Token) bool { return token.IsOperator() && !token.IsRevoked && token.Publisher == publisher })
}

// findEarlierRevocation returns a revoked entry of format version 3 that has the secret under an earlier key. A rotation may revoke that
// of a valid secret too, so the secret must have no valid entry, and hasDroppedSecret must hold for the entry's publisher
// unless a request has revoked all operators' tokens. A valid entry is not returned, because the key's thief may have added it.
func (t Table) findEarlierRevocation(hashes operatorHashes, hasDroppedSecret func(identity.NodeID) bool) (found Token, isFound bool) {
	for earlier := range slices.Chunk(hashes.earlier, len(round.Hash{})) {
		hash := round.Hash(earlier)
		if slices.ContainsFunc(t, func(token Token) bool {
			return token.IsOperator() && !token.IsRevoked && (token.Hash == hash || token.hasVerifier(hash))
		}) {
			return Token{}, false
		}
		if keyed, _ := t.findToken(hash); keyed.IsRevoked &&
			(hasDroppedSecret(keyed.Publisher) || !t.getRevocationTimes()[round.DefaultNamespace].isZero()) {
			found, isFound = keyed, true
		}
	}
	return found, isFound
}

// resolveOperatorToken returns the entry that a publisher with this secret has, or else must get.
func (t Table) resolveOperatorToken(publisher identity.NodeID, hashes operatorHashes) (_ Token, isRecorded bool) {
	token := hashes.newToken(publisher)
	if recorded, isRecorded := t.findToken(token.Hash); isRecorded {
		return t.applyKeyedRevocation(recorded, hashes), true
	}
	shared, _ := t.findOperatorToken(hashes)
	token.IsRevoked = shared.IsRevoked || slices.ContainsFunc(t.selectRevoked(), token.hasSameOwner)
	return token, false
}

// mayRevokeUnderEarlierKey reports whether the entries of publisher are all revoked and of format
// version 3, and no entry has its secret. After a key rotation, any of them may be of that secret.
func (t Table) mayRevokeUnderEarlierKey(publisher identity.NodeID, hashes operatorHashes) bool {
	own := t.selectTokens(func(token Token) bool { return token.Publisher == publisher })
	_, isFound := t.findOperatorToken(hashes)
	return !isFound && len(own) > 0 && !slices.ContainsFunc(own, func(token Token) bool { return !token.IsRevoked || !token.isOfFormatVersion3() })
}

// listReplaced returns those of own, the entries of one publisher, that its announcement of format version 3 replaces.
func (t Table) listReplaced(own Table, keyed round.Hash, config *core.Config) Table {
	// Under one publisher key, another HMAC is that of another secret.
	isSecretReplaced := slices.ContainsFunc(own, func(token Token) bool {
		return !token.IsRevoked && token.isOfFormatVersion3() && token.Hash != keyed && !config.IsKeyRevoked(token.changedAt.configuration)
	})
	hasOwnerWith := func(token Token, isSelected func(Token) bool) bool {
		return slices.ContainsFunc(own, func(other Token) bool { return other.hasSameOwner(token) && isSelected(other) })
	}
	return own.revokeTokens(func(token Token) bool {
		if token.IsRevoked || token.isOfFormatVersion3() {
			return !token.IsRevoked && token.Hash != keyed
		}
		return (isSecretReplaced || hasOwnerWith(token, t.hasKeyedVerifier)) &&
			!hasOwnerWith(token, func(other Token) bool { return other.hasVerifier(keyed) })
	})
}

// GetOwnToken returns the token in this publisher's token file. It is valid unless t revokes it.
func (t Table) GetOwnToken(config *core.Config, own Credential) Token {
	token, _ := t.resolveOperatorToken(config.NodeID, own.getHashes(config))
	return token
}
