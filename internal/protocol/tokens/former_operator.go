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
// replacement, so creating those again ends that. That also holds if the lost changes have replaced the operator's token.

// listSigners returns the keys of the valid operator's token, and of the last replaced ones that were valid after the token with hash was created.
func (t *Table) listSigners(hash round.Hash) (keys []round.Hash) {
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
	return append(keys[max(0, len(keys)-maxFormerSignerCount):], t.operatorKey)
}

// collectFormerRevocations adds the reported revocations of customers' tokens that a replaced operator's token has signed, or a
// successor of it among reported, to formerRevocations. It stops at the first entry of another signer, which bounds the work for a hostile report.
func (r *Replicator) collectFormerRevocations(reported []Entry) {
	// successor is the last operator's key of reported that the log lacks, and ancestor the log's key from which it descends.
	var successor, ancestor round.Hash
	isSignedWith := func(entry Entry, keys []round.Hash) bool {
		if slices.Contains(keys, ancestor) && entry.isSignedBy(r.context.Config.NetworkID, successor) {
			return true
		}
		index := slices.IndexFunc(keys, func(key round.Hash) bool { return entry.isSignedBy(r.context.Config.NetworkID, key) })
		if index >= 0 && entry.IsOperator() {
			ancestor = keys[index]
		}
		return index >= 0
	}
	for _, entry := range reported {
		switch isKnown := r.pending.HasHash(entry.Hash); {
		case entry.IsOperator() && !entry.IsRevoked && !isKnown:
			if !isSignedWith(entry, r.pending.listSigners(r.pending.tokens[0].Hash)) {
				return
			}
			successor = entry.Hash
		case !entry.IsRevoked || entry.IsOperator() || !isKnown || !r.pending.isChangedBy(entry.Token):
		case isSignedWith(entry, r.pending.listSigners(entry.Hash)):
			r.formerRevocations[entry.Hash] = entry.Token
		default:
			return
		}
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
