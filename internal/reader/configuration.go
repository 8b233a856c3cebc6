package reader

import (
	"context"
	"sync/atomic"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// configurationSampleCount is the number of random nodes that ConfirmConfiguration asks.
const configurationSampleCount = 31

// ConfirmConfiguration adopts the updates of a random sample of the members and bootstrap nodes, so that a few
// stale nodes cannot hide a revocation. It returns once most of them have answered, or after silentNodeDelay.
func (r *Reader) ConfirmConfiguration(ctx context.Context) error {
	if _, err := r.GetDirectory(ctx); err != nil {
		return err
	}
	nodes := r.listKnownNodes()
	order := r.scheduler.newRandom().Perm(len(nodes))[:min(len(nodes), configurationSampleCount)]
	pollContext, cancel := r.withTimeoutCause(ctx, silentNodeDelay, errNoReply)
	defer cancel()
	var answerCount atomic.Int64
	// The only error is the end of pollContext.
	_ = r.RunConcurrently(pollContext, len(order), len(order), func(ctx context.Context, index int) error {
		if r.readUpdatesFrom(ctx, nodes[order[index]]) == nil && 2*int(answerCount.Add(1)) > len(order) {
			cancel()
		}
		return nil
	})
	return context.Cause(ctx)
}

// readUpdatesFrom returns once GetNetwork has every update of node.
func (r *Reader) readUpdatesFrom(ctx context.Context, node *membership.Record) error {
	for {
		known := r.GetNetwork()
		message, err := r.Request(ctx, node, func(requestID uint64) wire.Control {
			return &wire.UpdatesRequest{RequestId: requestID, KnownVersion: known.GetConfigurationVersion()}
		})
		if err != nil {
			return err
		}
		reply, _ := message.(*wire.UpdatesReply)
		updated, err := known.ApplyUpdates(reply.GetUpdates())
		if err != nil || updated == known {
			return err
		}
		r.callEngine(func(engine *fetch.Engine) {
			if host := engine.GetContext(); updated.GetConfigurationVersion() > host.Config.GetConfigurationVersion() {
				host.SetNetwork(updated)
			}
		})
	}
}
