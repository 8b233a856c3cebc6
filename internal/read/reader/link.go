package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

const (
	// maxCheckCount bounds the attempts of confirmFailure.
	maxCheckCount = 3
	// minOutage is the least silence that counts as an outage, whatever the timeout.
	minOutage = 2 * time.Second
	// dialRetryDelay is how long a client avoids a node after a failed dial.
	dialRetryDelay = DefaultTimeout / 3
)

// ErrAbsent accompanies ErrUnavailable if other replies kept arriving during the read. The
// failure then concerns the data and its custodians, and not this client's link.
var ErrAbsent = errors.New("other requests were answered meanwhile")

var errLinkDown = fmt.Errorf("%w: this client's connection to the network is interrupted", ErrUnavailable)

// linkMonitor records the periods in which a client received nothing.
type linkMonitor struct {
	mutex sync.Mutex
	// outageDuration is the silence that may have made a request time out.
	outageDuration            time.Duration
	receivedAt, outageEndedAt time.Time
	// reachConfirmedAt is when checkReach last passed, or zero if it has failed since.
	reachConfirmedAt time.Time
	// watcherCount calls of watchLink share the task that stopProbes ends.
	watcherCount int
	stopProbes   func()
}

func newLinkMonitor(timeout time.Duration) *linkMonitor {
	return &linkMonitor{outageDuration: max(minOutage, min(timeout/3, dialRetryDelay/2))}
}

func (m *linkMonitor) recordMessage(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.receivedAt.IsZero() && now.Sub(m.receivedAt) >= m.outageDuration {
		m.outageEndedAt = now
	}
	m.receivedAt = now
}

func (m *linkMonitor) getTimes() (receivedAt, outageEndedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.receivedAt, m.outageEndedAt
}

// hasReceived reports whether any node has ever answered, and so has accepted this client's network file and version.
func (m *linkMonitor) hasReceived() bool {
	receivedAt, _ := m.getTimes()
	return !receivedAt.IsZero()
}

// probeLink waits for the reply of any node, unless one has just arrived.
func (r *Reader) probeLink(ctx context.Context) error {
	if receivedAt, _ := r.link.getTimes(); r.scheduler.getTime().Sub(receivedAt) < minOutage/4 {
		return nil
	}
	ctx, cancel := r.withTimeoutCause(ctx, max(r.timeout, DefaultTimeout), errLinkDown)
	defer cancel()
	if _, err := r.collectHeaders(ctx, 0, 1, 1, func([]*round.Header) bool { return true }); err != nil {
		return err
	}
	r.link.recordMessage(r.scheduler.getTime())
	return nil
}

// watchLink probes an idle link until stop is called, so that only an outage leaves it silent.
func (r *Reader) watchLink() (stop func()) {
	m := r.link
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.watcherCount++; m.watcherCount == 1 {
		ctx, cancel := context.WithCancel(r.lifetime)
		m.stopProbes = cancel
		r.scheduler.startTask(func() {
			for r.Sleep(ctx, minOutage/8) == nil {
				_ = r.probeLink(ctx) // The silence records a failure.
			}
		})
	}
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.watcherCount--; m.watcherCount == 0 {
			m.stopProbes()
		}
	}
}

// confirmFailure repeats check until it passes, or fails without an outage of this client's
// link. After an error, the result of check says nothing about the network.
func (r *Reader) confirmFailure(ctx context.Context, check func() (hasPassed bool)) error {
	defer r.watchLink()()
	for range maxCheckCount {
		startedAt := r.scheduler.getTime()
		if check() {
			return nil
		}
		if err := r.probeLink(ctx); err != nil {
			return err
		}
		_, outageEndedAt := r.link.getTimes()
		recoveredAt := outageEndedAt.Add(dialRetryDelay)
		if !startedAt.Before(recoveredAt) {
			return nil
		}
		if err := r.Sleep(ctx, max(0, recoveredAt.Sub(r.scheduler.getTime()))); err != nil {
			return err
		}
	}
	return errLinkDown
}

// ConfirmAbsence returns the error of read, which it repeats after a total or partial outage of
// this client's link. It adds ErrAbsent to an ErrUnavailable that neither such an outage nor congestion explains.
func (r *Reader) ConfirmAbsence(ctx context.Context, read func() error) error {
	// A partial outage may have ended with the failed read, so checkReach must pass before it and after it.
	for wasConfirmed := r.isReachConfirmed(); ; wasConfirmed = true {
		failure := r.readThroughOutages(ctx, read)
		if !errors.Is(failure, ErrAbsent) || r.client == nil {
			return failure
		}
		if err := r.checkReach(ctx); err != nil || wasConfirmed {
			return cmp.Or(err, failure)
		}
	}
}

// readThroughOutages is ConfirmAbsence for total outages and congestion.
func (r *Reader) readThroughOutages(ctx context.Context, read func() error) error {
	var failure error
	var startedAt time.Time
	err := r.confirmFailure(ctx, func() bool {
		startedAt = r.scheduler.getTime()
		failure = read()
		return !errors.Is(failure, ErrUnavailable)
	})
	if err == nil && errors.Is(failure, ErrUnavailable) && !errors.Is(failure, ErrSlowNodes) && !errors.Is(failure, errLinkDown) {
		if r.client != nil && r.client.congestion.isCongestedSince(startedAt) {
			return fmt.Errorf("%w; %w", failure, errCongested)
		}
		return fmt.Errorf("%w; %w", failure, ErrAbsent)
	}
	return cmp.Or(err, failure)
}
