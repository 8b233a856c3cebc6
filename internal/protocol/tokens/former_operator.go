package tokens

import (
	"slices"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxFormerSignerCount bounds the signature checks for one reported revocation.
const maxFormerSignerCount = 8

// A restore can lose a revocation, and the operator's token can be replaced before a replica reports it. Replicas
// refuse the signature of a replaced token, so the publisher signs the revocation again with its own.
//
// A hostile voter with a leaked token can forge such a report. It revokes only customers' tokens from before the
// replacement, so creating those again ends that.

// listFormerSigners returns the keys of the last replaced operator's tokens that were valid after the token with hash was created.
func (t *Table) listFormerSigners(hash round.Hash) (keys []round.Hash) {
	createdIndex, isKnown := t.indexes[hash]
	var previous round.Hash
	for index, token := range t.tokens {
		if token.IsOperator() {
			if isKnown && index > createdIndex && previous != (round.Hash{}) {
				keys = append(keys, previous)
			}
			previous = token.Hash
		}
	}
	return keys[max(0, len(keys)-maxFormerSignerCount):]
}

// collectFormerRevocations adds the reported revocations of customers' tokens that a replaced operator's token has signed
// to formerRevocations. It stops at the first one that no such token has signed, which bounds the work for a hostile report.
func (r *Replicator) collectFormerRevocations(reported []Entry) {
	for _, entry := range reported {
		if !entry.IsRevoked || entry.IsOperator() || !r.pending.HasHash(entry.Hash) || !r.pending.isChangedBy(entry.Token) {
			continue
		}
		if !slices.ContainsFunc(r.pending.listFormerSigners(entry.Hash), func(key round.Hash) bool { return entry.isSignedBy(r.context.Config.NetworkID, key) }) {
			return
		}
		r.formerRevocations[entry.Hash] = entry.Token
	}
}

// signFormerRevocations waits until the token file has the valid operator's token.
func (r *Replicator) signFormerRevocations() {
	if len(r.formerRevocations) == 0 || r.own.Secret == "" || r.own.GetOperatorKey() != r.pending.operatorKey {
		return
	}
	for _, token := range r.pending.ListTokens() {
		if revoked, isReported := r.formerRevocations[token.Hash]; isReported && !token.IsRevoked {
			r.appendEntries(signEntry(r.context.Config.NetworkID, r.own, revoked))
		}
	}
	clear(r.formerRevocations)
}
