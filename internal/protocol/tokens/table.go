package tokens

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/network"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// The refusals of Table.FindToken.
var (
	// ErrRevoked is final, however old the table is.
	ErrRevoked = errors.New("the token is revoked")
	// ErrUnknown holds only as far as the table is current.
	ErrUnknown = errors.New("the token is unknown")
)

// Token is the right to publish into the namespace Name. The operator's token has
// the name round.DefaultNamespace.
type Token struct {
	Name string
	// Hash is HashSecret for a customer's token, and Credential.GetOperatorKey for the operator's.
	Hash      round.Hash
	CreatedAt time.Time
	IsRevoked bool
	// Salt is zero, except for a replacement of the operator's token.
	Salt Salt
}

// ID is the first 56 bits of a token's Hash, which fit in the name of a queue file.
type ID uint64

// GetID returns 0 for a token without a Hash.
func (t Token) GetID() ID { return ID(binary.BigEndian.Uint64(t.Hash[:]) >> 8) }

// IsOperator reports whether t is, or was, the operator's token.
func (t Token) IsOperator() bool { return t.Name == round.DefaultNamespace }

// Table holds the tokens of a log, revoked ones included. The zero value is empty.
// A table that has left this package is immutable.
type Table struct {
	tokens    []Token
	indexes   map[round.Hash]int
	isRevoked map[ID]bool
	// operatorKey is the Hash of the operator's valid token, or zero for an empty log.
	operatorKey round.Hash
}

// NewTable returns the table that results from one entry for each of tokens.
func NewTable(tokens ...Token) *Table {
	table := &Table{}
	for _, token := range tokens {
		table.applyToken(token)
	}
	return table
}

// isChangedBy reports whether an entry for token may follow. No hash becomes valid twice, so no entry can be replayed.
func (t *Table) isChangedBy(token Token) bool {
	index, isKnown := t.indexes[token.Hash]
	if !t.HasOperator() {
		return token.IsOperator() && !token.IsRevoked
	}
	return !isKnown || token.IsRevoked && !t.tokens[index].IsRevoked && token.Hash != t.operatorKey
}

// hasAuthorized reports whether the operator has signed entry, or entry is a reset of file that no later one has superseded.
// The first entry names its own signer.
func (t *Table) hasAuthorized(file *network.File, entry Entry) bool {
	if index := slices.Index(file.OperatorKeys, entry.Hash); index >= 0 && entry == newResetEntry(entry.Hash) {
		return !slices.ContainsFunc(file.OperatorKeys[index+1:], t.HasHash)
	}
	if !t.HasOperator() {
		return entry.isSignedBy(file.NetworkID, entry.Hash)
	}
	return entry.isSignedBy(file.NetworkID, t.operatorKey)
}

func (t *Table) applyToken(token Token) {
	if t.indexes == nil {
		t.indexes, t.isRevoked = map[round.Hash]int{}, map[ID]bool{}
	}
	if _, isKnown := t.indexes[token.Hash]; !isKnown {
		t.indexes[token.Hash], t.tokens = len(t.tokens), append(t.tokens, token)
	}
	switch {
	case token.IsRevoked:
		t.markRevoked(token.Hash)
	case token.IsOperator():
		if t.HasOperator() {
			t.markRevoked(t.operatorKey)
		}
		t.operatorKey = token.Hash
	}
}

func (t *Table) markRevoked(hash round.Hash) {
	revoked := &t.tokens[t.indexes[hash]]
	revoked.IsRevoked, t.isRevoked[revoked.GetID()] = true, true
}

// HasOperator reports whether the log has its first entry.
func (t *Table) HasOperator() bool { return t.operatorKey != round.Hash{} }

// HasHash reports whether a token with this Hash is valid or revoked.
func (t *Table) HasHash(hash round.Hash) bool {
	_, isKnown := t.indexes[hash]
	return isKnown
}

// FindToken returns the valid token of credential, or ErrRevoked or ErrUnknown.
func (t *Table) FindToken(credential Credential) (Token, error) {
	index, isKnown := t.indexes[credential.GetOperatorKey()]
	if !isKnown || !t.tokens[index].IsOperator() {
		index, isKnown = t.indexes[credential.hash]
		isKnown = isKnown && !t.tokens[index].IsOperator()
	}
	switch {
	case !isKnown:
		return Token{}, ErrUnknown
	case t.tokens[index].IsRevoked:
		return Token{}, ErrRevoked
	}
	return t.tokens[index], nil
}

// IsRevoked reports whether the table revokes a token with this ID.
func (t *Table) IsRevoked(id ID) bool { return t.isRevoked[id] }

// ListTokens returns all tokens in the order of their creation.
func (t *Table) ListTokens() []Token { return slices.Clone(t.tokens) }

func (t *Table) selectTokens(isSelected func(Token) bool) []Token {
	return slices.DeleteFunc(t.ListTokens(), func(token Token) bool { return !isSelected(token) })
}

// GetCustomerNames returns the names of the customers' tokens that are not revoked.
func (t *Table) GetCustomerNames() map[string]bool {
	names := map[string]bool{}
	for _, token := range t.tokens {
		if !token.IsRevoked && !token.IsOperator() {
			names[token.Name] = true
		}
	}
	return names
}
