package reader

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// A read waits up to maxBacklogTimeouts for a custodian that answers only other reads, because its disk may hang at one round.
const maxBacklogTimeouts = 4

// tryRequest runs request until it is complete or has no source left. Its results
// may be read only after a nil error.
func (r *Reader) tryRequest(ctx context.Context, request *fetch.Request) error {
	finished := make(chan struct{})
	request.IsRead, request.OnFinished = true, func() { close(finished) }
	r.callEngine(func(engine *fetch.Engine) { engine.Start(request) })
	_, err := receiveValue(ctx, r, finished)
	if err != nil {
		r.callEngine(func(*fetch.Engine) { request.Cancel() })
	}
	return err
}

// completeRequest is tryRequest with retries. They end when request is complete, or
// when too many columns have no responsive source and no column of its flow has arrived for the timeout.
func (r *Reader) completeRequest(ctx context.Context, request *fetch.Request) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	finished := make(chan struct{})
	var isCheckingExpiry atomic.Bool
	var timer *core.Timer
	var hasRefusal bool
	stop := func() {
		timer.Stop()
		request.Cancel()
	}
	request.IsRead = true
	request.OnUnsourced = r.widenSources
	request.OnRefusal = func(status wire.ColumnStatus) {
		if hasRefusal = true; status == wire.ColumnStatus_COLUMN_STATUS_EXPIRED && !isCheckingExpiry.Swap(true) {
			r.scheduler.startTask(func() {
				if err := r.checkExpiry(ctx, request.Header.Number); err != nil {
					cancel(err)
				}
				r.scheduler.startTimer(time.Second, func() { isCheckingExpiry.Store(false) })
			})
		}
	}
	request.OnFinished = func() {
		if request.IsComplete() {
			stop()
			close(finished)
		}
	}
	r.callEngine(func(engine *fetch.Engine) {
		loop := engine.GetContext()
		progressAt, obtained, failureCount := loop.Now, request.Obtained, 0
		// failed had no source late in the timeout. The other columns' queries may be waiting for the downlink.
		var failed round.ColumnSet
		var review func()
		review = func() {
			// Waiting for the downlink is no failure.
			if request.Obtained != obtained || failureCount == 0 && request.Unsourced.IsEmpty() {
				progressAt, obtained, failureCount, failed = loop.Now, request.Obtained, 0, round.ColumnSet{}
			}
			// A short outage leaves all parts of a download without a source, and then they wait for each other again.
			if request.Flow != nil && request.Flow.ObtainedAt > progressAt {
				progressAt, failed = request.Flow.ObtainedAt, round.ColumnSet{}
			}
			if loop.Now-progressAt >= r.timeout/2 {
				failed = failed.Union(request.Unsourced)
			}
			failed = failed.Subtract(r.listBackloggedColumns(engine, request, loop.Now-progressAt, hasRefusal))
			awaitsDirectory := r.directory.firstProgress.getRemainingTime(r.timeout, r.scheduler.getTime()) > 0
			if loop.Now-progressAt >= r.timeout && !canCompleteWithout(request, failed) && !awaitsDirectory {
				stop()
				close(finished)
				return
			}
			if !request.Unsourced.IsEmpty() {
				failureCount++
				engine.DialHolders(request.Header.Number, request.Unsourced)
				request.Retry(request.Unsourced)
			}
			timer = loop.After(getRetryDelay(1+failureCount), review)
		}
		engine.Start(request)
		review()
	})
	_, err := receiveValue(ctx, r, finished)
	if err != nil {
		r.callEngine(func(*fetch.Engine) { stop() })
	}
	return err
}

// listBackloggedColumns returns the columns that have not failed, although request has had no progress for duration.
// A custodian that is sending to other reads and has not refused this one is only behind, as after an outage.
func (r *Reader) listBackloggedColumns(engine *fetch.Engine, request *fetch.Request, duration time.Duration, hasRefusal bool) round.ColumnSet {
	if duration < r.timeout || duration >= maxBacklogTimeouts*r.timeout || hasRefusal {
		return round.ColumnSet{}
	}
	return engine.ListDeliveringColumns(request.Header.Number, engine.GetContext().Now-r.timeout/4)
}

func canCompleteWithout(request *fetch.Request, failed round.ColumnSet) bool {
	return failed.IsEmpty() || request.Mode == fetch.ModeDecode && round.ColumnCount-failed.Len() >= round.DataColumnCount
}

// ReadColumnFrom asks peer for non-empty rows of a column, and returns the status of
// its answer. A served reply that does not match header gives ErrInvalidReply.
func (r *Reader) ReadColumnFrom(ctx context.Context, peer *membership.Record, header *round.Header, column int, rows round.RowRange) (status wire.ColumnStatus, err error) {
	err = r.askPeer(ctx, peer.NodeID, func() error {
		var refusal wire.ColumnStatus
		request := &fetch.Request{
			Header: header, Columns: round.NewColumnSet(column), Rows: rows, WorkTime: r.timeout,
			ListSources: func(int, fetch.Sources) fetch.Sources { return fetch.NewSources(peer) },
			OnRefusal:   func(status wire.ColumnStatus) { refusal = status },
		}
		switch err := r.tryRequest(ctx, request); {
		case err != nil:
			return err
		case request.IsComplete():
			status = wire.ColumnStatus_COLUMN_STATUS_SERVED
		case refusal == wire.ColumnStatus_COLUMN_STATUS_SERVED:
			return fmt.Errorf("%w: column %d of round %d is incomplete", ErrInvalidReply, column, header.Number)
		case refusal == wire.ColumnStatus_COLUMN_STATUS_UNSPECIFIED:
			return errNoReply
		default:
			status = refusal
		}
		return nil
	})
	return status, err
}
