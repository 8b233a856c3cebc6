package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const readinessPollPeriod = 100 * time.Millisecond

// TokenStatus describes the token of one namespace.
type TokenStatus struct {
	Name string `json:"name"`
	// CreatedAt is zero for the operator's token.
	CreatedAt time.Time `json:"created_at,omitzero"`
	IsRevoked bool      `json:"is_revoked"`
	// The other fields count what the namespace submitted to this publisher.
	PublishedCount int   `json:"published_count"`
	PublishedBytes int64 `json:"published_bytes"`
	QueuedCount    int   `json:"queued_count"`
	QueuedBytes    int64 `json:"queued_bytes"`
}

// repeatUntilReady calls attempt until its error is not publishing.ErrNotReady,
// isRetryable is false, or a submitter's timeout has passed.
func (n *Node) repeatUntilReady(ctx context.Context, attempt func() (isRetryable bool, _ error)) error {
	timeout := time.After(publishing.GetTimeout(n.GetNetwork().Interval))
	for {
		isRetryable, err := attempt()
		if !errors.Is(err, publishing.ErrNotReady) {
			return err
		}
		if standbyError := n.checkNotStandby(ctx); standbyError != nil || !isRetryable {
			return cmp.Or(standbyError, err)
		}
		select {
		case <-time.After(readinessPollPeriod):
		case <-timeout:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CreateToken returns the secret of a new token for the namespace name, once it is committed.
func (n *Node) CreateToken(ctx context.Context, name string, requesterID tokens.ID) (secret string, err error) {
	if err := round.CheckNamespace(name); err != nil {
		return "", err
	}
	secret = rand.Text()
	return secret, n.changeToken(ctx, tokens.Change{Name: name, Hash: tokens.HashSecret(secret), RequesterID: requesterID})
}

// RevokeToken returns once the revocation of a namespace's token is committed. What it
// queued is published only if packing has begun.
func (n *Node) RevokeToken(ctx context.Context, name string, requesterID tokens.ID) error {
	return n.changeToken(ctx, tokens.Change{Name: name, RequesterID: requesterID})
}

func (n *Node) changeToken(ctx context.Context, change tokens.Change) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	err := n.repeatUntilReady(ctx, func() (bool, error) {
		return true, n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
			return publishing.TokenChangeRequested{Change: change, OnFinished: onFinished}
		})
	})
	if err != nil {
		return err
	}
	// ListTokens has the change only once the notices of the step that reported it are handled.
	return n.Inspect(ctx, func(*protocol.Machine) {})
}

// WaitForTokens returns once ListTokens reflects the chain, or an error after a submitter's timeout.
func (n *Node) WaitForTokens(ctx context.Context) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	return n.repeatUntilReady(ctx, func() (bool, error) {
		var tableError error
		if err := n.Inspect(ctx, func(machine *protocol.Machine) { tableError = machine.Publishing.CheckTokenTable() }); err != nil {
			return false, err
		}
		return true, tableError
	})
}

// ListTokens describes every namespace, the operator's included, in order of name.
func (n *Node) ListTokens() ([]TokenStatus, error) {
	if n.publisher == nil {
		return nil, ErrNotPublisher
	}
	byName := map[string]tokens.Token{round.DefaultNamespace: {}}
	for _, token := range n.publisher.GetTokens() {
		if listed, isListed := byName[token.Name]; !isListed || listed.IsRevoked {
			byName[token.Name] = token
		}
	}
	var statuses []TokenStatus
	usages := n.publisher.GetUsage()
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		usage := usages[name]
		statuses = append(statuses, TokenStatus{
			Name: name, CreatedAt: byName[name].CreatedAt.UTC(), IsRevoked: byName[name].IsRevoked,
			PublishedCount: usage.Acknowledged.SubmissionCount, PublishedBytes: usage.Acknowledged.Bytes,
			QueuedCount: usage.Queued.SubmissionCount, QueuedBytes: usage.Queued.Bytes,
		})
	}
	return statuses, nil
}

// injectAndWait passes an event to the machine, and returns what the machine gives its callback.
func (n *Node) injectAndWait(ctx context.Context, newEvent func(onFinished func(error)) core.Event) error {
	result := make(chan error, 1)
	if err := n.Inject(ctx, newEvent(func(err error) { result <- err })); err != nil {
		return err
	}
	select {
	case err := <-result:
		return err
	case <-n.loop.stopped:
		return ErrStopped
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
