package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/retrykey"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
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
func (n *Node) CreateToken(ctx context.Context, name string, requester tokens.Credential) (secret string, err error) {
	if err := round.CheckNamespace(name); err != nil {
		return "", err
	}
	secret = retrykey.AddScope(rand.Text(), n.GetNetwork().NetworkID, name)
	return secret, n.changeToken(ctx, tokens.Change{Name: name, Hash: tokens.HashSecret(secret), Requester: requester})
}

// RevokeToken returns once the revocation of a namespace's token is committed. What it queued is published only
// if packing has begun. If that was the operator's token, GetDerivedToken then returns the new one.
func (n *Node) RevokeToken(ctx context.Context, name string, requester tokens.Credential) error {
	change := tokens.Change{Name: name, Requester: requester}
	rand.Read(change.Salt[:])
	return n.changeToken(ctx, change)
}

func (n *Node) changeToken(ctx context.Context, change tokens.Change) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	err := n.repeatUntilReady(ctx, func() (bool, error) {
		return true, n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
			return tokens.ChangeRequested{Change: change, Timeout: publishing.GetTimeout(n.GetNetwork().Interval), OnFinished: onFinished}
		})
	})
	if err != nil {
		return err
	}
	// ListTokens has the change only once the notices of the step that reported it are handled.
	return n.Inspect(ctx, func(*protocol.Machine) {})
}

// WaitForTokens returns once ListTokens has every change but a standby's latest, or an error after a submitter's timeout.
func (n *Node) WaitForTokens(ctx context.Context) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	return n.repeatUntilReady(ctx, func() (bool, error) {
		var isCurrent bool
		err := n.Inspect(ctx, func(machine *protocol.Machine) {
			isCurrent = machine.Tokens.IsReady() || machine.Candidate.GetStatus().State == election.StateStandby && machine.Tokens.HasCommittedTable()
		})
		if err == nil && !isCurrent {
			err = publishing.ErrNotReady
		}
		return true, err
	})
}

// ListPendingImport describes the tokens that await ConfirmImport. It returns nil if no import does.
func (n *Node) ListPendingImport(ctx context.Context) ([]TokenStatus, error) {
	var pending *tokens.Table
	if err := n.Inspect(ctx, func(machine *protocol.Machine) { pending = machine.Tokens.GetPendingImport() }); err != nil || pending == nil {
		return nil, err
	}
	return n.describeTokens(pending), nil
}

// ConfirmImport starts the token log with the pending import, in which it revokes revokedNames. It returns once that is committed.
func (n *Node) ConfirmImport(ctx context.Context, revokedNames []string) error {
	if n.publisher == nil {
		return ErrNotPublisher
	}
	err := n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
		return tokens.ImportConfirmed{RevokedNames: revokedNames, OnFinished: onFinished}
	})
	// A publisher without rounds passes its term on, so this one may be a standby until the term returns.
	for timeout := time.After(2 * publishing.GetTimeout(n.GetNetwork().Interval)); err == nil && !n.publisher.GetTokens().HasOperator(); {
		select {
		case <-time.After(readinessPollPeriod):
		case <-timeout:
			err = fmt.Errorf("%w yet; this publisher imports the tokens once it has a term", tokens.ErrNotCommitted)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// ListTokens describes every namespace, the operator's included, in order of name.
func (n *Node) ListTokens() ([]TokenStatus, error) {
	if n.publisher == nil {
		return nil, ErrNotPublisher
	}
	return n.describeTokens(n.publisher.GetTokens()), nil
}

func (n *Node) describeTokens(table *tokens.Table) []TokenStatus {
	byName := map[string]tokens.Token{round.DefaultNamespace: {}}
	for _, token := range table.ListTokens() {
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
	return statuses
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
