// Package tokens holds the table of the tokens that may publish.
//
// The table travels in the chain, so that every publisher admits the same customers
// with any disk. A change takes effect once a committed checkpoint counts its round.
// The chain is divided into epochs, in each of which every token is written again.
//
// A publisher also stores a copy. Whatever that has beyond the chain, as after an
// upgrade or the loss of a round, it writes into the chain, or sends to the active publisher.
// If rounds are given up, only the publisher that continues the chain keeps their valid tokens.
package tokens

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/cobalt-relay/colonnade/internal/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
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
	// ErrSuspended holds until the token's publisher has the current key, since it may have used a leaked one.
	ErrSuspended = errors.New("the token may be that of a publisher which has not run with the rotated publisher key; give it that key, or use another publisher's token")
	// ErrOperatorHashRequired asks the caller to set Credential.OperatorHash.
	ErrOperatorHashRequired = errors.New("the token may be an operator's")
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
	// awaitedPublisher is the result of Keeper.getAwaitedAfter.
	awaitedPublisher identity.NodeID
}

// Keeper holds a publisher's table, and chooses the tokens for each round.
type Keeper struct {
	context *core.Context
	table   Table
	// revoked holds the tokens that table revokes.
	revoked map[ID]bool
	// markedID is 0, or this publisher's token while it has no entry, and will be recorded as revoked.
	markedID ID
	// term is the last one of this publisher.
	term round.Term
	// stored describes the stored table.
	stored Position
	// unreadRound is 0, or else the rounds up to it may hold a revocation that table lacks.
	unreadRound round.Number
	// lastSkippedRound is the highest argument of MarkUnread. The whole table is written again after it.
	lastSkippedRound round.Number
	// writtenRounds has the newest counted round that holds each token as table has it.
	writtenRounds map[round.Hash]round.Number
	// outdated holds the tokens that were revoked after their entry in writtenRounds.
	outdated map[round.Hash]bool
	packed   []packedRound
	requests []*request
	// newestValid has the last valid token of each name in the scanned rounds, and isFollowed holds the earlier ones.
	newestValid map[string]round.Hash
	isFollowed  map[round.Hash]bool
	// writtenAwaitedPublisher is the publisher that the newest counted record awaits, or zero.
	writtenAwaitedPublisher identity.NodeID

	getRegistry func() *membership.Registry
	// operator is the content of this publisher's token file, or zero.
	operator Credential
	// operatorHashes holds the wire.OperatorToken of each connected publisher.
	operatorHashes map[identity.NodeID]operatorHashes
}

// NewKeeper returns a keeper that starts from the results of LoadTable. operator may be zero.
func NewKeeper(context *core.Context, stored Table, position Position, operator Credential, getRegistry func() *membership.Registry) *Keeper {
	k := &Keeper{
		context: context, stored: position, revoked: map[ID]bool{}, writtenRounds: map[round.Hash]round.Number{},
		getRegistry: getRegistry, operator: operator, operatorHashes: map[identity.NodeID]operatorHashes{},
		outdated: map[round.Hash]bool{}, newestValid: map[string]round.Hash{}, isFollowed: map[round.Hash]bool{},
	}
	k.setTable(stored)
	if operator.Secret != "" {
		context.Every(announcementPeriod, k.announceOperatorToken)
	}
	return k
}

func (k *Keeper) setTable(table Table) {
	k.table = table
	for _, token := range table.selectRevoked() {
		k.revoked[token.GetID()] = true
	}
	config := k.context.Config
	k.markedID = 0
	if own := table.GetOwnToken(config, k.operator); own.IsRevoked {
		k.revoked[own.GetID()] = true
	} else if k.isPresumedRevoked(table, config.NodeID, k.operator.getHashes(config)) {
		k.markedID = own.GetID()
	}
}

// updateTable installs and announces merged, if it differs from the table.
func (k *Keeper) updateTable(merged Table) {
	if !slices.Equal(merged, k.table) {
		k.setTable(merged)
		k.context.Notify(TableChanged{Table: merged})
	}
}

// SetTerm must precede the first request and the first round of a term.
func (k *Keeper) SetTerm(term round.Term) { k.term = term }

// IsRevoked reports whether the table revokes the token with this ID.
func (k *Keeper) IsRevoked(id ID) bool { return k.revoked[id] || id != 0 && id == k.markedID }

// LacksAny reports whether the table lacks one of tokens.
func (k *Keeper) LacksAny(tokens Table) bool { return len(k.table.mergeTable(tokens)) > len(k.table) }

// FindToken returns the token of a credential.
func (k *Keeper) FindToken(credential Credential) (Token, error) {
	config := k.context.Config
	token, isFound := k.table.findToken(HashSecret(credential.Secret))
	switch {
	case isFound && !token.IsOperator():
	case k.operator.Secret != "" && subtle.ConstantTimeCompare([]byte(credential.Secret), []byte(k.operator.Secret)) == 1:
		token, isFound = k.table.GetOwnToken(config, k.operator), true
	case credential.isGenerated() && credential.OperatorHash == round.Hash{} && slices.ContainsFunc(k.table, Token.IsOperator):
		return Token{}, ErrOperatorHashRequired
	default:
		hashes := credential.getHashes(config)
		token, isFound = k.table.findOperatorToken(hashes)
		if isFound && !token.IsRevoked && k.isSuspended(hashes) || !isFound && k.mayBeRecordedUnderEarlierKey(credential) {
			return Token{}, ErrSuspended
		}
	}
	switch {
	case !isFound:
		return Token{}, ErrUnknown
	case token.IsRevoked:
		return Token{}, ErrRevoked
	}
	return token, nil
}

// IsEmpty reports whether there is no token, not even in an undecided round or on an awaited publisher's disk.
func (k *Keeper) IsEmpty() bool {
	return len(k.table) == 0 && len(k.packed) == 0 && k.GetAwaitedBytes() == 0
}

func (k *Keeper) getQuarterWindow() uint64 {
	return max(1, k.context.Config.RetentionRounds/4)
}

// listDue returns what round number should hold: the changes, and then the tokens that
// its epoch lacks, the least recently written first.
func (k *Keeper) listDue(number round.Number) Table {
	epochStart := max(k.lastSkippedRound+1, number-number%min(MaxEpochRounds, k.getQuarterWindow()))
	unwritten := k.table.selectTokens(func(token Token) bool {
		return k.writtenRounds[token.Hash] < epochStart || k.outdated[token.Hash]
	})
	slices.SortStableFunc(unwritten, func(a, b Token) int {
		return cmp.Compare(k.writtenRounds[a.Hash], k.writtenRounds[b.Hash])
	})
	operatorChanges := k.listOperatorChanges().BoundCreations(k.table.getCreationTime(round.DefaultNamespace, NewChainTime(k.term, number)))
	return k.removePacked(Table{}.mergeTable(slices.Concat(k.listRequested(), operatorChanges, unwritten)))
}

// listUndecided returns the tokens of the undecided rounds and of the waiting requests.
func (k *Keeper) listUndecided() (undecided Table) {
	for _, packed := range k.packed {
		undecided = append(undecided, packed.tokens...)
	}
	return append(undecided, k.listRequested()...)
}

// ListUnwritten returns the tokens that the chain lacks, revoked ones first.
func (k *Keeper) ListUnwritten() Table {
	unwritten := k.table.selectTokens(func(token Token) bool { return k.writtenRounds[token.Hash] == 0 || k.outdated[token.Hash] })
	if k.unreadRound > 0 {
		return unwritten.selectRevoked()
	}
	return unwritten.selectRevoked().mergeTable(unwritten)
}

// MergeUnwritten merges tokens that the next rounds must hold, unless the table has them already.
func (k *Keeper) MergeUnwritten(added Table) {
	for _, token := range added.selectRevoked() {
		if current, isFound := k.table.findToken(token.Hash); isFound && token.hasNewerRevocation(current) {
			k.outdated[token.Hash] = true
		}
	}
	k.updateTable(k.table.mergeTable(added))
}

// removePacked returns those of tokens that are in no undecided round.
func (k *Keeper) removePacked(tokens Table) Table {
	packedTokens := map[round.Hash]Token{}
	for _, undecided := range k.packed {
		for _, token := range undecided.tokens {
			packedTokens[token.Hash] = token.mergeToken(packedTokens[token.Hash])
		}
	}
	return tokens.selectTokens(func(token Token) bool {
		packed, isPacked := packedTokens[token.Hash]
		return !isPacked || token.hasNewerRevocation(packed)
	})
}

// GetReservedBytes returns how much of round number must be left to PackTokens.
func (k *Keeper) GetReservedBytes(number round.Number) int {
	limit := max(ReservedBytes, k.table.GetEncodedBytes()/int(k.getQuarterWindow()))
	return min(limit, k.GetAwaitedBytes()+k.listDue(number).GetEncodedBytes())
}

// PackTokens returns up to maxBytes of tokens for round number, and its
// wire.ReservedRecord.FirstTokenRound.
func (k *Keeper) PackTokens(number round.Number, maxBytes int) (packed Table, firstRound round.Number) {
	for _, token := range k.listDue(number) {
		if maxBytes -= token.getEncodedBytes(); maxBytes >= 0 {
			packed = append(packed, token)
		}
	}
	if awaited := k.getAwaitedAfter(packed); len(packed) > 0 || cmp.Or(awaited, k.writtenAwaitedPublisher) != (identity.NodeID{}) {
		k.packed = append(k.packed, packedRound{number, packed, awaited})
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
// A checkpoint of the current term has decided them. The caller then stores the table.
func (k *Keeper) DecideRounds(last round.Number, countsRound func(round.Number) bool) {
	for len(k.packed) > 0 && k.packed[0].number <= last {
		decided := k.packed[0]
		k.packed = k.packed[1:]
		if countsRound(decided.number) {
			k.AddRound(decided.number, decided.tokens)
			if k.writtenAwaitedPublisher = decided.awaitedPublisher; decided.awaitedPublisher == (identity.NodeID{}) {
				k.ClearAwaitedPublisher()
			}
		}
	}
	k.finishRequests(last)
}

// AddRound merges the tokens of a round that counts. The caller then stores the table.
func (k *Keeper) AddRound(number round.Number, added Table) {
	merged := k.table.mergeTable(added)
	if len(merged) > len(k.table) {
		k.stored.CompleteRound = min(k.stored.CompleteRound, number-1) // The table may have been stored while the round was lost.
	}
	for _, token := range added {
		if current, isKept := merged.findToken(token.Hash); isKept && !current.hasNewerRevocation(token) {
			k.writtenRounds[token.Hash] = max(k.writtenRounds[token.Hash], number)
			delete(k.outdated, token.Hash)
		}
	}
	if len(added) > 0 {
		k.updateTable(merged)
	}
}

// ForgetRounds undoes every AddRound, after the chain was cut back. The table stays,
// and so is written again.
func (k *Keeper) ForgetRounds() {
	k.lastSkippedRound = 0
	clear(k.writtenRounds)
	clear(k.newestValid)
	clear(k.isFollowed)
}

// DeleteUnwritten deletes the valid tokens that no counted round holds. It revokes none,
// because the active publisher may have them too, and then writes them again.
func (k *Keeper) DeleteUnwritten() {
	k.updateTable(k.table.selectTokens(func(token Token) bool { return token.IsRevoked || k.writtenRounds[token.Hash] > 0 }))
}

// GetPosition returns the result of LoadTable, as updated by StoreTable.
func (k *Keeper) GetPosition() Position { return k.stored }

// StoreTable stores the table, after the chain has been applied up to committed.
// After a failure the older copy remains, and the chain has the rest.
func (k *Keeper) StoreTable(committed *checkpoint.Checkpoint) {
	if k.unreadRound == 0 {
		k.stored.CompleteRound = committed.Round.Number
	}
	if committed.IsAfter(k.stored.Term, k.stored.Round.Number) {
		k.stored.Term, k.stored.Round = committed.Term, committed.Round
	}
	k.writeTable()
}

func (k *Keeper) writeTable() {
	list := &wire.TokenList{
		Entries: k.table.EncodeEntries(), Round: k.stored.CompleteRound, CheckpointTerm: k.stored.Term.Encode(),
		CheckpointRound: k.stored.Round.Number, CheckpointHeaderHash: slices.Clone(k.stored.Round.Hash[:]),
		AwaitedPublisher: slices.Clone(k.stored.AwaitedPublisher[:]),
	}
	encodeList := func() ([]byte, error) { return proto.Marshal(list) }
	k.context.WriteState(core.QueueCommit, stateKey, encodeList, func(err error) {
		if err != nil {
			k.context.Notify(core.CommitFailed{Err: err})
		}
	})
}
