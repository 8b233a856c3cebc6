package reader

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// configurationSampleCount is the number of random nodes that ConfirmConfiguration asks.
	configurationSampleCount = 31
	// confirmationLifetime is how long a client relies on one check for configuration updates.
	confirmationLifetime = time.Minute
)

// ConfirmConfiguration precedes each read whose result rests on signatures alone. It adopts the updates of a
// random sample of the members and bootstrap nodes, so that a few stale nodes cannot hide a revocation.
// It returns once most of them have answered, or a quarter after silentNodeDelay, or at the timeout.
func (r *Reader) ConfirmConfiguration(ctx context.Context) error {
	if r.isConfigurationConfirmed() {
		return nil
	}
	if _, err := r.GetDirectory(ctx); err != nil {
		return err
	}
	if answerCount := r.pollUpdates(ctx); ctx.Err() == nil && answerCount > 0 {
		r.confirmedAt.Store(new(r.scheduler.getTime()))
	}
	return context.Cause(ctx)
}

// RequireConfiguration is ConfirmConfiguration for a caller that reads nothing else, and so needs no directory. It
// first asks the hinted members, because the download of the directory can fail. It fails unless a node answers.
func (r *Reader) RequireConfiguration(ctx context.Context) error {
	isAnswered := false
	if r.getCachedDirectory() == nil {
		if err := r.downloadFromAny(ctx, nil, &progressClock{}, r.downloadHints); err != nil {
			return err
		}
		isAnswered = r.pollUpdates(ctx) >= newestQuorum // A wiped node also answers, but knows no others.
	}
	err := r.ConfirmConfiguration(ctx)
	switch {
	case isAnswered && (err == nil || errors.Is(err, ErrUnavailable)):
		return nil
	case err == nil && !r.isConfigurationConfirmed():
		return fmt.Errorf("%w: no node answered the request for configuration updates", ErrUnavailable)
	}
	return err
}

func (r *Reader) isConfigurationConfirmed() bool {
	last := r.confirmedAt.Load()
	return last != nil && r.scheduler.getTime().Sub(*last) < confirmationLifetime
}

// pollUpdates adopts the updates of a random sample of the known nodes, and returns how many answered.
func (r *Reader) pollUpdates(ctx context.Context) int {
	nodes := r.listKnownNodes()
	order := r.scheduler.newRandom().Perm(len(nodes))[:min(len(nodes), configurationSampleCount)]
	pollContext, cancel := r.withTimeoutCause(ctx, max(r.timeout/2, silentNodeDelay), errNoReply)
	defer cancel()
	var answerCount atomic.Int64
	var isOverdue atomic.Bool
	cancelIfSufficient := func() {
		if count := int(answerCount.Load()); 2*count > len(order) || isOverdue.Load() && 4*count >= len(order) {
			cancel()
		}
	}
	stopTimer := r.scheduler.startTimer(silentNodeDelay, func() {
		isOverdue.Store(true)
		cancelIfSufficient()
	})
	defer stopTimer()
	// The only error is the end of pollContext.
	_ = r.RunConcurrently(pollContext, len(order), len(order), func(ctx context.Context, index int) error {
		if r.readUpdatesFrom(ctx, nodes[order[index]]) == nil {
			answerCount.Add(1)
			cancelIfSufficient()
		}
		return nil
	})
	return int(answerCount.Load())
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
