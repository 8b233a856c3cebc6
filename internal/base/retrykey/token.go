package retrykey

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
)

var scopedToken = regexp.MustCompile(`^([0-9a-f]{16})-[A-Z2-7]{26}$`)

// AddScope returns the token that consists of secret, a result of crypto/rand.Text, and a prefix that
// identifies its namespace and network. A token that replaces it has the same prefix, and so the same Store.
func AddScope(secret string, networkID [sha256.Size]byte, namespace string) string {
	scope := sha256.Sum256(slices.Concat([]byte("colonnade/token-scope/v1"), networkID[:], []byte(namespace)))
	return fmt.Sprintf("%x-%s", scope[:8], secret)
}

// hashToken hashes only the prefix of a result of AddScope. It differs from the hash by which publishers know a token.
func hashToken(token string) Digest {
	if match := scopedToken.FindStringSubmatch(token); match != nil {
		token = match[1]
	}
	return sha256.Sum256([]byte("colonnade/retry-keys/v1" + token))
}
