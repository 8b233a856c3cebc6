package tokens

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// stateKey holds the table as a wire.TokenList.
const stateKey = "publisher-tokens"

// Token is the right to publish into the namespace Name. An operator's token has
// the name round.DefaultNamespace.
type Token struct {
	Name string
	// Hash identifies the bearer token, which cannot be derived from it.
	Hash      round.Hash
	CreatedAt time.Time
	IsRevoked bool
	// Publisher is the node whose token file holds an operator's token.
	Publisher identity.NodeID
	// changedAt is when a valid token was created at the latest, or when the name of a revoked one was last revoked on request.
	changedAt ChainTime
}

// HashSecret returns the Hash of the customer's token with this secret.
func HashSecret(secret string) round.Hash { return sha256.Sum256([]byte(secret)) }

// ID is the first 56 bits of a token's Hash, which fit in the name of a queue file.
type ID uint64

// GetID returns 0 for a token without a Hash.
func (t Token) GetID() ID { return ID(binary.BigEndian.Uint64(t.Hash[:]) >> 8) }

// IsOperator reports whether t is an operator's token.
func (t Token) IsOperator() bool { return t.Name == round.DefaultNamespace }

func (t Token) encodeEntry() *wire.TokenEntry {
	entry := &wire.TokenEntry{
		Name: t.Name, Hash: t.Hash[:], CreatedAtUnixSeconds: max(0, t.CreatedAt.Unix()), IsRevoked: t.IsRevoked,
		ChangedAtConfiguration: t.changedAt.configuration, ChangedAtCounter: t.changedAt.counter, ChangedAtRound: t.changedAt.number,
	}
	if t.IsOperator() {
		if !t.isOfFormatVersion3() {
			t = t.invertPublisher()
		}
		entry.Publisher = t.Publisher[:]
	}
	return entry
}

// invertPublisher converts between a token and its encoded form, which hides it from a publisher
// of format version 3. That revokes all entries with a node's ID but the HMAC, the only one that it can check.
func (t Token) invertPublisher() Token {
	for index := range t.Publisher {
		t.Publisher[index] ^= 0xff
	}
	return t
}

// getEncodedBytes bounds what t adds to a wire.ReservedRecord.
func (t Token) getEncodedBytes() int {
	const fixedBytes, publisherBytes = 48, 34
	byteCount := fixedBytes + len(t.Name)
	if t.IsOperator() {
		byteCount += publisherBytes
	}
	for _, value := range []uint64{t.changedAt.configuration, t.changedAt.counter, t.changedAt.number} {
		if value > 0 {
			byteCount += 2 + protowire.SizeVarint(value) // The entry's length prefix may grow too.
		}
	}
	return byteCount
}

// Table is an immutable list of tokens, revoked ones included.
type Table []Token

// Position relates a stored table to the chain.
type Position struct {
	// CompleteRound is a round up to which the table has every change.
	CompleteRound round.Number
	// Term and Round are those of the newest checkpoint whose changes the table may have. Earlier releases stored neither.
	Term  round.Term
	Round round.ID
	// AwaitedPublisher is zero, or the node whose disk may have changes that the chain lacks. It may be this node.
	AwaitedPublisher identity.NodeID
}

// LoadTable returns the stored table. A damaged one is empty, and the chain replaces it.
func LoadTable(states store.Store) (Table, Position, error) {
	var list wire.TokenList
	encoded, err := states.ReadState(stateKey)
	if store.IsMissingOrDamaged(err) {
		return nil, Position{}, nil
	}
	if err == nil {
		err = errors.Join(proto.Unmarshal(encoded, &list), list.Validate())
	}
	if err != nil {
		return nil, Position{}, fmt.Errorf("read %s: %w", stateKey, err)
	}
	position := Position{CompleteRound: list.Round, Term: round.DecodeTerm(list.CheckpointTerm), Round: round.ID{Number: list.CheckpointRound}}
	copy(position.Round.Hash[:], list.CheckpointHeaderHash)
	copy(position.AwaitedPublisher[:], list.AwaitedPublisher)
	return DecodeEntries(list.Entries), position, nil
}

// GetCustomerNames returns the names of the customers' tokens that are not revoked.
func (t Table) GetCustomerNames() map[string]bool {
	names := map[string]bool{}
	for _, token := range t {
		if !token.IsRevoked && !token.IsOperator() {
			names[token.Name] = true
		}
	}
	return names
}

func (t Table) selectRevoked() Table {
	return t.selectTokens(func(token Token) bool { return token.IsRevoked })
}

func (t Table) findToken(hash round.Hash) (_ Token, isFound bool) {
	if index := slices.IndexFunc(t, func(token Token) bool { return token.Hash == hash }); index >= 0 {
		return t[index], true
	}
	return Token{}, false
}

func (t Table) selectTokens(isSelected func(Token) bool) (selected Table) {
	for _, token := range t {
		if isSelected(token) {
			selected = append(selected, token)
		}
	}
	return selected
}

// revokeTokens returns the selected tokens, revoked.
func (t Table) revokeTokens(isSelected func(Token) bool) Table {
	revoked := t.selectTokens(isSelected)
	for index := range revoked {
		revoked[index] = revoked[index].mergeToken(Token{IsRevoked: true})
	}
	return revoked
}

// mergeTable returns the union of both tables, in which a revocation wins. So the
// order in which a publisher learns of changes does not matter.
func (t Table) mergeTable(other Table) Table {
	if len(other) == 0 {
		return t
	}
	merged, indexes := slices.Clone(t), map[round.Hash]int{}
	for index, token := range t {
		indexes[token.Hash] = index
	}
	for _, token := range other {
		if index, isKnown := indexes[token.Hash]; isKnown {
			merged[index] = merged[index].mergeToken(token)
		} else if len(merged) < wire.MaxTokenEntries {
			indexes[token.Hash], merged = len(merged), append(merged, token)
		}
	}
	return merged
}

// GetEncodedBytes bounds what t adds to a wire.ReservedRecord.
func (t Table) GetEncodedBytes() (byteCount int) {
	for _, token := range t {
		byteCount += token.getEncodedBytes()
	}
	return byteCount
}

// EncodeEntries is the inverse of DecodeEntries.
func (t Table) EncodeEntries() (entries []*wire.TokenEntry) {
	for _, token := range t {
		entries = append(entries, token.encodeEntry())
	}
	return entries
}

// DecodeEntries converts the entries of a message that has passed Validate.
func DecodeEntries(entries []*wire.TokenEntry) (table Table) {
	for _, entry := range entries {
		token := Token{
			Name: entry.Name, Hash: round.Hash(entry.Hash),
			CreatedAt: time.Unix(entry.CreatedAtUnixSeconds, 0), IsRevoked: entry.IsRevoked,
			changedAt: ChainTime{entry.ChangedAtConfiguration, entry.ChangedAtCounter, entry.ChangedAtRound},
		}
		copy(token.Publisher[:], entry.Publisher)
		if inverted := token.invertPublisher(); token.IsOperator() && !inverted.isOfFormatVersion3() {
			token = inverted
		}
		table = append(table, token)
	}
	return table
}
