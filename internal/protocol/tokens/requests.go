package tokens

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/checkpoint"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// MaxTokenCount bounds the customers' tokens ever created, and separately the operator's.
	MaxTokenCount = 4096
	// maxMergedLength leaves room in the log for resets, and for the revocation of every valid token.
	maxMergedLength = checkpoint.MaxTokenLogLength / 2
	// proposalRetryDelay separates the commits for one request.
	proposalRetryDelay = time.Second
)

// The refusals of a change, besides ErrRevoked and ErrUnknown for its requester.
var (
	// ErrExists reports a name that has a valid token.
	ErrExists = errors.New("token exists")
	// ErrNotFound reports a name that never had a token.
	ErrNotFound = errors.New("no such token")
	// ErrTooMany reports that MaxTokenCount is reached.
	ErrTooMany = errors.New("too many tokens")
	// ErrNotCommitted reports a timeout. The change may still take effect.
	ErrNotCommitted = errors.New("the network has not committed the change")
	// ErrNotReady reports that the publisher has no term, or has not caught up in it. The request may be repeated.
	ErrNotReady = errors.New("this publisher does not know the current tokens and retry keys yet")
)

// Change creates a token for Name, or else revokes all tokens of Name.
type Change struct {
	Name string
	// Hash is that of the new token, or zero for a revocation.
	Hash round.Hash
	// Salt is needed to revoke round.DefaultNamespace, which replaces the operator's token.
	Salt Salt
	// Requester must be the operator's token.
	Requester Credential
}

// ChangeRequested is the event that applies a Change.
type ChangeRequested struct {
	core.EventMarker
	Change
	Timeout time.Duration
	// OnFinished is called once, during a step: with nil when the change is committed, or with a refusal. It must not block.
	OnFinished func(error)
}

// request is a ChangeRequested that is not answered yet.
type request struct {
	onFinished func(error)
	timer      *core.Timer
	// refusal is the answer instead of a success. Either holds for the log of this length.
	refusal error
	length  uint32
	// proposed is nil until a checkpoint with that log has been signed after the request. Its commit
	// also shows that no other publisher had changed the log by then, so a refusal waits for it too.
	proposed *checkpoint.Position
	// retryAt is the earliest time for another proposal, after one whose proof too few ordinary members have stored.
	retryAt time.Duration
}

func (r *Replicator) requestChange(event ChangeRequested) {
	if !r.isReady {
		event.OnFinished(ErrNotReady)
		return
	}
	isReplacement := event.Salt != Salt{} && event.Name == round.DefaultNamespace
	if isReplacement {
		event.Hash = deriveSuccessor(r.context.Config, event.Requester, event.Salt).GetOperatorKey()
	}
	changed, refusal := r.pending.listChangedTokens(event.Change, r.context.Wall)
	if isReplacement && refusal == nil {
		r.lastRequester = event.Requester
	}
	for _, token := range changed {
		r.appendEntries(signEntry(r.context.Config.NetworkID, event.Requester, token))
	}
	added := &request{onFinished: event.OnFinished, refusal: refusal, length: r.log.getHead().Length}
	added.timer = r.context.After(event.Timeout, func() {
		state := "but still may"
		if r.tableHead.Length >= added.length && (added.retryAt > 0 || r.findConfirmableLength() < added.length) {
			state = "except that only full-custody nodes have it, so start ordinary voters"
		}
		r.finishRequest(added, fmt.Errorf("%w within %s, %s; revoke %q, and then repeat a creation", ErrNotCommitted, event.Timeout, state, event.Name))
	})
	r.requests = append(r.requests, added)
	r.advance()
}

// listChangedTokens returns the contents of the entries for change. A repeated change needs none.
func (t *Table) listChangedTokens(change Change, now time.Time) ([]Token, error) {
	index, isRepeated := t.indexes[change.Hash]
	if isRepeated && !t.tokens[index].IsRevoked {
		return nil, nil // The request began in an earlier term.
	}
	if requester, err := t.FindToken(change.Requester); err != nil {
		return nil, err
	} else if !requester.IsOperator() {
		return nil, ErrUnknown
	}
	named := t.selectTokens(func(token Token) bool { return token.Name == change.Name })
	valid := slices.DeleteFunc(slices.Clone(named), func(token Token) bool { return token.IsRevoked })
	created := Token{Name: change.Name, Hash: change.Hash, Salt: change.Salt, CreatedAt: now}
	switch err := round.CheckNamespace(change.Name); {
	case change.Hash == round.Hash{} && (len(named) == 0 || created.IsOperator()):
		return nil, fmt.Errorf("%w: %.80q", ErrNotFound, change.Name)
	case change.Hash == round.Hash{}:
		for index := range valid {
			valid[index].IsRevoked = true
		}
		return valid, nil
	case err != nil:
		return nil, err
	case isRepeated:
		return nil, fmt.Errorf("%w: %q was created, and has been revoked since", ErrNotCommitted, change.Name)
	case created.IsOperator() && change.Salt == Salt{}:
		return nil, fmt.Errorf("%w: %q is the namespace of the operator's token", ErrExists, change.Name)
	case created.IsOperator() && len(named) >= MaxTokenCount:
		return nil, fmt.Errorf("%w: the operator's token was replaced %d times; use 'colonnade network update --reset-operator-token'", ErrTooMany, MaxTokenCount)
	case created.IsOperator():
	case len(valid) > 0:
		return nil, fmt.Errorf("%w: revoke %q first to replace it", ErrExists, change.Name)
	case len(t.tokens)-len(t.selectTokens(Token.IsOperator)) >= MaxTokenCount:
		return nil, fmt.Errorf("%w: the limit is %d, revoked ones included", ErrTooMany, MaxTokenCount)
	}
	return []Token{created}, nil
}

// listProposableRequests returns the requests for which a proposal of head would be the first that can answer them.
func (r *Replicator) listProposableRequests(head Head) []*request {
	if len(r.requests) == 0 {
		return nil
	}
	length := min(head.Length, r.findConfirmableLength())
	return slices.DeleteFunc(slices.Clone(r.requests), func(waiting *request) bool {
		return waiting.proposed != nil || waiting.length > length || r.context.Now < waiting.retryAt
	})
}

// finishRequests answers the requests that a commit decides. A key rotation takes the token log only from a
// proof, so a change needs another commit if that of this one would be lost with the full-custody nodes.
func (r *Replicator) finishRequests(event core.CheckpointCommitted) {
	for _, waiting := range slices.Clone(r.requests) {
		switch {
		case waiting.proposed == nil || waiting.proposed.IsNewerThan(event.Checkpoint.GetPosition()):
		case waiting.refusal == nil && event.LacksOrdinaryCopies && len(r.listOrdinaryVoters()) > 0:
			waiting.proposed, waiting.retryAt = nil, r.context.Now+proposalRetryDelay
		default:
			r.finishRequest(waiting, waiting.refusal)
		}
	}
}

func (r *Replicator) cancelRequests() {
	for _, waiting := range slices.Clone(r.requests) {
		r.finishRequest(waiting, fmt.Errorf("%w: its term ended before the change was committed", ErrNotReady))
	}
}

func (r *Replicator) finishRequest(finished *request, err error) {
	r.requests = slices.DeleteFunc(r.requests, func(other *request) bool { return other == finished })
	finished.timer.Stop()
	finished.onFinished(err)
}
