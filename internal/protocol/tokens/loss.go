package tokens

import (
	"cmp"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// RevokedAfterLoss is the notice of tokens that are revoked because a lost round may have revoked them.
type RevokedAfterLoss struct {
	core.EventMarker
	LostRound round.Number
	Tokens    Table
}

// CountRevoked returns wire.ReservedRecord.RevokedCount for the round that was packed last.
func (k *Keeper) CountRevoked() int {
	known := k.table
	for _, undecided := range k.packed {
		known = known.mergeTable(undecided.tokens.selectRevoked())
	}
	return len(known.selectRevoked())
}

// CountRevokedOperators returns the number of operators' tokens that the table revokes.
func (k *Keeper) CountRevokedOperators() int {
	return len(k.table.selectTokens(Token.IsOperator).selectRevoked())
}

// RevokeUnconfirmed revokes each token that the unreadable rounds up to lostRound may have revoked.
// revokedCount is the RevokedCount of a later round, or math.MaxInt if none was read.
func (k *Keeper) RevokeUnconfirmed(lostRound round.Number, revokedCount int) {
	if lostRound <= k.storedRound || len(k.revoked) >= revokedCount {
		return
	}
	unconfirmed := k.table.revokeTokens(func(token Token) bool {
		return !token.IsRevoked && k.writtenRounds[token.Hash] <= lostRound
	})
	if len(unconfirmed) == 0 {
		return
	}
	for _, token := range unconfirmed {
		// The next rounds must hold the revocations. Until then, a reader must still reach lostRound.
		k.writtenRounds[token.Hash] = cmp.Or(k.writtenRounds[token.Hash], lostRound)
		k.outdated[token.Hash] = true
	}
	k.updateTable(k.table.mergeTable(unconfirmed))
	k.context.Notify(RevokedAfterLoss{LostRound: lostRound, Tokens: unconfirmed})
}
