package publisher

import (
	"context"

	"github.com/cobalt-relay/colonnade/internal/round"
)

type arrivalRoundKey struct{}

// MarkArrival returns the context for Submit of a request that arrives now, and may wait before its body is read.
// Its submitter can give up unnoticed meanwhile, and get a retry acknowledged by another publisher.
func (p *Publisher) MarkArrival(ctx context.Context) context.Context {
	return context.WithValue(ctx, arrivalRoundKey{}, p.committedRound.Load())
}

// getArrivalRound returns the round that was committed at MarkArrival, or else now.
func (p *Publisher) getArrivalRound(ctx context.Context) round.Number {
	if number, isMarked := ctx.Value(arrivalRoundKey{}).(round.Number); isMarked {
		return number
	}
	return p.committedRound.Load()
}
