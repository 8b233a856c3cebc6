package tokens

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// RevokedAfterLoss is the notice of tokens that are revoked because a lost round may have revoked them.
type RevokedAfterLoss struct {
	core.EventMarker
	LostRound round.Number
	Tokens    Table
}

// CountRevoked returns wire.ReservedRecord.RevokedCount for the round that was packed last. If the table starts at or before
// an unread round, that may have revoked an unknown token, so the result is one that no table with a valid token reaches.
func (k *Keeper) CountRevoked(firstRound round.Number) int {
	if 0 < firstRound && firstRound <= k.lastSkippedRound {
		return wire.MaxTokenEntries
	}
	known := k.table
	for _, undecided := range k.packed {
		known = known.mergeTable(undecided.tokens.selectRevoked())
	}
	return len(known.selectRevoked())
}

// CountTokens returns wire.ReservedRecord.TokenCount for the round that was packed last.
func (k *Keeper) CountTokens() int {
	if k.lastSkippedRound == 0 {
		return 0
	}
	known := k.table
	for _, undecided := range k.packed {
		known = known.mergeTable(undecided.tokens)
	}
	return len(known)
}

// MarkUnread records that some counted rounds up to number were not read, because they are lost, expired or old.
func (k *Keeper) MarkUnread(number round.Number) {
	k.lastSkippedRound = max(k.lastSkippedRound, number)
	if number > k.stored.CompleteRound {
		k.unreadRound = max(k.unreadRound, number)
	}
	if len(k.listUnconfirmed()) == 0 {
		k.unreadRound = 0
	}
}

// CheckRecord undoes MarkUnread if the record of round number, which may be nil, shows that no
// revocation is missing. Its author must have known the tokens of the unread rounds.
func (k *Keeper) CheckRecord(number round.Number, record *wire.ReservedRecord) {
	first := record.GetFirstTokenRound()
	if 0 < first && first <= k.unreadRound && k.unreadRound < number && len(k.table.selectRevoked()) >= int(record.GetRevokedCount()) {
		k.unreadRound = 0
		if count := int(record.GetTokenCount()); 0 < count && count < len(k.table) {
			k.unreadRound = first - 1 // The author lacked a token, and so perhaps its revocation.
		}
	}
}

// listUnconfirmed returns the valid tokens that no round after unreadRound holds, revoked.
func (k *Keeper) listUnconfirmed() Table {
	return k.table.revokeTokens(func(token Token) bool {
		return !token.IsRevoked && k.writtenRounds[token.Hash] <= k.unreadRound
	})
}

// GetProposedTable returns the table that DecideRounds would leave, or nil if that may lack a revocation.
func (k *Keeper) GetProposedTable(countsRound func(round.Number) bool) Table {
	if k.unreadRound > 0 {
		return nil
	}
	proposed := k.table
	for _, undecided := range k.packed {
		if countsRound(undecided.number) {
			proposed = proposed.mergeTable(undecided.tokens)
		}
	}
	return proposed
}

// RevokeUnconfirmed revokes each token that the unread rounds may have revoked. The chain must
// have been read up to a checkpoint of the own term, since any later round can confirm a token.
// snapshot, which is merged first, is nil or a result of GetProposedTable that covers all unread rounds.
func (k *Keeper) RevokeUnconfirmed(snapshot Table) {
	k.MergeUnwritten(snapshot)
	if k.unreadRound == 0 {
		return
	}
	isConfirmed := map[round.Hash]bool{}
	for _, token := range snapshot {
		isConfirmed[token.Hash] = true
	}
	lostRound, unconfirmed := k.unreadRound, k.listUnconfirmed().selectTokens(func(token Token) bool { return !isConfirmed[token.Hash] })
	if k.unreadRound = 0; len(unconfirmed) == 0 {
		return
	}
	for _, token := range unconfirmed {
		// Until the next rounds hold the revocations, a reader must still reach lostRound.
		k.writtenRounds[token.Hash] = cmp.Or(k.writtenRounds[token.Hash], lostRound)
	}
	k.MergeUnwritten(unconfirmed)
	k.context.Notify(RevokedAfterLoss{LostRound: lostRound, Tokens: unconfirmed})
}
