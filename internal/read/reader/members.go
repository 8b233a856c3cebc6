package reader

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// Each repetition of CheckMembers divides the number of concurrent checks by concurrencyDivisor.
	concurrencyDivisor = 4
	// More than maxUnconfirmedConcurrency handshakes can overload a link so that none of them ends.
	maxUnconfirmedConcurrency = 32
	// One slow answer for failuresPerSlowAnswer timeouts suggests congestion. Fewer are those of slow members.
	failuresPerSlowAnswer = 8
)

// CheckMembers calls check, whose requests have timeout, with each index of members, at most workerCount at a time. The checks
// can congest this client's own link, so those that got no answer are repeated with less concurrency until nothing suggests that.
func (r *Reader) CheckMembers(
	ctx context.Context, members []*membership.Record, workerCount int, timeout time.Duration, check func(ctx context.Context, index int) (hasAnswered bool),
) error {
	pending, hasAnswered := r.scheduler.newRandom().Perm(len(members)), make([]bool, len(members))
	for isRepetition := false; len(pending) > 0; isRepetition = true {
		workerCount = min(workerCount, len(pending))
		var slowCount atomic.Int64
		err := r.RunConcurrently(ctx, len(pending), workerCount, func(ctx context.Context, position int) error {
			index := pending[position]
			if isRepetition {
				if err := r.prepareRedial(ctx, members[index].NodeID); err != nil {
					return err
				}
			}
			startedAt := r.scheduler.getTime()
			if hasAnswered[index] = check(ctx, index); hasAnswered[index] && r.scheduler.getTime().Sub(startedAt) > timeout/2 {
				slowCount.Add(1)
			}
			return context.Cause(r.lifetime)
		})
		pending = slices.DeleteFunc(pending, func(index int) bool { return hasAnswered[index] })
		mayBeCongested := workerCount > maxUnconfirmedConcurrency || failuresPerSlowAnswer*int(slowCount.Load()) >= len(pending)
		if err != nil || workerCount == 1 || !mayBeCongested {
			return err
		}
		workerCount = max(1, workerCount/concurrencyDivisor)
	}
	return nil
}

// prepareRedial waits until a running dial to peer has ended, and forgets its failure.
func (r *Reader) prepareRedial(ctx context.Context, peer identity.NodeID) error {
	for {
		isDialing, err := inspectEngine(ctx, r, func(engine *fetch.Engine) bool {
			engine.GetContext().Peers.ResetDialBackoff(peer)
			return engine.GetContext().Peers.IsDialing(peer)
		})
		if err != nil || !isDialing {
			return err
		}
		if err := r.Sleep(ctx, retryStep); err != nil {
			return err
		}
	}
}
