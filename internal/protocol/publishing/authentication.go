package publishing

import (
	"errors"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/tokens"
)

// FindToken returns the token with this secret. tokens.ErrRevoked
// and tokens.ErrUnknown are definitive. With ErrNotReady, token is what the table
// says so far, and may be zero.
func (p *Publisher) FindToken(secret string) (token tokens.Token, err error) {
	if p.tokens == nil {
		return token, ErrNotReady
	}
	switch token, err = p.tokens.FindToken(secret); {
	case errors.Is(err, tokens.ErrRevoked):
	case p.grant == nil || !p.follower.isCurrent(p.grant.Term):
		err = ErrNotReady
	case err != nil && p.mayHaveSuccessor():
		err = fmt.Errorf("%w: the token is unknown here, but no round has been committed lately", ErrNotReady)
	}
	return token, err
}

// mayHaveSuccessor reports whether the term has gone unconfirmed for long enough that
// another publisher could have been elected and have created a token.
func (p *Publisher) mayHaveSuccessor() bool {
	return p.context.Now-p.follower.targetSeenAt > max(2*time.Second, p.context.Config.Interval*5/4)
}

func (p *Publisher) changeToken(event TokenChangeRequested) {
	if !p.isReady() {
		event.OnFinished(ErrNotReady)
		return
	}
	p.tokens.RequestChange(event.Change, GetTimeout(p.context.Config.Interval), event.OnFinished)
	p.producer.advance()
}
