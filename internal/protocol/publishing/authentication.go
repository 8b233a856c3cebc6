package publishing

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/election"
	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// ErrTermUnconfirmed is the ErrNotReady that ends with the next commit of the current term.
var ErrTermUnconfirmed = fmt.Errorf("%w: the token is unknown here, but no round has been committed lately", ErrNotReady)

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
func (p *Publisher) FindToken(query *TokenQuery) (token tokens.Token, err error) {
	if p.tokens == nil {
		return token, ErrNotReady
	}
	query.startedAt = cmp.Or(query.startedAt, p.context.Now)
	switch token, err = p.tokens.FindToken(query.Credential); {
	case errors.Is(err, tokens.ErrRevoked) || errors.Is(err, tokens.ErrOperatorHashRequired):
	case errors.Is(err, tokens.ErrSuspended):
		err = fmt.Errorf("%w: %w", ErrNotReady, err)
	case !p.isReady():
		err = ErrNotReady
	case !token.IsOperator() && p.checkFormerLeader() != nil:
		token, err = tokens.Token{}, p.checkFormerLeader()
	case err != nil && query.startedAt >= p.exclusiveUntil:
		err = ErrTermUnconfirmed // A successor may have created the token.
	case err != nil:
		err = cmp.Or(p.follower.checkLostRounds(), err)
	}
	return token, err
}

// CheckTokenTable returns ErrNotReady while the table may lack more than a standby's latest rounds.
func (p *Publisher) CheckTokenTable() error {
	switch {
	case p.follower == nil || p.follower.applied == nil || p.grant != nil && !p.isReady() || p.follower.scan != nil && p.follower.scan.lastFailure != nil:
		return ErrNotReady
	case p.follower.hasRestoredTokens:
		return p.checkFormerLeader()
	}
	return cmp.Or(p.checkFormerLeader(), p.follower.checkLostRounds())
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
	if signed := p.producer.findRound(committed); signed != nil {
		p.exclusiveUntil = max(p.exclusiveUntil, signed.releaseAt+p.getRemainingLease())
	}
}

func (p *Publisher) changeToken(event TokenChangeRequested) {
	if !p.isReady() {
		event.OnFinished(ErrNotReady)
		return
	}
	if err := p.follower.checkLostRounds(); err != nil && p.tokens.RevokesUnknownName(event.Change) {
		event.OnFinished(err)
		return
	}
	mayLackTokens := p.follower.checkLostRounds() != nil && !p.follower.hasRestoredTokens
	p.tokens.RequestChange(event.Change, p.producer.tip.Number+1, mayLackTokens, GetTimeout(p.context.Config.Interval), event.OnFinished)
	p.producer.advance()
}
