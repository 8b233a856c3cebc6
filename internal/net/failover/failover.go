// Package failover sends a request to whichever of a network's publishers is active, and again to its successors.
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/httpreply"
	"github.com/cobalt-relay/colonnade/internal/base/sleep"
	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// The publishers are asked for their state every searchPeriod while none is known
	// to be active, and every watchPeriod during a submission.
	searchPeriod, watchPeriod = 250 * time.Millisecond, time.Second
	stateRequestTimeout       = 5 * time.Second
	// maxFailedTermCount ends a call while publishers keep failing and replacing each other.
	maxFailedTermCount = 8
)

// ErrNoActivePublisher reports that no URL led to a publisher with a term, or that the
// publisher has stopped answering. A later call may succeed.
var ErrNoActivePublisher = errors.New("no publisher is active")

// Publishers are the HTTP APIs of a network's publishers.
type Publishers struct {
	URLs []string
	// Timeout is how long Submit continues while no publisher is active, or while one keeps failing.
	Timeout time.Duration
	// GetTerm fails unless the publisher at url is active. See ReadTerm.
	GetTerm func(ctx context.Context, url string) (round.Term, error)
	// GetRefusal returns the publisher's reply that an attempt's error wraps, or nil.
	GetRefusal func(error) *httpreply.Refusal
	// IsLocalFailure reports whether an attempt's error would recur with any publisher and any connection.
	IsLocalFailure func(error) bool
}

// Attempt sends the whole request to url. All attempts of one Submit must have the same idempotency key.
type Attempt func(ctx context.Context, url string) error

// activePublisher is a publisher that claims a term.
type activePublisher struct {
	url  string
	term round.Term
}

// Submit calls attempt with the URL of the active publisher, and again after a temporary failure or a failover.
func (p Publishers) Submit(ctx context.Context, attempt Attempt) (err error) {
	var target, failed *activePublisher
	var lastFailure error
	// retryTime has been spent on further attempts in the term of failed. Each counts for at
	// most half of the timeout, because a long one may have made progress until it failed.
	var retryTime time.Duration
	for failedTermCount := 0; failedTermCount < maxFailedTermCount; {
		startedAt := time.Now()
		if target == nil {
			searchContext, cancel := context.WithTimeout(ctx, p.Timeout)
			target, err = p.findActive(searchContext, nil)
			cancel()
			if err != nil {
				return cmp.Or(ctx.Err(), lastFailure, err)
			}
		}
		isNewTerm := failed == nil || failed.term.Compare(target.term) < 0
		if !isNewTerm && retryTime >= p.Timeout {
			return lastFailure
		}
		successor, err := p.submitUntilReplaced(ctx, target, attempt)
		if refusal := p.GetRefusal(err); refusal != nil && refusal.Code == "queue_full" {
			// A publisher that is cut off still claims its term, and its queue never drains.
			if successor = p.findOther(ctx, target, false); successor == nil {
				return err
			}
		} else if errors.Is(err, ErrNoActivePublisher) && ctx.Err() == nil {
			// A silent gateway says nothing about the publisher, whose term all gateways report.
			if successor = p.findOther(ctx, target, true); successor == nil {
				return err
			}
		} else if !p.isRetryable(err) || ctx.Err() != nil {
			return err
		}
		if isNewTerm {
			failed, retryTime, failedTermCount = target, 0, failedTermCount+1
		} else {
			retryTime += min(time.Since(startedAt)+searchPeriod, p.Timeout/2)
		}
		target, lastFailure = successor, err
		if target == nil && !sleep.For(ctx, searchPeriod) {
			return ctx.Err()
		}
	}
	return lastFailure
}

// submitUntilReplaced gives up on target once another publisher has a higher
// term, because one that is frozen or cut off never closes the connection.
func (p Publishers) submitUntilReplaced(ctx context.Context, target *activePublisher, attempt Attempt) (successor *activePublisher, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		if sleep.For(ctx, watchPeriod) {
			successor, _ = p.findActive(ctx, target)
		}
	})
	err := attempt(ctx, target.url)
	cancel()
	watcher.Wait()
	if successor != nil && errors.Is(err, context.Canceled) {
		err = errors.New("another publisher took over during the submission")
	}
	return successor, err
}

// findOther asks each other URL once, and returns one with a higher term than previous, or if allowed the same, or nil.
func (p Publishers) findOther(ctx context.Context, previous *activePublisher, allowsSameTerm bool) *activePublisher {
	for _, url := range p.URLs {
		if url == previous.url {
			continue
		}
		if term, err := p.GetTerm(ctx, url); err == nil && (term.Compare(previous.term) > 0 || allowsSameTerm && term == previous.term) {
			return &activePublisher{url, term}
		}
	}
	return nil
}

func (p Publishers) isRetryable(err error) bool {
	if refusal := p.GetRefusal(err); refusal != nil {
		return refusal.StatusCode > http.StatusNotImplemented
	}
	return err != nil && !p.IsLocalFailure(err)
}

// findActive polls all publishers until one is active, in a higher term than
// previous if that is not nil, or until ctx ends.
func (p Publishers) findActive(ctx context.Context, previous *activePublisher) (*activePublisher, error) {
	urls, period := p.URLs, searchPeriod
	if previous != nil {
		period = watchPeriod
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found, causes := make([]*activePublisher, len(urls)), make([]error, len(urls))
	var pollers sync.WaitGroup
	for index, url := range urls {
		pollers.Go(func() {
			for isPolling := true; isPolling; isPolling = sleep.For(ctx, period) {
				term, err := p.GetTerm(ctx, url)
				if err == nil && (previous == nil || url != previous.url && term.Compare(previous.term) > 0) {
					found[index] = &activePublisher{url, term}
					cancel()
				} else if ctx.Err() == nil || causes[index] == nil {
					causes[index] = err
				}
			}
		})
	}
	pollers.Wait()
	if active := cmp.Or(found...); active != nil {
		return active, nil
	}
	return nil, fmt.Errorf("%w:\n%w", ErrNoActivePublisher, errors.Join(causes...))
}

// ReadTerm is Publishers.GetTerm for a caller whose send decodes the reply to a request.
func ReadTerm(ctx context.Context, url string, send func(request *http.Request, reply any) error) (round.Term, error) {
	ctx, cancel := context.WithTimeout(ctx, stateRequestTimeout)
	defer cancel()
	var reply struct {
		State string     `json:"state"`
		Term  round.Term `json:"term"`
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, strings.TrimSuffix(url, "/")+"/v1/publisher", nil)
	if err == nil {
		err = send(request, &reply)
	}
	if err == nil && reply.State != "active" {
		err = fmt.Errorf("%s: state is %.40q", request.URL.Redacted(), reply.State)
	}
	return reply.Term, err
}
