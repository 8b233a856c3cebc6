package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// DefaultFailoverTimeout is the default of Publisher.FailoverTimeout.
	DefaultFailoverTimeout = time.Minute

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

// activePublisher is a publisher that claims a term.
type activePublisher struct {
	url  string
	term round.Term
}

// submitWithFailover submits to the active publisher, and again to its successors.
func (p Publisher) submitWithFailover(ctx context.Context, source io.ReadSeeker, start int64, call *submission) (_ Publication, err error) {
	timeout := cmp.Or(p.FailoverTimeout, DefaultFailoverTimeout)
	var target, failed *activePublisher
	var lastFailure error
	// retryTime has been spent on further attempts in the term of failed. Each counts for at
	// most half of the timeout, because a long one may have made progress until it failed.
	var retryTime time.Duration
	for failedTermCount := 0; failedTermCount < maxFailedTermCount; {
		startedAt := time.Now()
		if target == nil {
			searchContext, cancel := context.WithTimeout(ctx, timeout)
			target, err = p.findActive(searchContext, nil)
			cancel()
			if err != nil {
				return Publication{}, cmp.Or(ctx.Err(), lastFailure, err)
			}
		}
		isNewTerm := failed == nil || failed.term.Compare(target.term) < 0
		if !isNewTerm && retryTime >= timeout {
			return Publication{}, lastFailure
		}
		if _, err := source.Seek(start, io.SeekStart); err != nil {
			return Publication{}, err
		}
		published, successor, err := p.submitUntilReplaced(ctx, target, source, call)
		if hasRefusalCode(err, "queue_full") { // A publisher that is cut off still claims its term, and its queue never drains.
			if successor = p.findSuccessor(ctx, target); successor == nil {
				return published, err
			}
		} else if !isRetryable(err) || ctx.Err() != nil {
			return published, err
		}
		if isNewTerm {
			failed, retryTime, failedTermCount = target, 0, failedTermCount+1
		} else {
			retryTime += min(time.Since(startedAt)+searchPeriod, timeout/2)
		}
		target, lastFailure = successor, err
		if target == nil && !waitFor(ctx, searchPeriod) {
			return Publication{}, ctx.Err()
		}
	}
	return Publication{}, lastFailure
}

// submitUntilReplaced gives up on target once another publisher has a higher
// term, because one that is frozen or cut off never closes the connection.
func (p Publisher) submitUntilReplaced(ctx context.Context, target *activePublisher, data io.Reader, call *submission) (_ Publication, successor *activePublisher, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		defer cancel()
		if waitFor(ctx, watchPeriod) {
			successor, _ = p.findActive(ctx, target)
		}
	})
	published, err := p.postData(ctx, target.url, data, call)
	cancel()
	watcher.Wait()
	if successor != nil && errors.Is(err, context.Canceled) {
		err = errors.New("another publisher took over during the submission")
	}
	return published, successor, err
}

func hasRefusalCode(err error, code string) bool {
	refusal, isRefusal := errors.AsType[*APIError](err)
	return isRefusal && refusal.Code == code
}

// findSuccessor asks each other publisher once, and returns one with a higher term than previous, or nil.
func (p Publisher) findSuccessor(ctx context.Context, previous *activePublisher) *activePublisher {
	for _, url := range append([]string{p.URL}, p.StandbyURLs...) {
		if url == previous.url {
			continue
		}
		if term, err := p.getTerm(ctx, url); err == nil && term.Compare(previous.term) > 0 {
			return &activePublisher{url, term}
		}
	}
	return nil
}

func isRetryable(err error) bool {
	if refusal, ok := errors.AsType[*APIError](err); ok {
		return refusal.StatusCode > http.StatusNotImplemented
	}
	return err != nil && !isLocalFailure(err) && !errors.Is(err, ErrNoActivePublisher)
}

// findActive polls all publishers until one is active, in a higher term than
// previous if that is not nil, or until ctx ends.
func (p Publisher) findActive(ctx context.Context, previous *activePublisher) (*activePublisher, error) {
	urls, period := append([]string{p.URL}, p.StandbyURLs...), searchPeriod
	if previous != nil {
		period = watchPeriod
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found, causes := make([]*activePublisher, len(urls)), make([]error, len(urls))
	var pollers sync.WaitGroup
	for index, url := range urls {
		pollers.Go(func() {
			for isPolling := true; isPolling; isPolling = waitFor(ctx, period) {
				term, err := p.getTerm(ctx, url)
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

// getTerm fails unless the publisher at url is active.
func (p Publisher) getTerm(ctx context.Context, url string) (round.Term, error) {
	ctx, cancel := context.WithTimeout(ctx, stateRequestTimeout)
	defer cancel()
	var reply struct {
		State string     `json:"state"`
		Term  round.Term `json:"term"`
	}
	request, err := p.newRequest(ctx, http.MethodGet, url, "/v1/publisher", nil)
	if err == nil {
		err = p.sendRequest(request, &reply)
	}
	if err == nil && reply.State != "active" {
		err = fmt.Errorf("%s: state is %.40q", request.URL.Redacted(), reply.State)
	}
	return reply.Term, err
}

// waitFor reports whether duration passed before ctx ended.
func waitFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
