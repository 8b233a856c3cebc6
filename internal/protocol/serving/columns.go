package serving

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
	"github.com/cobalt-relay/colonnade/internal/store"
)

// maxChunkTime of the uplink bounds one Chunk message, because its packets leave in one
// burst that must fit the router's queue.
const maxChunkTime = 50 * time.Millisecond

// cursor is the position of the next column to read.
type cursor struct {
	// round has the hash of the variant that the round's earlier columns came from.
	round     round.ID
	remaining round.ColumnSet
	// firstRow is not 0 if the column's earlier rows were sent before a rewind.
	firstRow int
}

// columnReply is an enqueued Chunk or ColumnResult.
type columnReply struct {
	item *upload.Item
	// start is the cursor from which a read yields this reply first.
	start cursor
}

// request is an unfinished ColumnsRequest.
type request struct {
	message     *wire.ColumnsRequest
	cursor      cursor
	class       upload.Class
	isThrottled bool
	isCanceled  bool
	// replies are enqueued and not yet sent, in order.
	replies     []columnReply
	unsentBytes int
}

func (s *Server) newRequest(reader *reader, message *wire.ColumnsRequest) *request {
	start := cursor{round: round.ID{Number: message.FirstRound}, remaining: round.DecodeColumnSet(message.Columns)}
	copy(start.round.Hash[:], message.HeaderHash)
	isThrottled := len(reader.requests) >= MaxRequestsPerPeer || reader.columnCount > MaxColumnsPerPeer
	created := &request{message: message, cursor: start, class: reader.group.class, isThrottled: isThrottled}
	// A full-custody node that gathers a new round rebuilds it for everyone, so
	// it does not wait behind the members that lack the round.
	record := s.context.Directory.GetRecord(reader.id)
	if record != nil && record.IsFullCustody() && message.FirstRound+1 >= s.context.NewestRound {
		created.class = upload.ClassRebuild
	}
	return created
}

// countColumns returns the number of ColumnResults that answer message.
func countColumns(message *wire.ColumnsRequest) int {
	return int(message.RoundCount) * round.DecodeColumnSet(message.Columns).Len()
}

func (r *reader) removeRequest(removed *request) {
	r.requests = slices.DeleteFunc(r.requests, func(other *request) bool { return other == removed })
	r.columnCount -= countColumns(removed.message)
}

func (r *request) cancelItems() {
	for _, reply := range r.replies {
		reply.item.Cancel()
	}
}

// rewindCursor cancels the unsent replies and moves the cursor to the first of them.
func (r *request) rewindCursor() {
	if len(r.replies) > 0 {
		r.cursor = r.replies[0].start
	}
	r.cancelItems()
	r.replies, r.unsentBytes = nil, 0
}

// getNextRequest returns the reader's oldest request with columns that can be read now, or nil.
func (s *Server) getNextRequest(reader *reader) *request {
	for _, request := range reader.requests {
		if !request.cursor.remaining.IsEmpty() && !s.isAwaitingProof(request) {
			return request
		}
	}
	return nil
}

// isAwaitingProof reports whether request names rounds by number whose headers may be superseded.
func (s *Server) isAwaitingProof(request *request) bool {
	message := request.message
	remaining := store.Range{First: request.cursor.round.Number, Last: message.FirstRound + uint64(message.RoundCount) - 1}
	return len(message.HeaderHash) == 0 && !request.isThrottled && s.syncer.IsProofAwaited(remaining)
}

type columnResult struct {
	Result
	index int
	// start is the cursor that selects this column of the same variant again.
	start cursor
}

// columnsJob reads columns from cursor on, until it has readBatchBytes.
type columnsJob struct {
	view        View
	message     *wire.ColumnsRequest
	isThrottled bool
	cursor      cursor
	results     []columnResult
}

func (*columnsJob) GetQueue() core.Queue { return core.QueueRead }

func (j *columnsJob) Run(resources core.Resources) {
	for readBytes := 0; readBytes < readBatchBytes && !j.cursor.remaining.IsEmpty(); {
		column := j.cursor.remaining.List()[0]
		result := Result{Status: wire.ColumnStatus_COLUMN_STATUS_THROTTLED, Round: j.cursor.round}
		if !j.isThrottled {
			result = j.view.ReadColumn(resources.Store, j.cursor.round, column)
		}
		readBytes += resultBytes + len(result.Column.Chunk().Data)
		if result.Round.Hash != (round.Hash{}) {
			j.cursor.round = result.Round
		}
		j.results = append(j.results, columnResult{result, column, j.cursor})
		j.cursor.remaining.Remove(column)
		j.cursor.firstRow = 0
		next := j.cursor.round.Number + 1
		if j.cursor.remaining.IsEmpty() && next < j.message.FirstRound+uint64(j.message.RoundCount) {
			j.cursor = cursor{round: round.ID{Number: next}, remaining: round.DecodeColumnSet(j.message.Columns)}
		}
	}
}

func (s *Server) prepareColumnsRead(reader *reader, request *request) (core.Job, func() time.Duration) {
	job := &columnsJob{view: s.GetView(), message: request.message, isThrottled: request.isThrottled, cursor: request.cursor}
	return job, func() (delay time.Duration) {
		request.cursor = job.cursor
		var reported round.Number
		for _, result := range job.results {
			if repair := result.Repair; repair != nil && (repair.Err != nil || repair.Number != reported) {
				reported = repair.Number
				s.context.Notify(*repair)
			}
			if request.isCanceled {
				delay += resultDelay
				reader.canceledBytes += len(result.Column.Chunk().Data)
			} else {
				delay += s.sendColumn(reader, request, result)
			}
		}
		return delay
	}
}

// sendColumn enqueues the requested rows, split at stripe boundaries, and the
// result. The whole column stays charged until the result is sent, because the
// chunks share its memory. It returns the delay that the reader owes.
func (s *Server) sendColumn(reader *reader, request *request, result columnResult) time.Duration {
	message, column := request.message, result.Column.Chunk()
	endRow := column.Rows.Count
	if message.RowCount > 0 {
		endRow = min(endRow, int(message.FirstRow+message.RowCount))
	}
	next := result.start
	firstRow := max(int(message.FirstRow), next.firstRow)
	stripeRows, sentRowCount := s.context.Config.StripeRows, max(0, endRow-firstRow)
	maxRows := max(1, int(maxChunkTime/max(1, upload.GetTransferTime(s.context.Config.GetChunkBytes(1), s.context.Link.GetUplink()))))
	for row := firstRow; row < endRow; row = next.firstRow {
		rows := round.RowRange{First: row, Count: min(endRow-row, stripeRows-row%stripeRows, maxRows)}
		s.enqueueReply(reader, request, next, &upload.Item{Chunk: result.Column.Slice(rows), RequestID: message.RequestId}, 0)
		next.firstRow = rows.End()
	}
	s.enqueueReply(reader, request, next, &upload.Item{Message: &wire.ColumnResult{
		RequestId: message.RequestId, Round: result.Round.Number, Column: uint32(result.index), Status: result.Status,
	}}, resultBytes+len(column.Data))
	if request.class == upload.ClassClient {
		// A client that is refused a new round's column asks again at once.
		s.clientLoad.addReply(s.context.Config.GetChunkBytes(cmp.Or(sentRowCount, s.context.Config.MaxRows)))
	}
	delay := time.Duration(s.context.Config.GetChunkBytes(column.Rows.Count-sentRowCount)) * unusedByteDelay
	if sentRowCount == 0 {
		delay += resultDelay
	}
	return delay
}

func (s *Server) enqueueReply(reader *reader, owner *request, start cursor, item *upload.Item, itemBytes int) {
	item.Class = owner.class
	owner.replies = append(owner.replies, columnReply{item, start})
	owner.unsentBytes += itemBytes
	s.enqueueItem(reader, item, itemBytes, func() {
		owner.replies[0] = columnReply{}
		owner.replies = owner.replies[1:]
		owner.unsentBytes -= itemBytes
		if len(owner.replies) == 0 && owner.cursor.remaining.IsEmpty() {
			reader.removeRequest(owner)
		}
	})
}
