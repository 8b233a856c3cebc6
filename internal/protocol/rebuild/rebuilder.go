package rebuild

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// A rebuilder is hedged after minWorkTime plus workTimeRatio times the download
	// of 64 chunks on a link like this node's.
	minWorkTime   = 1200 * time.Millisecond
	workTimeRatio = 3
	// maxRoundCount bounds the whole rounds that are rebuilt at once.
	maxRoundCount = 3
)

// Request is a request to rebuild whole columns.
type Request struct {
	Header   *round.Header
	Columns  round.ColumnSet
	Priority fetch.Priority
	// Attempt counts the earlier requests for this round.
	Attempt int
	// ListSources, which only RebuildRound uses, OnColumn and OnFinished are as in fetch.Request.
	ListSources func(column int, holders fetch.Sources) fetch.Sources
	OnColumn    func([]commitment.VerifiedChunk)
	OnFinished  func()

	rebuilder *Rebuilder
	// parts has one entry for the whole round, or one per stripe.
	parts     []*fetch.Request
	isRunning bool
	// obtainedCount is the number of columns after the last pass over the sources of a whole round.
	obtainedCount int
}

// Rebuilder runs this node's requests to rebuild.
type Rebuilder struct {
	context *core.Context
	engine  *fetch.Engine
	// started and queue hold the whole rounds to rebuild. The queue is ordered newest first.
	started, queue []*Request
}

// NewRebuilder returns an idle rebuilder.
func NewRebuilder(context *core.Context, engine *fetch.Engine) *Rebuilder {
	return &Rebuilder{context: context, engine: engine}
}

// IsRunning reports whether OnFinished is still to come. It is safe on nil.
func (q *Request) IsRunning() bool { return q != nil && q.isRunning }

// Cancel ends the request without a further callback. It is safe on nil.
func (q *Request) Cancel() {
	if !q.IsRunning() {
		return
	}
	q.isRunning = false
	for _, part := range q.parts {
		part.Cancel()
	}
	q.parts = nil
	r := q.rebuilder
	isCanceled := func(other *Request) bool { return other == q }
	r.started, r.queue = slices.DeleteFunc(r.started, isCanceled), slices.DeleteFunc(r.queue, isCanceled)
	r.startNextRound()
}

// startNextRound starts the newest queued round, unless a later one is running.
func (r *Rebuilder) startNextRound() {
	if len(r.queue) == 0 || len(r.started) >= maxRoundCount {
		return
	}
	next := r.queue[0]
	if !slices.ContainsFunc(r.started, func(other *Request) bool { return other.Header.Number > next.Header.Number }) {
		r.started, r.queue = append(r.started, next), slices.Delete(r.queue, 0, 1)
		r.engine.Start(next.parts[0])
	}
}

// SetPriority is as in fetch.Request. It is safe on nil.
func (q *Request) SetPriority(priority fetch.Priority) {
	if q.IsRunning() {
		q.Priority = priority
		for _, part := range q.parts {
			part.SetPriority(priority)
		}
	}
}

func (q *Request) finish() {
	q.Cancel()
	q.OnFinished()
}

// finishPass repeats an incomplete pass that has gained columns, because a source
// that had stalled before it got only one request.
func (q *Request) finishPass() {
	if !q.IsRunning() {
		return
	}
	part := q.parts[0]
	if part.Obtained.Len() > q.obtainedCount {
		q.obtainedCount = part.Obtained.Len()
		part.Retry(round.AllColumns())
	}
	if !part.IsRunning() {
		q.finish()
	}
}

// RebuildRound rebuilds on this node. That holds half a round in memory, so rounds
// take turns, the newest first.
func (r *Rebuilder) RebuildRound(request *Request) {
	request.rebuilder, request.isRunning = r, true
	request.parts = []*fetch.Request{{
		Header: request.Header, Columns: request.Columns, Priority: request.Priority, Mode: fetch.ModeRebuild,
		ListSources: request.ListSources, OnColumn: request.OnColumn, OnFinished: request.finishPass,
	}}
	index := len(r.queue)
	for index > 0 && r.queue[index-1].Header.Number < request.Header.Number {
		index--
	}
	r.queue = slices.Insert(r.queue, index, request)
	r.startNextRound()
}

// HasQueuedRound reports whether a call of RebuildRound waits for an earlier one.
func (r *Rebuilder) HasQueuedRound() bool { return len(r.queue) > 0 }

// RequestStripes asks each stripe's rebuilder, or else its substitutes. A request
// without columns does not run.
func (r *Rebuilder) RequestStripes(request *Request) {
	if request.Columns.IsEmpty() {
		return
	}
	if stripes := r.ListCandidates(request.Header, request.Attempt); hasEnoughCandidates(stripes) {
		r.startStripes(request, 0, stripes)
	} else {
		r.RebuildRound(request)
	}
}

// RequestStripe is RequestStripes for one stripe, so OnColumn gets one chunk. The
// request does not run if the other members are too few.
func (r *Rebuilder) RequestStripe(request *Request, stripe int) {
	if stripes := r.ListCandidates(request.Header, request.Attempt); hasEnoughCandidates(stripes) {
		r.startStripes(request, stripe, stripes[stripe:stripe+1])
	}
}

func hasEnoughCandidates(stripes [][]*membership.Record) bool {
	return (len(stripes[0])-1)*maxStripeCount >= len(stripes)
}

// startStripes starts a part for each list of candidates in stripes, of which the first is that of firstStripe.
func (r *Rebuilder) startStripes(request *Request, firstStripe int, stripes [][]*membership.Record) {
	header, config := request.Header, r.context.Config
	request.rebuilder, request.isRunning = r, true
	// Once a rebuilder finds fewer than 64 chunks, a substitute would only repeat its download.
	isDataMissing := false
	probe := r.scheduleProbe(request, stripes)
	for offset, candidates := range stripes {
		rows := config.GetStripeRows(firstStripe+offset, header.RowCount())
		part := &fetch.Request{
			Header: header, Columns: request.Columns, Rows: rows, Priority: request.Priority, IsStripe: true,
			WorkTime: minWorkTime + workTimeRatio*upload.GetTransferTime(round.DataColumnCount*config.GetChunkBytes(rows.Count), r.context.Link.GetDownlink()),
			ListSources: func(int, fetch.Sources) fetch.Sources {
				return func(yield func([]*membership.Record, int) bool) {
					candidates := probe.sortCandidates(candidates)
					for index := 0; index < len(candidates) && !isDataMissing && yield(candidates[index:index+1], maxStripeTries); {
						index++
					}
				}
			},
			OnRefusal: func(status wire.ColumnStatus) {
				isDataMissing = isDataMissing || status == wire.ColumnStatus_COLUMN_STATUS_BACKFILLING
			},
			OnFinished: request.joinStripes,
		}
		request.parts = append(request.parts, part)
		r.engine.Start(part)
	}
}

// joinStripes finishes the request once all stripes have, with the columns that are whole.
func (q *Request) joinStripes() {
	if slices.ContainsFunc(q.parts, (*fetch.Request).IsRunning) {
		return
	}
	for column := range q.Columns.All() {
		var chunks []commitment.VerifiedChunk
		for _, part := range q.parts {
			chunks = append(chunks, part.Chunks[column]...)
		}
		if len(chunks) == len(q.parts) {
			q.OnColumn(chunks)
		}
	}
	q.finish()
}
