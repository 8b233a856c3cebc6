package fetch

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
)

// maxBatchChunks makes the fixed cost of a KZG batch less than a tenth of the total.
const maxBatchChunks = 32

// Mode says what a Request does about a column that no source has.
type Mode int

// The modes. The last two also use the columns in this node's own store.
const (
	// ModeExact does nothing about it.
	ModeExact Mode = iota
	// ModeDecode then fetches other columns too, and is complete with any 64.
	ModeDecode
	// ModeRebuild fetches any 64 columns from the start, and rebuilds the others from them.
	ModeRebuild
)

type requestState int

const (
	stateFetching requestState = iota
	// stateWorking waits for a job that reads the store or rebuilds.
	stateWorking
	// stateExhausted has no source left, until Retry.
	stateExhausted
	stateClosed
)

// Request obtains the same rows of some columns of one round. Each column is tried
// at a few sources; further tries and their backoff are the caller's. Any callback
// may be nil.
type Request struct {
	// Header has at least one row.
	Header  *round.Header
	Columns round.ColumnSet
	// Rows is every row if it is zero.
	Rows     round.RowRange
	Priority Priority
	// Samples are those of Columns that get PriorityRecent instead of PriorityDue.
	Samples round.ColumnSet
	Flow    *Flow
	Mode    Mode
	// IsRead is set if the data is not for this node's custody or verdicts.
	IsRead bool
	// ListSources returns the planned sources of a column. The default is holders:
	// the custodians, then the temporary custodians, then the publisher.
	ListSources func(column int, holders Sources) Sources
	// IsStripe asks the sources to rebuild Rows, which is one stripe.
	IsStripe bool
	// WorkTime is as in Query.
	WorkTime time.Duration

	// OnColumn receives each obtained column of Columns, as one chunk per stripe.
	OnColumn func(chunks []commitment.VerifiedChunk)
	// OnRefusal receives the status of a reply that did not hold the column.
	OnRefusal func(wire.ColumnStatus)
	// OnUnsourced reports that Unsourced has grown.
	OnUnsourced func()
	// OnFinished reports that the request is complete or has no source left.
	OnFinished func()

	// Obtained holds the verified columns, and Unsourced those without a responsive source.
	Obtained, Unsourced round.ColumnSet
	// Chunks holds the obtained columns, unless ModeExact passes them to OnColumn.
	Chunks [round.ColumnCount][]commitment.VerifiedChunk
	// Err is set if 64 verified columns do not rebuild to the commitments.
	Err error

	engine  *Engine
	state   requestState
	queries [round.ColumnCount]*Query
	// considered holds the columns that may be fetched: those that are unstarted,
	// running or over. failing ones have had a refusal, a delay or no source, and do not count toward 64.
	considered, unstarted, running, failing round.ColumnSet
	mayDialPublisher                        bool
}

// Start begins request, whose Columns must not be empty. Callers bound their requests.
func (e *Engine) Start(request *Request) {
	request.engine, request.mayDialPublisher = e, request.IsRead || e.drawPublisherDial()
	if request.Rows.Count == 0 {
		request.Rows = round.RowRange{Count: request.Header.RowCount()}
	}
	if request.Mode == ModeRebuild {
		request.addColumns(round.AllColumns())
	} else {
		request.addColumns(request.Columns)
	}
}

// IsComplete reports whether the request has Columns, or enough to decode them.
func (r *Request) IsComplete() bool {
	return r.Obtained.Contains(r.Columns) || r.Mode == ModeDecode && r.Obtained.Len() >= round.DataColumnCount
}

// IsRunning reports whether OnFinished is still to come. It is safe on nil.
func (r *Request) IsRunning() bool { return r != nil && r.state <= stateWorking }

// Cancel ends the request without a further callback. It is safe on nil.
func (r *Request) Cancel() {
	if r != nil {
		r.state = stateClosed
		r.stopQueries(r.running)
	}
}

// SetPriority changes the priority of the request and of its running queries. It is safe on nil.
func (r *Request) SetPriority(priority Priority) {
	if r != nil && r.Priority != priority {
		r.Priority = priority
		for column := range r.running.All() {
			r.queries[column].setPriority(r.getPriority(column))
		}
	}
}

func (r *Request) getPriority(column int) Priority {
	if r.Priority == PriorityDue && r.Samples.Has(column) {
		return PriorityRecent
	}
	return r.Priority
}

// Withdraw removes columns that the caller no longer needs. If that leaves nothing
// to wait for, the request stops running without OnFinished.
func (r *Request) Withdraw(columns round.ColumnSet) {
	r.Columns = r.Columns.Subtract(columns)
	r.stopQueries(columns)
	if r.state == stateFetching && r.running.IsEmpty() {
		r.state = stateExhausted
	}
}

// Retry asks every source again for those of columns that are not obtained. It
// also resumes a request that finished incomplete.
func (r *Request) Retry(columns round.ColumnSet) {
	if r.state == stateWorking || r.state == stateClosed {
		return
	}
	columns = columns.Intersect(r.considered).Subtract(r.Obtained)
	for column := range columns.Intersect(r.running).All() {
		r.queries[column].forgetFailures()
	}
	r.unstarted, r.Unsourced = r.unstarted.Union(columns.Subtract(r.running)), r.Unsourced.Subtract(columns)
	r.startQueries()
	if !r.running.IsEmpty() {
		r.state = stateFetching
	}
}

func (r *Request) stopQueries(columns round.ColumnSet) {
	for column := range columns.Intersect(r.running).All() {
		r.queries[column].Cancel()
		r.queries[column] = nil
	}
	r.running, r.unstarted = r.running.Subtract(columns), r.unstarted.Subtract(columns)
}

func (r *Request) startQuery(column int) {
	e := r.engine
	query := &Query{
		Priority: r.getPriority(column), ReplyBytes: e.context.Config.GetChunkBytes(r.Rows.Count), WorkTime: r.WorkTime,
		Sources:       e.listHolders(r.Header.Number, column, r.mayDialPublisher),
		BuildMessage:  func(requestID uint64) wire.Control { return r.buildMessage(requestID, column) },
		OnUnsourced:   func() { r.markUnsourced(column) },
		receivedBytes: &e.status.RepairBytes, flow: r.Flow, number: r.Header.Number, isRepair: !r.IsRead,
	}
	query.OnReply = func(sender identity.NodeID, messages []wire.Message) { r.handleReply(query, column, sender, messages) }
	query.OnFailed = func() {
		r.stopQueries(round.NewColumnSet(column))
		r.advance()
	}
	if r.Mode == ModeRebuild {
		query.onDelayed = func() { // Any other column will do.
			r.failing.Add(column)
			r.advance()
		}
	}
	if r.ListSources != nil {
		query.Sources = r.ListSources(column, query.Sources)
	}
	if r.IsRead {
		query.receivedBytes = &e.status.ReadBytes
	}
	r.queries[column] = query
	r.running.Add(column)
	r.unstarted.Remove(column)
	e.StartQuery(query)
}

func (r *Request) buildMessage(requestID uint64, column int) wire.Control {
	header, columns := r.Header, round.NewColumnSet(column).Encode()
	if r.IsStripe {
		stripe := r.Rows.First / r.engine.context.Config.StripeRows
		return &wire.StripeRequest{RequestId: requestID, Round: header.Number, HeaderHash: header.Hash[:], Stripe: uint32(stripe), Columns: columns}
	}
	return &wire.ColumnsRequest{
		RequestId: requestID, FirstRound: header.Number, RoundCount: 1, HeaderHash: header.Hash[:],
		Columns: columns, FirstRow: uint32(r.Rows.First), RowCount: uint32(r.Rows.Count),
	}
}

// extractChunks returns the requested rows as one chunk per stripe, or nil unless
// messages hold exactly those. A slow source splits a stripe's rows further.
func (r *Request) extractChunks(column int, messages []wire.Message) (chunks []round.Chunk) {
	config, row := r.engine.context.Config, r.Rows.First
	for _, message := range messages[:len(messages)-1] {
		carrier, isChunk := message.(*wire.Chunk)
		if !isChunk {
			return nil
		}
		part := carrier.ToChunk()
		switch last := len(chunks) - 1; {
		case part.Round != r.Header.ID || part.Column != column || part.Rows.First != row || part.Rows.Count > r.getChunkRows(row).Count:
			return nil
		case last >= 0 && row%config.StripeRows != 0:
			chunks[last].Data = slices.Concat(chunks[last].Data, part.Data)
			chunks[last].Rows.Count += part.Rows.Count
		default:
			chunks = append(chunks, part)
		}
		row = part.Rows.End()
	}
	if row != r.Rows.End() {
		return nil
	}
	return chunks
}

func (r *Request) handleReply(query *Query, column int, sender identity.NodeID, messages []wire.Message) {
	result, _ := messages[len(messages)-1].(*wire.ColumnResult)
	arrival := &Arrival{Header: r.Header, Chunks: r.extractChunks(column, messages), Sender: sender, DueAt: r.engine.context.Now}
	arrival.OnFinished = func(chunks []commitment.VerifiedChunk) {
		switch {
		case query.isDone:
			return
		case chunks != nil:
			r.addObtained(chunks)
		default:
			query.RejectReply()
			r.recordRefusal(column, sender, result.GetStatus())
		}
		r.advance()
	}
	if arrival.Chunks == nil {
		arrival.OnFinished(nil)
		return
	}
	if r.Priority == PriorityBackground {
		arrival.DueAt += pollPeriod
	}
	r.engine.verifier.Add(arrival)
}

func (r *Request) recordRefusal(column int, sender identity.NodeID, status wire.ColumnStatus) {
	if refuser := r.engine.sources[sender]; refuser != nil {
		refuser.refusedAt = r.engine.context.Now
	}
	if r.Mode == ModeRebuild {
		r.failing.Add(column)
	}
	if r.OnRefusal != nil {
		r.OnRefusal(status)
	}
}

func (r *Request) addObtained(chunks []commitment.VerifiedChunk) {
	column := chunks[0].Chunk().Column
	r.Obtained.Add(column)
	r.Unsourced.Remove(column)
	if r.Flow != nil {
		r.Flow.ObtainedAt = r.engine.context.Now
	}
	r.stopQueries(round.NewColumnSet(column))
	if r.Mode != ModeExact || r.OnColumn == nil {
		r.Chunks[column] = chunks
	}
	if r.OnColumn != nil && r.Columns.Has(column) && r.state != stateClosed {
		r.OnColumn(chunks)
	}
}

func (r *Request) markUnsourced(column int) {
	r.Unsourced.Add(column)
	r.failing.Add(column)
	if r.Mode == ModeDecode && r.considered != round.AllColumns() {
		r.addColumns(round.AllColumns())
	}
	r.advance()
	if r.OnUnsourced != nil && r.IsRunning() {
		r.OnUnsourced()
	}
}

// advance takes the request's next step after a column arrived or failed.
func (r *Request) advance() {
	switch {
	case r.state != stateFetching:
		return
	case r.IsComplete() || r.Err != nil:
		r.Cancel()
	case r.Mode == ModeRebuild && r.Obtained.Len() >= round.DataColumnCount:
		r.rebuildColumns()
	default:
		r.startQueries()
		if r.running.IsEmpty() {
			r.state = stateExhausted
		}
	}
	if !r.IsRunning() && r.OnFinished != nil {
		r.OnFinished()
	}
}
