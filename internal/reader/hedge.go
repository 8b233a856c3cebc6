package reader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/membership"
)

const (
	// maxAttempts bounds the peers that work on one request at a time.
	maxAttempts = 8
	// maxDialSpeedup bounds how much each unanswered dial shortens the wait for the next.
	maxDialSpeedup = 4
	// immediateRetryCount is the number of failures before backoff begins.
	immediateRetryCount = 6
	backoffStep         = 50 * time.Millisecond
	maxBackoff          = time.Second
)

var (
	// errRefused is wrapped by the error of a correct peer that lacks the data.
	errRefused = errors.New("refused")
	// errInconclusive asks for the next peer without blaming this one.
	errInconclusive = errors.New("reply is inconclusive")
	// errStopped is returned by runHedged when onFailure stops it.
	errStopped = errors.New("no peer is left to ask")
)

// hedgedRequest is a request that any of several peers can answer.
type hedgedRequest[T any] struct {
	request[T]
	// listPeers returns the current candidates. The result is not modified.
	listPeers func() []*membership.Record
	// extraDialCount further peers are dialed at the start, and the first to connect is asked.
	extraDialCount int
	// onFailure is called after an attempt failed or stalled. isExhausted is set
	// if all candidates have. If it returns true, the request stops.
	onFailure func(failureCount int, isExhausted bool) (shouldStop bool)
}

type attempt struct {
	*exchange
	cancel      context.CancelFunc
	isConnected bool
}

// attemptEvent reports that an attempt connected or, if isFinished, its outcome.
type attemptEvent[T any] struct {
	attempt    *attempt
	isFinished bool
	result     T
	err        error
}

// hedger is the state of one runHedged call.
type hedger[T any] struct {
	hedgedRequest[T]
	pool   *pool
	events chan attemptEvent[T]
	// running is ordered by start. Stalled attempts stay in it and may still succeed.
	running []*attempt
	// current is the attempt that is expected to succeed, or nil during backoff.
	current   *attempt
	tried     map[identity.NodeID]bool
	lastError error
}

// runHedged returns the first successful result. It asks one peer at a time,
// adds the next when that one fails or stalls, and starts over when it has asked
// them all, until ctx ends.
func runHedged[T any](ctx context.Context, p *pool, request hedgedRequest[T]) (result T, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h := &hedger[T]{hedgedRequest: request, pool: p, events: make(chan attemptEvent[T]), tried: map[identity.NodeID]bool{}}
	for range h.extraDialCount {
		if candidates := h.listCandidates(); len(candidates) > 1 {
			h.startAttempt(ctx, candidates)
		}
	}
	for failureCount, isDone := 0, false; !isDone && err == nil; failureCount++ {
		candidates := h.listCandidates()
		isExhausted := len(candidates) == 0
		if (failureCount > 0 || isExhausted) && h.onFailure != nil && h.onFailure(failureCount, isExhausted) {
			return result, errStopped
		}
		if isExhausted || failureCount > immediateRetryCount && len(h.running) == 0 {
			result, isDone, err = h.waitForOutcome(ctx, min(time.Duration(failureCount+1)*backoffStep, maxBackoff))
		}
		if isExhausted {
			h.forgetFinishedPeers()
		} else if !isDone && err == nil {
			h.startAttempt(ctx, candidates)
			result, isDone, err = h.waitForOutcome(ctx, 0)
		}
	}
	if errors.Is(err, ErrUnavailable) && h.lastError != nil {
		err = fmt.Errorf("%w (last failure: %s)", err, h.lastError.Error())
	}
	return result, err
}

func (h *hedger[T]) listCandidates() []*membership.Record {
	return slices.DeleteFunc(slices.Clone(h.listPeers()), func(record *membership.Record) bool {
		return h.tried[record.NodeID] || hasNoAddress(record)
	})
}

func hasNoAddress(record *membership.Record) bool { return len(record.Addresses) == 0 }

func (h *hedger[T]) forgetFinishedPeers() {
	clear(h.tried)
	for _, running := range h.running {
		h.tried[running.peer.id] = true
	}
}

func (h *hedger[T]) startAttempt(ctx context.Context, candidates []*membership.Record) {
	if len(h.running) == maxAttempts {
		h.running[0].cancel()
		h.running = h.running[1:]
	}
	attemptContext, cancel := context.WithCancel(ctx)
	started := &attempt{exchange: h.pool.openExchange(candidates, h.requestID, h.replyBytes), cancel: cancel}
	h.running, h.current, h.tried[started.peer.id] = append(h.running, started), started, true
	report := func(event attemptEvent[T]) {
		select {
		case h.events <- event:
		case <-attemptContext.Done():
		}
	}
	go func() {
		defer cancel()
		event := attemptEvent[T]{attempt: started, err: started.waitUntilConnected(attemptContext)}
		if event.err == nil {
			report(event)
			event.err = attemptContext.Err()
		}
		if event.err == nil {
			event.result, event.err = h.run(attemptContext, started.exchange)
		}
		started.close()
		event.isFinished = true
		report(event)
	}()
}

// waitForOutcome returns when any attempt succeeds, or the current one fails or
// stalls. Without a current attempt it waits for backoff.
func (h *hedger[T]) waitForOutcome(ctx context.Context, backoff time.Duration) (result T, isDone bool, err error) {
	defer func() { h.current = nil }()
	backoffEnd := time.Now().Add(backoff)
	for ctx.Err() == nil {
		delay := time.Until(backoffEnd)
		if h.current != nil {
			if delay = h.current.getTimeUntilStall(min(len(h.running), maxDialSpeedup)); delay <= 0 && h.current.isConnected {
				h.pool.penalizePeer(h.current.peer, failurePenalty)
			}
		}
		if delay <= 0 {
			return result, false, nil
		}
		select {
		case event := <-h.events:
			switch {
			case event.isFinished && event.err == nil:
				return event.result, true, nil
			case !slices.Contains(h.running, event.attempt):
			case !event.isFinished:
				h.handleConnection(event.attempt)
			default:
				if h.handleFailure(event.attempt, event.err); event.attempt == h.current {
					return result, false, nil
				}
			}
		case <-time.After(min(delay, minStallTimeout)): // The timeouts adapt meanwhile.
		case <-ctx.Done():
		case <-h.pool.context.Done():
			return result, false, ErrClosed
		}
	}
	return result, false, context.Cause(ctx)
}

// handleConnection cancels the attempts that are still dialing, so that a slow
// dial does not cause a duplicate download.
func (h *hedger[T]) handleConnection(connected *attempt) {
	connected.isConnected, h.current = true, connected
	h.running = slices.DeleteFunc(h.running, func(other *attempt) bool {
		if !other.isConnected {
			other.cancel()
			delete(h.tried, other.peer.id)
		}
		return !other.isConnected
	})
}

func (h *hedger[T]) handleFailure(failed *attempt, err error) {
	h.running = slices.DeleteFunc(h.running, func(other *attempt) bool { return other == failed })
	h.lastError = fmt.Errorf("node %.10s: %w", failed.peer.id, err)
	switch {
	case errors.Is(err, errInconclusive):
	case errors.Is(err, ErrInvalidReply):
		h.pool.penalizePeer(failed.peer, invalidReplyPenalty)
	case errors.Is(err, errRefused):
		h.pool.penalizePeer(failed.peer, refusalPenalty)
	default:
		h.pool.penalizePeer(failed.peer, failurePenalty)
	}
}
