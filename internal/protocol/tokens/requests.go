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
	// ErrTooMany reports that MaxTokenCount is reached.
	ErrTooMany = errors.New("too many tokens")
	// ErrNotCommitted reports a timeout. The change may still take effect.
	ErrNotCommitted = errors.New("the network has not committed the change")
)

// Change creates a token for Name, or else revokes all tokens of Name.
type Change struct {
	Name string
	// Hash is that of the new token, or zero for a revocation.
	Hash round.Hash
}

// request is a Change that no counted round holds yet.
type request struct {
	tokens     Table
	onFinished func(error)
	timer      *core.Timer
}

// RequestChange calls onFinished once: when a counted round holds change, or with an
// error after timeout at the latest. The chain must have been read to its end.
func (k *Keeper) RequestChange(change Change, timeout time.Duration, onFinished func(error)) {
	changed, err := k.table.mergeTable(k.listRequested()).listChangedTokens(change, k.context.Wall)
	if err != nil {
		onFinished(err)
		return
	}
	added := &request{tokens: changed, onFinished: onFinished}
	added.timer = k.context.After(timeout, func() {
		k.finishRequest(added, fmt.Errorf("%w within %s, but still may; revoke %q, and then repeat a creation",
			ErrNotCommitted, timeout, change.Name))
	})
	k.requests = append(k.requests, added)
	k.finishRequests()
}

func (t Table) listChangedTokens(change Change, now time.Time) (Table, error) {
	hasName := func(token Token) bool { return token.Name == change.Name }
	if change.Hash == (round.Hash{}) {
		if !slices.ContainsFunc(t, hasName) {
			return nil, fmt.Errorf("%w: %.80q", ErrNotFound, change.Name)
		}
		return t.revokeTokens(hasName), nil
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
	return Table{{Name: change.Name, Hash: change.Hash, CreatedAt: time.Unix(now.Unix(), 0)}}, nil
}

// CancelRequests fails every change that no counted round holds yet.
func (k *Keeper) CancelRequests(reason string) {
	for _, waiting := range slices.Clone(k.requests) {
		k.finishRequest(waiting, fmt.Errorf("%w: %s", ErrNotCommitted, reason))
	}
}

// HasUnpackedRequest reports whether a caller of RequestChange waits for a further round.
func (k *Keeper) HasUnpackedRequest() bool {
	return len(k.requests) > 0 && len(k.removePacked(k.listRequested())) > 0
}

func (k *Keeper) listRequested() (requested Table) {
	for _, waiting := range k.requests {
		requested = append(requested, waiting.tokens.selectTokens(k.isUnwritten)...)
	}
	return requested
}

func (k *Keeper) isUnwritten(requested Token) bool {
	current, _ := k.table.findToken(requested.Hash)
	return k.writtenRounds[requested.Hash] == 0 || requested.IsRevoked && !current.IsRevoked
}

func (k *Keeper) finishRequests() {
	for _, waiting := range slices.Clone(k.requests) {
		if !slices.ContainsFunc(waiting.tokens, k.isUnwritten) {
			k.finishRequest(waiting, nil)
		}
	}
}

func (k *Keeper) finishRequest(finished *request, err error) {
	k.requests = slices.DeleteFunc(k.requests, func(other *request) bool { return other == finished })
	finished.timer.Stop()
	finished.onFinished(err)
}
