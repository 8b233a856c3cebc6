package tokens

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base32"
	"slices"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	successorDomain = "colonnade/operator-successor/v1"
	generatedLength = 26
)

// Salt is the random part of a replacement of the operator's token.
//
// The new secret is derived from the replaced one, the publisher key and the salt, which is in the log.
// So every publisher that had the replaced token finds the new one, also after a crash or a restore,
// and no secret is sent or logged. A thief needs all three. A key rotation excludes him from later replacements.
type Salt [16]byte

// OperatorTokenDerived is the notice of the valid operator's token, which belongs into the node's token file.
type OperatorTokenDerived struct {
	core.EventMarker
	Credential
}

func deriveSuccessor(config *core.Config, replaced Credential, salt Salt) Credential {
	digest := hmac.New(sha256.New, config.PublisherPrivateKey)
	digest.Write(slices.Concat([]byte(successorDomain), salt[:], []byte(replaced.Secret)))
	return NewCredential(config.NetworkID, base32.StdEncoding.EncodeToString(digest.Sum(nil))[:generatedLength])
}

// findSuccessor returns the valid operator's token, if replacements under the present publisher key lead to it from replaced.
func (t *Table) findSuccessor(config *core.Config, replaced Credential) (_ Credential, isFound bool) {
	index, isKnown := t.indexes[replaced.GetOperatorKey()]
	if !isKnown || !t.tokens[index].IsRevoked {
		return Credential{}, false
	}
	for _, later := range t.tokens[index+1:] {
		if later.Salt == (Salt{}) {
			continue
		}
		if replaced = deriveSuccessor(config, replaced, later.Salt); replaced.GetOperatorKey() != later.Hash {
			return Credential{}, false
		}
	}
	return replaced, replaced.GetOperatorKey() == t.operatorKey
}

// reportSuccessor runs after each change of the table, the own token or the publisher key.
func (r *Replicator) reportSuccessor() {
	for _, replaced := range []Credential{r.own, r.lastRequester} {
		if successor, isFound := r.table.findSuccessor(r.context.Config, replaced); isFound && successor.Secret != r.own.Secret {
			r.context.Notify(OperatorTokenDerived{Credential: successor})
			return
		}
	}
}
