// Package tokens holds the table of the tokens that may publish.
//
// The table travels in the chain, so that every publisher admits the same customers
// with any disk. A change takes effect once a committed checkpoint counts its round.
// The chain is divided into epochs, in each of which every token is written again.
//
// A publisher also stores a copy. Whatever that has beyond the chain, as after an
// upgrade or the loss of a round, it writes into the chain.
package tokens

import (
	"cmp"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// MaxEpochRounds is the length of an epoch, unless the retention window is short.
	MaxEpochRounds = 256
	// ReservedBytes of a round go to tokens before any submission gets its share. A table
	// gets more only if it would otherwise take over a quarter of the retention window.
	ReservedBytes = 680
)

// The refusals of Keeper.FindToken.
var (
	// ErrRevoked is final, however old the table is.
	ErrRevoked = errors.New("the token is revoked")
	// ErrUnknown holds only as far as the chain has been read.
	ErrUnknown = errors.New("the token is unknown")
)

// TableChanged is the notice of a new table.
type TableChanged struct {
	core.EventMarker
	Table Table
}

// packedRound is a round of the current term that no checkpoint has decided.
type packedRound struct {
	number round.Number
	tokens Table
}

// Keeper holds a publisher's table, and chooses the tokens for each round.
type Keeper struct {
	context *core.Context
	table   Table
	// revoked holds the revoked tokens of table.
	revoked map[ID]bool
	// storedRound is a round up to which the stored table has every change.
	storedRound round.Number
	// writtenRounds has the newest counted round that holds each token as table has it.
	writtenRounds map[round.Hash]round.Number
	// outdated holds the tokens that were revoked after their entry in writtenRounds.
	outdated map[round.Hash]bool
	packed   []packedRound
	requests []*request

	operatorSecret string
	// operatorHashes holds the wire.OperatorToken of each connected publisher.
	operatorHashes map[identity.NodeID]round.Hash
}

// NewKeeper returns a keeper that starts from the results of LoadTable. operatorSecret may be empty.
func NewKeeper(context *core.Context, stored Table, storedRound round.Number, operatorSecret string) *Keeper {
	k := &Keeper{
		context: context, storedRound: storedRound, revoked: map[ID]bool{}, writtenRounds: map[round.Hash]round.Number{},
		operatorSecret: operatorSecret, operatorHashes: map[identity.NodeID]round.Hash{},
		outdated: map[round.Hash]bool{},
	}
	k.setTable(stored)
	if operatorSecret != "" {
		context.Every(announcementPeriod, k.announceOperatorToken)
	}
	return k
}

func (k *Keeper) setTable(table Table) {
	k.table = table
	for _, token := range table.selectRevoked() {
		k.revoked[token.GetID()] = true
	}
}

// updateTable installs and announces merged, if it differs from the table.
func (k *Keeper) updateTable(merged Table) {
	if !slices.Equal(merged, k.table) {
		k.setTable(merged)
		k.context.Notify(TableChanged{Table: merged})
	}
}

// IsRevoked reports whether the table revokes the token with this ID.
func (k *Keeper) IsRevoked(id ID) bool { return k.revoked[id] }

// FindToken returns the token with this secret. The table does
// not decide about this publisher's own operator token: its token file does.
func (k *Keeper) FindToken(secret string) (Token, error) {
	config := k.context.Config
	token, isFound := k.table.findToken(HashSecret(secret))
	if !isFound || token.IsOperator() {
		token, isFound = k.table.findToken(hashOperatorSecret(config.PublisherPrivateKey, secret))
	}
	switch {
	case !isFound:
		return Token{}, ErrUnknown
	case token.IsRevoked || token.IsOperator() && token.Publisher == config.NodeID:
		return Token{}, ErrRevoked
	}
	return token, nil
}

// IsEmpty reports whether there is no token, not even in an undecided round.
func (k *Keeper) IsEmpty() bool { return len(k.table) == 0 && len(k.packed) == 0 }

func (k *Keeper) getQuarterWindow(number round.Number) uint64 {
	return max(1, k.context.Config.GetWindowRounds(number)/4)
}

// listDue returns what round number should hold: the changes, and then the tokens that
// its epoch lacks, the least recently written first.
func (k *Keeper) listDue(number round.Number) Table {
	epochStart := max(1, number-number%min(MaxEpochRounds, k.getQuarterWindow(number)))
	unwritten := k.table.selectTokens(func(token Token) bool {
		return k.writtenRounds[token.Hash] < epochStart || k.outdated[token.Hash]
	})
	slices.SortStableFunc(unwritten, func(a, b Token) int {
		return cmp.Compare(k.writtenRounds[a.Hash], k.writtenRounds[b.Hash])
	})
	return k.removePacked(Table{}.mergeTable(slices.Concat(k.listRequested(), k.listOperatorChanges(), unwritten)))
}

// removePacked returns those of tokens that are in no undecided round.
func (k *Keeper) removePacked(tokens Table) Table {
	isPackedRevoked := map[round.Hash]bool{}
	for _, undecided := range k.packed {
		for _, token := range undecided.tokens {
			isPackedRevoked[token.Hash] = isPackedRevoked[token.Hash] || token.IsRevoked
		}
	}
	return tokens.selectTokens(func(token Token) bool {
		isRevoked, isPacked := isPackedRevoked[token.Hash]
		return !isPacked || token.IsRevoked && !isRevoked
	})
}

// GetReservedBytes returns how much of round number must be left to PackTokens.
func (k *Keeper) GetReservedBytes(number round.Number) int {
	limit := max(ReservedBytes, k.table.GetEncodedBytes()/int(k.getQuarterWindow(number)))
	return min(limit, k.listDue(number).GetEncodedBytes())
}

// PackTokens returns up to maxBytes of tokens for round number, and its
// wire.ReservedRecord.FirstTokenRound.
func (k *Keeper) PackTokens(number round.Number, maxBytes int) (packed Table, firstRound round.Number) {
	for _, token := range k.listDue(number) {
		if maxBytes -= token.getEncodedBytes(); maxBytes >= 0 {
			packed = append(packed, token)
		}
	}
	if len(packed) > 0 {
		k.packed = append(k.packed, packedRound{number, packed})
	}
	if len(k.packed) > 0 {
		firstRound = k.packed[0].number
	}
	for _, written := range k.writtenRounds {
		firstRound = min(cmp.Or(firstRound, written), written)
	}
	return packed, firstRound
}

// DiscardRounds forgets what PackTokens returned for the rounds from first on.
func (k *Keeper) DiscardRounds(first round.Number) {
	k.packed = slices.DeleteFunc(k.packed, func(undecided packedRound) bool { return undecided.number >= first })
}

// DecideRounds applies what PackTokens returned for the rounds up to last, if they count.
func (k *Keeper) DecideRounds(last round.Number, countsRound func(round.Number) bool) {
	undecidedCount := len(k.packed)
	for len(k.packed) > 0 && k.packed[0].number <= last {
		decided := k.packed[0]
		k.packed = k.packed[1:]
		if countsRound(decided.number) {
			k.AddRound(decided.number, decided.tokens)
		}
	}
	if len(k.packed) < undecidedCount {
		k.StoreTable(last)
	}
}

// AddRound merges the tokens of a round that counts. The caller then stores the table.
func (k *Keeper) AddRound(number round.Number, added Table) {
	merged := k.table.mergeTable(added)
	for _, token := range added {
		if current, isKept := merged.findToken(token.Hash); isKept && current.IsRevoked == token.IsRevoked {
			k.writtenRounds[token.Hash] = max(k.writtenRounds[token.Hash], number)
			delete(k.outdated, token.Hash)
		}
	}
	if len(added) > 0 {
		k.updateTable(merged)
	}
	k.finishRequests()
}

// ForgetRounds undoes every AddRound, after the chain was cut back. The table stays,
// and so is written again.
func (k *Keeper) ForgetRounds() { clear(k.writtenRounds) }

// StoreTable stores the table, which must have every change up to round number.
// After a failure the older copy remains, and the chain has the rest.
func (k *Keeper) StoreTable(number round.Number) {
	list := &wire.TokenList{Entries: k.table.EncodeEntries(), Round: number}
	k.storedRound = number
	encodeList := func() ([]byte, error) { return proto.Marshal(list) }
	k.context.WriteState(core.QueueCommit, stateKey, encodeList, func(err error) {
		if err != nil {
			k.context.Notify(core.CommitFailed{Err: err})
		}
	})
}
