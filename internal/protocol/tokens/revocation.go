package tokens

import (
	"cmp"
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// ChainTime orders changes without a clock. Zero means unknown.
// The term comes first, because a launch or a configuration update can lower the round number.
type ChainTime struct {
	configuration, counter uint64
	number                 round.Number
}

// NewChainTime returns the time of round number in term.
func NewChainTime(term round.Term, number round.Number) ChainTime {
	return ChainTime{term.Configuration, term.Counter, number}
}

func (t ChainTime) isZero() bool { return t == ChainTime{} }

func (t ChainTime) isBefore(other ChainTime) bool {
	return cmp.Or(cmp.Compare(t.configuration, other.configuration), cmp.Compare(t.counter, other.counter), cmp.Compare(t.number, other.number)) < 0
}

// hasNewerRevocation reports whether t has a revocation that other, an entry of the same token, lacks.
func (t Token) hasNewerRevocation(other Token) bool {
	return t.IsRevoked && (!other.IsRevoked || other.changedAt.isBefore(t.changedAt))
}

// mergeToken returns t with the newer revocation of both entries, or else with the earlier known time of its creation.
func (t Token) mergeToken(other Token) Token {
	isCreatedEarlier := !t.IsRevoked && !other.changedAt.isZero() && (t.changedAt.isZero() || other.changedAt.isBefore(t.changedAt))
	if other.hasNewerRevocation(t) || isCreatedEarlier {
		t.IsRevoked, t.changedAt = other.IsRevoked, other.changedAt
	}
	return t
}

// BoundCreations returns t, the entries of the round of writtenAt, with that time for the valid tokens that have none.
func (t Table) BoundCreations(writtenAt ChainTime) (bounded Table) {
	for _, token := range t {
		if !token.IsRevoked {
			token.changedAt = cmp.Or(token.changedAt, writtenAt)
		}
		bounded = append(bounded, token)
	}
	return bounded
}

// getRevocationTimes returns the time of the last request to revoke each name.
func (t Table) getRevocationTimes() map[string]ChainTime {
	revokedAt := map[string]ChainTime{}
	for _, token := range t {
		if token.IsRevoked && revokedAt[token.Name].isBefore(token.changedAt) {
			revokedAt[token.Name] = token.changedAt
		}
	}
	return revokedAt
}

// getCreationTime returns the time for a new token of name. It exceeds now if the thief of a publisher key has written a future revocation.
func (t Table) getCreationTime(name string, now ChainTime) ChainTime {
	if revokedAt := t.getRevocationTimes()[name]; now.isBefore(revokedAt) {
		return revokedAt
	}
	return now
}

// ApplyNameRevocations revokes each token that was created before a revocation of its name. The revoking publisher
// lacked it if its round was lost. The chain must have been read up to a checkpoint of the own term,
// because a token of an earlier release counts as older than any revocation until a round shows its time.
func (k *Keeper) ApplyNameRevocations() {
	revokedAt := k.table.getRevocationTimes()
	k.MergeUnwritten(k.table.revokeTokens(func(token Token) bool {
		return !token.IsRevoked && token.changedAt.isBefore(revokedAt[token.Name])
	}))
}

// RevokeSuperseded replaces ApplyNameRevocations for the names whose revocations have no time, as those of earlier releases.
// It revokes a token if a later one of its name is revoked. scanned holds the entries of the newly read rounds in ascending order.
// The clocks decide only for a token that precedes another valid one of its name in the chain, or that no counted round holds.
func (k *Keeper) RevokeSuperseded(scanned Table) {
	newestRevokedAt, revokedAt := map[string]time.Time{}, k.table.getRevocationTimes()
	for _, token := range k.table.selectRevoked() {
		if !token.IsOperator() && revokedAt[token.Name].isZero() && token.CreatedAt.After(newestRevokedAt[token.Name]) {
			newestRevokedAt[token.Name] = token.CreatedAt
		}
	}
	for _, token := range scanned.selectTokens(func(token Token) bool { return !token.IsRevoked }) {
		if earlier, isFound := k.newestValid[token.Name]; isFound && earlier != token.Hash {
			k.isFollowed[earlier] = true
		}
		k.newestValid[token.Name] = token.Hash
	}
	k.MergeUnwritten(k.table.revokeTokens(func(token Token) bool {
		return !token.IsRevoked && (k.writtenRounds[token.Hash] == 0 || k.isFollowed[token.Hash]) && token.CreatedAt.Before(newestRevokedAt[token.Name])
	}))
}
