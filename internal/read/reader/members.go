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
	// hedgeDelay is the silence after which a hedged poll asks more nodes.
	hedgeDelay = 200 * time.Millisecond
	// Each repetition of CheckMembers divides the number of concurrent checks by concurrencyDivisor.
	concurrencyDivisor = 4
	// More than maxUnconfirmedConcurrency handshakes can overload a link so that none of them ends.
	maxUnconfirmedConcurrency = 32
	// One slow answer for failuresPerSlowAnswer timeouts suggests congestion. Fewer are those of slow members.
	failuresPerSlowAnswer = 8
)

// Poll says which nodes to ask, and how. How many answers prove what is for its caller to decide.
type Poll struct {
	// Nodes are asked in this order, or if SampleCount is positive, up to that many random ones.
	Nodes       []*membership.Record
	SampleCount int
	// Concurrency bounds the requests that run at once. Zero makes the poll hedged, for a caller that needs few
	// answers: it starts with one request, and each result, and each hedgeDelay without one, doubles their number.
	Concurrency int
	// RequestTimeout, if positive, bounds each call of ask.
	RequestTimeout time.Duration
}

// Poll calls ask for the nodes of poll, until a call returns true, all have returned, or ctx ends. It then
// cancels the running calls. It waits for them unless the poll is hedged.
func (r *Reader) Poll(ctx context.Context, poll Poll, ask func(context.Context, *membership.Record) (isDone bool)) {
	nodes := poll.Nodes
	if poll.SampleCount > 0 {
		nodes = r.drawSample(nodes, poll.SampleCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	askNode := func(index int) bool {
		ctx := ctx
		if poll.RequestTimeout > 0 {
			var stop func()
			ctx, stop = r.withTimeoutCause(ctx, poll.RequestTimeout, context.DeadlineExceeded)
			defer stop()
		}
		return ask(ctx, nodes[index])
	}
	if poll.Concurrency == 0 {
		r.runHedged(ctx, len(nodes), askNode)
		return
	}
	_ = r.RunConcurrently(ctx, len(nodes), poll.Concurrency, func(_ context.Context, index int) error { // The only error is the end of ctx.
		if askNode(index) {
			cancel()
		}
		return nil
	})
}

func (r *Reader) drawSample(nodes []*membership.Record, count int) (sample []*membership.Record) {
	for _, index := range r.scheduler.newRandom().Perm(len(nodes))[:min(len(nodes), count)] {
		sample = append(sample, nodes[index])
	}
	return sample
}

func (r *Reader) runHedged(ctx context.Context, count int, ask func(index int) (isDone bool)) {
	results := make(chan bool, count)
	for startedCount, resultCount := 0, 0; resultCount < count && ctx.Err() == nil && r.lifetime.Err() == nil; {
		for limit := min(count, 2*startedCount+1); startedCount < limit; startedCount++ {
			index := startedCount
			r.scheduler.startTask(func() { results <- ask(index) })
		}
		hedge, stop := r.withTimeoutCause(ctx, hedgeDelay, errNoReply)
		isDone, err := receiveValue(hedge, r, results)
		stop()
		if isDone {
			return
		} else if err == nil {
			resultCount++
		}
	}
}

// CheckMembers is for a caller that counts silent members too. It calls check, whose requests have timeout, with each index of members, at most workerCount at a time. The checks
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
			engine.GetContext().Peers.AllowDial(peer)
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
