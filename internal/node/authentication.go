package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// maxUnknownTokenCount bounds the requests that wait with an unknown token, which anyone can send.
const maxUnknownTokenCount = 64

// authenticator is the state of the token checks that run outside the event loop. The zero value is valid.
type authenticator struct {
	// own is the content of the node's token file, refused that of the last tokens.OwnTokenRefused,
	// and derived that of the last tokens.OperatorTokenDerived. Each may be nil.
	own, refused, derived atomic.Pointer[tokens.Credential]
	unknownCount          atomic.Int64
}

// NewCredential returns the credential of a bearer token in this node's network.
func (n *Node) NewCredential(secret string) tokens.Credential {
	return tokens.NewCredential(n.GetNetwork().NetworkID, secret)
}

// IsPublisher reports whether the node has a publisher's queue and routes.
func (n *Node) IsPublisher() bool { return n.publisher != nil }

// SetOwnToken sets the content of the node's token file, with which a publisher starts a new network's token log.
// It must precede Run.
func (n *Node) SetOwnToken(secret string) {
	own := n.NewCredential(secret)
	if n.publisher != nil {
		n.publisher.SetOwnToken(own)
	}
	n.authenticator.own.Store(&own)
}

// ReplaceOwnToken is SetOwnToken for a running publisher.
func (n *Node) ReplaceOwnToken(ctx context.Context, own tokens.Credential) error {
	if err := n.publisher.WaitForStart(); err != nil {
		return err
	}
	n.authenticator.own.Store(&own)
	return n.Inject(ctx, tokens.OwnTokenLoaded{Credential: own})
}

// GetOwnToken returns the content of the node's token file. It follows SetOwnToken.
func (n *Node) GetOwnToken() tokens.Credential { return *n.authenticator.own.Load() }

// IsOwnTokenRefused reports whether the token log cannot start before the token file has a new secret.
func (n *Node) IsOwnTokenRefused() bool {
	refused := n.authenticator.refused.Load()
	return refused != nil && refused.Secret == n.GetOwnToken().Secret
}

// GetDerivedToken returns the last operator's token that this publisher has derived from a replaced one, or "".
func (n *Node) GetDerivedToken() string {
	return cmp.Or(n.authenticator.derived.Load(), &tokens.Credential{}).Secret
}

// FindKnownToken searches the newest table that this node has, which may be stale. It does not wait for the event loop.
func (n *Node) FindKnownToken(credential tokens.Credential) (tokens.Token, error) {
	if n.publisher == nil {
		return tokens.Token{}, tokens.ErrUnknown
	}
	return n.publisher.GetTokens().FindToken(credential)
}

// FindToken returns the token of credential. Only tokens.ErrUnknown and tokens.ErrRevoked say that it is invalid.
// It waits for an election or a commit, but with at most maxUnknownTokenCount tokens that it has never seen.
func (n *Node) FindToken(ctx context.Context, credential tokens.Credential) (token tokens.Token, _ error) {
	if n.publisher == nil {
		return token, tokens.ErrUnknown
	}
	var heldCount int64
	defer func() { n.authenticator.unknownCount.Add(-heldCount) }()
	admitUnknown := sync.OnceValue(func() bool {
		heldCount = 1
		return n.authenticator.unknownCount.Add(1) <= maxUnknownTokenCount
	})
	query := &publishing.TokenQuery{Credential: credential}
	err := n.repeatUntilReady(ctx, func() (isRetryable bool, err error) {
		token, err = n.queryToken(ctx, query)
		return token.Name != "" || credential.GetOperatorKey() == n.GetOwnToken().GetOperatorKey() ||
			errors.Is(err, publishing.ErrNotReady) && admitUnknown(), err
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
