package tokens

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// MaxTokenCount bounds the customers' tokens ever created. It leaves room for a merge.
const MaxTokenCount = wire.MaxTokenEntries / 2

// The refusals of a change.
var (
	// ErrExists reports a name that has a valid token.
	ErrExists = errors.New("token exists")
	// ErrNotFound reports a name that never had a token.
	ErrNotFound = errors.New("no such token")
	// ErrTooMany reports that MaxTokenCount or maxOperatorTokenCount is reached.
	ErrTooMany = errors.New("too many tokens")
	// ErrNotCommitted reports a timeout. The change may still take effect.
	ErrNotCommitted = errors.New("the network has not committed the change")
)

// Change creates a token for Name, or else revokes all tokens of Name.
type Change struct {
	Name string
	// Hash is that of the new token, or zero for a revocation.
	Hash round.Hash
	// RequesterID names the token that admitted the request, perhaps from a stale table. It may be 0.
	RequesterID ID
}

// request is a Change that is not answered yet.
type request struct {
	tokens Table
	// refusal is the answer instead of a success.
	refusal error
	// firstRound was signed after the request. Its commit in this term shows that no other
	// publisher had changed the table by then, so every answer waits for it.
	firstRound round.Number
	onFinished func(error)
	timer      *core.Timer
}

// RequestChange calls onFinished once: when the committed chain has decided change, or with an error after
// timeout at the latest. The chain must have been read to its end. nextRound is the first unsigned round.
// mayLackTokens is set while a lost round may hold tokens that the table lacks.
func (k *Keeper) RequestChange(change Change, nextRound round.Number, mayLackTokens bool, timeout time.Duration, onFinished func(error)) {
	if k.IsRevoked(change.RequesterID) {
		onFinished(ErrRevoked)
		return
	}
	added := &request{firstRound: nextRound, onFinished: onFinished}
	known := k.table.mergeTable(append(k.listUndecided(), k.listOperatorChanges()...))
	if change.Name == round.DefaultNamespace {
		known = known.mergeTable(k.listRevocationMarkers(known, mayLackTokens))
	}
	added.tokens, added.refusal = known.listChangedTokens(change, NewChainTime(k.term, nextRound), k.context.Wall)
	if change.Name == round.DefaultNamespace && added.refusal == nil && len(known.selectTokens(Token.IsOperator)) >= maxOperatorTokenCount {
		added.refusal = fmt.Errorf("%w: the table has reached its limit of %d entries for operators' tokens, so a newer token stays valid; "+
			"replace each publisher's token file and restart it", ErrTooMany, maxOperatorTokenCount)
	}
	added.timer = k.context.After(timeout, func() {
		k.finishRequest(added, fmt.Errorf("%w within %s, but still may; revoke %q, and then repeat a creation",
			ErrNotCommitted, timeout, change.Name))
	})
	k.requests = append(k.requests, added)
}

// RevokesUnknownName reports whether change is the revocation of a name that the table lacks.
func (k *Keeper) RevokesUnknownName(change Change) bool {
	return change.Hash == round.Hash{} && !slices.ContainsFunc(k.table, func(token Token) bool { return token.Name == change.Name })
}

func (t Table) listChangedTokens(change Change, changedAt ChainTime, now time.Time) (Table, error) {
	hasName := func(token Token) bool { return token.Name == change.Name }
	if change.Hash == (round.Hash{}) {
		if !slices.ContainsFunc(t, hasName) {
			return nil, fmt.Errorf("%w: %.80q", ErrNotFound, change.Name)
		}
		revoked := t.revokeTokens(hasName)
		revoked[len(revoked)-1].changedAt = changedAt
		return revoked, nil
	}
	if created, isRepeated := t.findToken(change.Hash); isRepeated && !created.IsRevoked {
		return Table{created}, nil // The request began in an earlier term.
	}
	switch err := round.CheckNamespace(change.Name); {
	case err != nil:
		return nil, err
	case change.Name == round.DefaultNamespace:
		return nil, fmt.Errorf("%w: %q is the namespace of the operator's token", ErrExists, change.Name)
	case slices.ContainsFunc(t, func(token Token) bool { return hasName(token) && !token.IsRevoked }):
		return nil, fmt.Errorf("%w: revoke %q first to replace it", ErrExists, change.Name)
	case len(t)-len(t.selectTokens(Token.IsOperator)) >= MaxTokenCount:
		return nil, fmt.Errorf("%w: the limit is %d, revoked ones included", ErrTooMany, MaxTokenCount)
	}
	createdAt := now.Unix()
	for _, earlier := range t.selectTokens(hasName) {
		createdAt = max(createdAt, earlier.CreatedAt.Unix()) // Keeper.RevokeSuperseded orders a name's tokens by CreatedAt.
	}
	return Table{{Name: change.Name, Hash: change.Hash, CreatedAt: time.Unix(createdAt, 0), changedAt: t.getCreationTime(change.Name, changedAt)}}, nil
}

// CancelRequests fails every waiting request with err. It must be called at the end of a term.
func (k *Keeper) CancelRequests(err error) {
	for _, waiting := range slices.Clone(k.requests) {
		k.finishRequest(waiting, err)
	}
}

// HasUnpackedRequest reports whether a caller of RequestChange waits for a round after newest.
func (k *Keeper) HasUnpackedRequest(newest round.Number) bool {
	return len(k.requests) > 0 && (k.requests[len(k.requests)-1].firstRound > newest || len(k.removePacked(k.listRequested())) > 0)
}

func (k *Keeper) listRequested() (requested Table) {
	for _, waiting := range k.requests {
		requested = append(requested, waiting.tokens.selectTokens(k.isUnwritten)...)
	}
	return requested
}

func (k *Keeper) isUnwritten(requested Token) bool {
	current, _ := k.table.findToken(requested.Hash)
	return k.writtenRounds[requested.Hash] == 0 || k.outdated[requested.Hash] || requested.hasNewerRevocation(current)
}

func (k *Keeper) finishRequests(committedRound round.Number) {
	for _, waiting := range slices.Clone(k.requests) {
		if waiting.firstRound <= committedRound && !slices.ContainsFunc(waiting.tokens, k.isUnwritten) {
			k.finishRequest(waiting, waiting.refusal)
		}
	}
}

func (k *Keeper) finishRequest(finished *request, err error) {
	k.requests = slices.DeleteFunc(k.requests, func(other *request) bool { return other == finished })
	finished.timer.Stop()
	finished.onFinished(err)
}
