package tokens

import (
	"crypto/ed25519"
	"crypto/sha256"
	"regexp"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const operatorKeyDomain = "colonnade/operator-key/v1"

var generatedForm = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// HasGeneratedForm reports whether secret looks like a result of crypto/rand.Text. Only such a secret
// may become the operator's token, because every voter can test guesses against its public key.
func HasGeneratedForm(secret string) bool { return generatedForm.MatchString(secret) }

// HashSecret returns the Token.Hash of the customer's token with this secret.
func HashSecret(secret string) round.Hash { return sha256.Sum256([]byte(secret)) }

// Credential is a bearer token, with what identifies it as a customer's or as the operator's.
// The zero value matches no token.
type Credential struct {
	Secret string
	hash   round.Hash
	key    ed25519.PrivateKey
}

// NewCredential returns the credential of secret in one network.
func NewCredential(networkID round.Hash, secret string) Credential {
	seed := sha256.Sum256(slices.Concat([]byte(operatorKeyDomain), networkID[:], []byte(secret)))
	return Credential{Secret: secret, hash: HashSecret(secret), key: ed25519.NewKeyFromSeed(seed[:])}
}

// GetOperatorKey returns the Token.Hash that the secret has as the operator's token.
func (c Credential) GetOperatorKey() round.Hash {
	if c.key == nil {
		return round.Hash{}
	}
	return round.Hash(identity.GetPublicKey(c.key))
}
