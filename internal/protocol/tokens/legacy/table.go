package legacy

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"golang.org/x/crypto/argon2"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

const (
	operatorDomain = "colonnade/operator-token/v1"
	// verifierBytes of the hash of an operator's entry derive from its secret and its publisher.
	verifierBytes = 16
)

// table is the union of token entries, in which a revocation wins.
type table struct {
	entries []*wire.TokenEntry
	indexes map[round.Hash]int
}

// compareChanges orders entries by the time of their creation or revocation. It is zero in format version 3 and earlier.
func compareChanges(a, b *wire.TokenEntry) int {
	return cmp.Or(cmp.Compare(a.GetChangedAtConfiguration(), b.GetChangedAtConfiguration()),
		cmp.Compare(a.GetChangedAtCounter(), b.GetChangedAtCounter()), cmp.Compare(a.GetChangedAtRound(), b.GetChangedAtRound()))
}

func hasChangeTime(entry *wire.TokenEntry) bool { return compareChanges(entry, nil) != 0 }

func (t *table) mergeEntries(added []*wire.TokenEntry) {
	if t.indexes == nil {
		t.indexes = map[round.Hash]int{}
	}
	for _, entry := range added {
		index, isKnown := t.indexes[round.Hash(entry.Hash)]
		switch {
		case !isKnown && len(t.entries) < wire.MaxTokenEntries:
			t.indexes[round.Hash(entry.Hash)], t.entries = len(t.entries), append(t.entries, entry)
		case !isKnown:
		case entry.IsRevoked != t.entries[index].IsRevoked:
			if entry.IsRevoked {
				t.entries[index] = entry
			}
		case entry.IsRevoked && compareChanges(entry, t.entries[index]) > 0, !hasChangeTime(t.entries[index]):
			t.entries[index] = entry
		}
	}
}

func (t *table) findEntry(hash []byte) *wire.TokenEntry {
	if index, isKnown := t.indexes[round.Hash(hash)]; isKnown {
		return t.entries[index]
	}
	return nil
}

// listCustomers revokes each token that is older than a revocation of its name. isInChain
// exempts a token from the comparison of clocks, by which only revocations without a time are ordered.
func (t *table) listCustomers(isInChain func(*wire.TokenEntry) bool) (customers []tokens.Token) {
	byName := map[string][]*wire.TokenEntry{}
	for _, entry := range t.entries {
		byName[entry.Name] = append(byName[entry.Name], entry)
	}
	for _, entry := range t.entries {
		if entry.Name == round.DefaultNamespace {
			continue
		}
		isSuperseded := slices.ContainsFunc(byName[entry.Name], func(other *wire.TokenEntry) bool {
			if hasChangeTime(other) && hasChangeTime(entry) {
				return other.IsRevoked && compareChanges(entry, other) < 0
			}
			return other.IsRevoked && !isInChain(entry) && (hasChangeTime(other) || entry.CreatedAtUnixSeconds < other.CreatedAtUnixSeconds)
		})
		customers = append(customers, tokens.Token{
			Name: entry.Name, Hash: round.Hash(entry.Hash), CreatedAt: time.Unix(entry.CreatedAtUnixSeconds, 0), IsRevoked: entry.IsRevoked || isSuperseded,
		})
	}
	return customers
}

// isOperatorRevoked reports whether secret is revoked, or is unknown although some operator's token is.
// An earlier publisher key may have hashed that one. It takes about 30 ms if any is revoked.
//
// An entry's hash is the secret's HMAC under the publisher key, or starts with a hash of the
// secret's Argon2id hash and of its publisher. The latter names the publisher with all bits inverted.
func (t *table) isOperatorRevoked(networkID round.Hash, publisherKey ed25519.PrivateKey, ownID identity.NodeID, secret string) bool {
	operators := slices.DeleteFunc(slices.Clone(t.entries), func(entry *wire.TokenEntry) bool { return entry.Name != round.DefaultNamespace })
	if !slices.ContainsFunc(operators, (*wire.TokenEntry).GetIsRevoked) {
		return false
	}
	digest := hmac.New(sha256.New, publisherKey)
	digest.Write([]byte(operatorDomain + secret))
	keyed := t.findEntry(digest.Sum(nil))
	if keyed.GetIsRevoked() && bytes.Equal(keyed.Publisher, ownID[:]) {
		return true
	}
	const passCount, memoryKiB, threadCount = 2, 19 << 10, 1
	verifier := argon2.IDKey([]byte(secret), append([]byte(operatorDomain), networkID[:]...), passCount, memoryKiB, threadCount, sha256.Size)
	isFound, isValid := false, false
	for _, entry := range operators {
		publisher := slices.Clone(entry.Publisher)
		for index := range publisher {
			publisher[index] ^= 0xff
		}
		if expected := sha256.Sum256(slices.Concat(verifier, publisher)); bytes.HasPrefix(entry.Hash, expected[:verifierBytes]) {
			if bytes.Equal(publisher, ownID[:]) {
				return entry.IsRevoked
			}
			isFound, isValid = true, isValid || !entry.IsRevoked
		}
	}
	return !isValid && (isFound || keyed == nil || keyed.IsRevoked)
}
