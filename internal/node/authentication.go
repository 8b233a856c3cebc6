package node

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// maxUnknownTokenCount bounds the requests that wait with an unknown token, which anyone can send.
const maxUnknownTokenCount = 64

var errTooManyUnknownTokens = fmt.Errorf("%w: %d requests with unknown tokens are waiting", publishing.ErrNotReady, maxUnknownTokenCount)

// authenticator is the state of the token checks that run outside the event loop. The zero value is valid.
type authenticator struct {
	// operator is the content of the node's token file, or nil.
	operator     atomic.Pointer[tokens.Credential]
	unknownCount atomic.Int64
	// hashMutex limits tokens.HashOperatorSecret to one core.
	hashMutex sync.Mutex
	// operatorHashes maps tokens.HashSecret to tokens.HashOperatorSecret, for the secrets that the table has.
	operatorHashes sync.Map
}

func (n *Node) hashOperatorSecret(secret string) round.Hash {
	n.authenticator.hashMutex.Lock()
	defer n.authenticator.hashMutex.Unlock()
	if cached := n.findOperatorHash(secret); cached != (round.Hash{}) {
		return cached
	}
	return tokens.HashOperatorSecret(n.GetNetwork().NetworkID, secret)
}

func (n *Node) findOperatorHash(secret string) round.Hash {
	cached, _ := n.authenticator.operatorHashes.Load(tokens.HashSecret(secret))
	hash, _ := cached.(round.Hash)
	return hash
}

// SetOperatorToken makes the other publishers admit this node's API token too. It must precede Run.
// storedAt is tokens.Credential.StoredAt.
func (n *Node) SetOperatorToken(secret string, storedAt time.Time) {
	operator := tokens.Credential{Secret: secret, StoredAt: storedAt}
	if n.publisher != nil {
		operator.OperatorHash = n.hashOperatorSecret(secret)
		n.publisher.SetOperatorToken(operator)
	}
	n.authenticator.operator.Store(&operator)
}

// ReplaceOperatorToken is SetOperatorToken for a running publisher.
func (n *Node) ReplaceOperatorToken(ctx context.Context, secret string) error {
	if err := n.publisher.WaitForStart(); err != nil {
		return err
	}
	operator := tokens.Credential{Secret: secret, OperatorHash: n.hashOperatorSecret(secret)}
	err := n.Inject(ctx, tokens.OperatorTokenReplaced{Credential: operator})
	if err == nil {
		n.authenticator.operator.Store(&operator)
	}
	return err
}

// GetOperatorToken returns this node's API token, and its state as far as the chain has been
// read. It follows SetOperatorToken, and does not wait for the event loop.
func (n *Node) GetOperatorToken() (secret string, _ tokens.Token) {
	operator := *n.authenticator.operator.Load()
	if n.publisher == nil {
		return operator.Secret, tokens.Token{Name: round.DefaultNamespace}
	}
	return operator.Secret, n.publisher.GetTokens().GetOwnToken(n.currentConfig.Load(), operator)
}

// FindToken returns the token with this secret, which is a customer's or
// the operator's token of another publisher. Only tokens.ErrUnknown and tokens.ErrRevoked
// say that the secret is invalid. One that was valid when last known waits for an election.
func (n *Node) FindToken(ctx context.Context, secret string) (token tokens.Token, _ error) {
	if n.publisher == nil {
		return token, tokens.ErrUnknown
	}
	if err := n.publisher.WaitForStart(); err != nil {
		return token, err
	}
	var heldCount int64
	defer func() { n.authenticator.unknownCount.Add(-heldCount) }()
	admitUnknown := sync.OnceValue(func() bool {
		heldCount = 1
		return n.authenticator.unknownCount.Add(1) <= maxUnknownTokenCount
	})
	query := &publishing.TokenQuery{Credential: tokens.Credential{Secret: secret, OperatorHash: n.findOperatorHash(secret)}}
	err := n.repeatUntilReady(ctx, func() (isRetryable bool, err error) {
		if token, err = n.queryToken(ctx, query); errors.Is(err, tokens.ErrOperatorHashRequired) {
			if !admitUnknown() {
				return false, errTooManyUnknownTokens
			}
			query.OperatorHash = n.hashOperatorSecret(secret)
			if token, err = n.queryToken(ctx, query); token.IsOperator() || errors.Is(err, tokens.ErrRevoked) {
				n.authenticator.operatorHashes.Store(tokens.HashSecret(secret), query.OperatorHash)
			}
		}
		return token.Name != "" || errors.Is(err, publishing.ErrTermUnconfirmed) && admitUnknown(), err
	})
	return token, err
}

func (n *Node) queryToken(ctx context.Context, query *publishing.TokenQuery) (tokens.Token, error) {
	found := make(chan tokens.Token, 1)
	err := n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
		return publishing.TokenQueried{Query: query, OnFinished: func(token tokens.Token, err error) {
			found <- token
			onFinished(err)
		}}
	})
	select {
	case token := <-found:
		return token, err
	default:
		return tokens.Token{}, err
	}
}
