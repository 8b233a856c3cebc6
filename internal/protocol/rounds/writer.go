package rounds

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// custodyWriteDelay is how long an active round's columns wait for the rest of
	// its custody. After that each is stored as it comes, for rebuilders to read.
	custodyWriteDelay = 2 * time.Second
	// A starved node waits for writeStallRatio of its stalls, because each write causes further jobs.
	writeStallRatio = 8
	// partialWriteDelay ends that wait, once, if half of the custody is complete and no further column
	// follows. The node then attests those columns, so a few late trees do not delay the seal.
	partialWriteDelay = 120 * time.Millisecond
	// writeDelay lets several columns share one fsync.
	writeDelay = 50 * time.Millisecond
)

type writeStage int

const (
	stageIdle writeStage = iota
	stageDelayed
	// stageCommitting waits for a writer or is in its commit.
	stageCommitting
)

// pendingWrite is a round's next commit. A round has one commit at a time.
type pendingWrite struct {
	stage       writeStage
	timer       *core.Timer
	needsHeader bool
	// partialTimer runs since the custody column number partialCount was added.
	partialTimer *core.Timer
	partialCount int
	columns      [][]commitment.VerifiedChunk
	// seal is kept until a commit of it succeeds.
	seal []byte
}

// writer groups the rounds that become due while its commit runs.
type writer struct {
	jobQueue  core.Queue
	due       []*Round
	isRunning bool
}

// needsWrite reports whether a commit is due. A seal that arrives before the samples
// shares the fsync of the verdict.
func (r *Round) needsWrite() bool {
	return len(r.write.columns) > 0 || r.write.needsHeader || r.write.seal != nil && !r.NeedsSampling() ||
		r.canRecordSampling() || r.canAccept()
}

func (r *Round) scheduleWrite() {
	write, context := &r.write, r.table.context
	r.seekReceipts()
	if write.stage == stageCommitting || !r.needsWrite() {
		return
	}
	target, delay := &r.table.backgroundWriter, writeDelay
	// A round is no longer active while it awaits its seal, but its verdict is still urgent.
	if context.ActiveRounds[r.Header.ID] || r.isNew && r.isSampled && r.canAccept() {
		target, delay = &r.table.liveWriter, r.openedAt+custodyWriteDelay-context.Now
		delay = max(delay, min(writeStallRatio*context.Load.GetStallTime(), context.Config.Interval/2))
		if write.needsHeader || r.GetStoredColumns().Union(r.writing).Contains(r.Custody) || r.isPartialWriteDue() {
			delay = 0
		}
	}
	if write.stage == stageIdle {
		r.referenceCount++
	} else if delay > 0 {
		return
	}
	write.timer.Stop()
	write.stage, write.timer = stageDelayed, context.After(delay, func() {
		write.partialTimer.Stop()
		write.stage, target.due = stageCommitting, append(target.due, r)
		target.commitRounds(context)
	})
}

// isPartialWriteDue restarts partialWriteDelay after a new custody column, and reports whether it has passed.
func (r *Round) isPartialWriteDue() bool {
	write, count := &r.write, r.writing.Intersect(r.Custody).Len()
	if !r.Header.Term.IsSealing() || write.seal != nil || !r.stored.IsEmpty() || 2*count < r.Custody.Len() {
		return false
	}
	if count != write.partialCount {
		write.partialTimer.Stop()
		write.partialCount, write.partialTimer = count, r.table.context.After(partialWriteDelay, r.scheduleWrite)
	}
	return !write.partialTimer.IsPending()
}

func (w *writer) commitRounds(context *core.Context) {
	if w.isRunning || len(w.due) == 0 {
		return
	}
	rounds, batches := w.due, make([]store.Batch, len(w.due))
	w.due, w.isRunning = nil, true
	for index, r := range rounds {
		batches[index] = store.Batch{Header: r.Header, Columns: r.write.columns, Seal: r.write.seal}
		if context.CustodyState.IsConfirmed() {
			batches[index].PinnedGroupCount = r.Custody.Len()
		}
		if r.canRecordSampling() {
			batches[index].Sampling = &store.Sampling{
				SampledAt: context.Wall, CustodyColumns: r.Custody, SampledColumns: r.Samples,
			}
		}
		if r.canAccept() {
			batches[index].Verdict = &store.Verdict{
				AcceptedAt: context.Wall, CustodyColumns: r.Custody, SampledColumns: r.Samples,
			}
		}
		r.write.columns, r.write.needsHeader = nil, false
	}
	context.Commit(w.jobQueue, batches, func(err error) {
		w.isRunning = false
		for index, r := range rounds {
			r.finishWrite(batches[index], store.GetBatchError(err, index))
		}
		w.commitRounds(context)
	})
}

// finishWrite leaves the columns of a failed commit missing, for backfill to obtain again.
func (r *Round) finishWrite(batch store.Batch, err error) {
	defer r.Close()
	t, number := r.table, r.Header.Number
	r.write.stage, r.writing = stageIdle, r.writing.Subtract(batch.GetColumns())
	if err == nil && batch.Seal != nil {
		r.isSealStored, r.write.seal = true, nil
	}
	if err == nil && batch.Sampling != nil {
		r.isSampled = batch.Sampling.CustodyColumns == r.Custody
	}
	if err == nil && (batch.Sampling != nil || batch.Verdict != nil) {
		t.removeDeadline(number)
	}
	if err == nil && batch.Verdict != nil {
		r.state = stateAccepted
		delete(t.requested, number)
	}
	if err == nil {
		r.MarkStored(batch.GetColumns())
	} else if len(r.write.columns) > 0 {
		r.scheduleWrite()
	}
}
