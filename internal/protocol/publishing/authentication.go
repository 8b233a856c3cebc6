package publishing

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// errTermUnconfirmed is the ErrNotReady that ends with the next commit of the current term.
var errTermUnconfirmed = fmt.Errorf("%w: the token is unknown here, but no round has been committed lately", ErrNotReady)

// TokenSource is what the package needs of a tokens.Replicator.
type TokenSource interface {
	GetTable() *tokens.Table
	IsReady() bool
	IsWaiting() bool
}

// TokenQuery is one request's search for its token, which may take several calls of FindToken.
type TokenQuery struct {
	tokens.Credential
	startedAt time.Duration
}

// TokenQueried is the event that calls FindToken. Unlike an inspection it has the current time, also after a pause.
type TokenQueried struct {
	core.EventMarker
	Query *TokenQuery
	// OnFinished is called during the step. It must not block.
	OnFinished func(tokens.Token, error)
}

// FindToken returns the token of query. tokens.ErrRevoked
// and tokens.ErrUnknown are definitive. With ErrNotReady, token is what the table
// says so far, and may be zero.
func (p *Publisher) FindToken(query *TokenQuery) (tokens.Token, error) {
	query.startedAt = cmp.Or(query.startedAt, p.context.Now)
	token, err := p.tokens.GetTable().FindToken(query.Credential)
	switch {
	case errors.Is(err, tokens.ErrRevoked):
	case !p.tokens.IsReady():
		err = ErrNotReady
	case err != nil && (query.startedAt >= p.exclusiveUntil || p.exclusiveFrom < p.suspensions.DetectResume(p.context.Clock)):
		err = errTermUnconfirmed // A successor may have created the token.
	}
	return token, err
}

// getRemainingLease returns how long a voter that has just heard from this publisher supports no other.
func (p *Publisher) getRemainingLease() time.Duration {
	lease := election.GetMinRemainingLease(p.context.Config)
	if p.stalledAt > 0 && p.context.Now-p.stalledAt < 2*lease {
		return 0
	}
	return lease
}

// confirmTerm handles the commit of a round, which a quorum has received after its release.
func (p *Publisher) confirmTerm(committed round.ID) {
	if p.producer == nil {
		return
	}
	if signed := p.producer.findRound(committed); signed != nil && signed.releaseAt >= p.suspensions.DetectResume(p.context.Clock) {
		p.exclusiveFrom, p.exclusiveUntil = signed.releaseAt, max(p.exclusiveUntil, signed.releaseAt+p.getRemainingLease())
	}
}
