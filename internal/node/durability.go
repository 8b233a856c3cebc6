package node

import (
	"context"
	"fmt"

	"github.com/cobalt-relay/colonnade/internal/protocol/certification"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/publishing"
)

// ErrNotDurable reports committed data that too few ordinary members hold yet, although they cover the columns.
var ErrNotDurable = certification.ErrNotDurable

// awaitDurability returns published with reduced durability only if the ordinary members do not cover the columns.
func (n *Node) awaitDurability(ctx context.Context, published publishing.Acknowledgement) (publishing.Acknowledgement, error) {
	if !published.IsDurabilityReduced {
		return published, nil
	}
	isReduced := make(chan bool, 1)
	err := n.injectAndWait(ctx, func(onFinished func(error)) core.Event {
		return certification.DurabilityAwaited{
			Rounds: published.ReducedRounds, Timeout: publishing.GetTimeout(n.GetNetwork().Interval),
			OnFinished: func(isDurabilityReduced bool, err error) {
				isReduced <- isDurabilityReduced
				onFinished(err)
			},
		}
	})
	if err != nil {
		return publishing.Acknowledgement{}, fmt.Errorf("%w; it is listed, with the first reference %s, and a retry with the same idempotency key succeeds once it is durable",
			err, published.Reference)
	}
	published.IsDurabilityReduced = <-isReduced
	return published, nil
}
