package backfill

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// writeDelay lets several columns share one fsync.
	writeDelay = 50 * time.Millisecond
	// A failed commit suspends backfill for this long, doubling up to an interval.
	minSuspension = 500 * time.Millisecond
)

// write is the part of a commit that belongs to one task.
type write struct {
	task  *task
	batch store.Batch
}

// writer groups the tasks' writes into one commit at a time. Downloads are
// verified on the same job queue, which bounds what can wait here.
type writer struct {
	queue     []*write
	timer     *core.Timer
	isWriting bool
	// err is the error of the last commit of any component, or nil.
	err        error
	suspension time.Duration
	resumeAt   time.Duration
}

func (b *Backfiller) getBatch(t *task) *store.Batch {
	w := &b.writer
	index := slices.IndexFunc(w.queue, func(queued *write) bool { return queued.task == t })
	if index < 0 {
		index = len(w.queue)
		w.queue = append(w.queue, &write{task: t, batch: store.Batch{Header: t.header, PinnedGroupCount: t.pinnedGroupCount}})
	}
	if !w.timer.IsPending() {
		w.timer = b.context.After(writeDelay, b.commitWrites)
	}
	return &w.queue[index].batch
}

func (b *Backfiller) writeColumn(t *task, chunks []commitment.VerifiedChunk) {
	t.writing.Add(chunks[0].Chunk().Column)
	batch := b.getBatch(t)
	batch.Columns = append(batch.Columns, chunks)
}

// writeVerdict accepts a round whose custody columns are stored and whose
// samples are verified.
func (b *Backfiller) writeVerdict(t *task) {
	t.isWritingVerdict = true
	b.getBatch(t).Verdict = &store.Verdict{CustodyColumns: b.columns.GetColumns(t.pinnedGroupCount), SampledColumns: b.drawSamples(t)}
}

func (b *Backfiller) commitWrites() {
	w := &b.writer
	if w.isWriting || len(w.queue) == 0 {
		return
	}
	writes := w.queue
	w.queue, w.isWriting = nil, true
	batches := make([]store.Batch, len(writes))
	for index, queued := range writes {
		if !b.needsVerdict(queued.task) || queued.task.isDropped {
			queued.batch.Verdict = nil
		} else if queued.batch.Verdict != nil {
			queued.batch.Verdict.AcceptedAt = b.context.Wall
		}
		batches[index] = queued.batch
	}
	b.context.Commit(core.QueueBackground, batches, func(err error) {
		// The commit's notices update the tasks and the suspension first.
		b.context.After(0, func() {
			w.isWriting = false
			for _, finished := range writes {
				b.finishWrite(finished, err)
			}
			if len(w.queue) > 0 && !w.timer.IsPending() {
				b.commitWrites()
			}
		})
	})
}

func (b *Backfiller) finishWrite(finished *write, err error) {
	t, columns := finished.task, finished.batch.GetColumns()
	t.writing = t.writing.Subtract(columns)
	if columns.IsEmpty() {
		t.isWritingVerdict = false
	}
	switch {
	case errors.Is(err, store.ErrVerdictRefused):
		// The store lost a column or gained a variant, and wrote all the rest.
		b.dropTask(t)
		b.surveyRounds(t.header.Number, t.header.Number)
	case err != nil:
		if !t.isRebuilding {
			b.failAttempt(t)
		}
	default:
		b.progress.completedBytes += int64(columns.Len() * b.context.Config.GetChunkBytes(t.header.RowCount()))
		if t.mustAnnounce && t.writing.IsEmpty() {
			t.mustAnnounce = false
			b.announceColumns(t.header.Number, t.stored)
		}
		b.advanceTask(t)
	}
}

// applyBatch accounts for a commit by any component.
func (b *Backfiller) applyBatch(batch store.Batch) {
	id, columns := batch.Header.ID, batch.GetColumns()
	if !columns.IsEmpty() || batch.Verdict != nil {
		b.writer.err, b.writer.suspension = nil, 0
	}
	if batch.Verdict != nil {
		b.stopDeadline(id.Number)
	}
	if _, isLoading := b.budget.loading[id.Number]; isLoading {
		b.budget.loading[id.Number] = true
	}
	if active := b.findActiveRound(id.Number); active != nil && active.header.ID == id {
		active.stored = active.stored.Union(columns)
	}
	b.surveyRounds(id.Number, id.Number)
	if t := b.findTask(id); t != nil {
		b.updateTask(t, columns, batch.Verdict != nil)
	} else if len(b.tasks[id.Number]) > 0 {
		b.getPage(id.Number).reload |= getBit(id.Number)
	}
}

func (b *Backfiller) updateTask(t *task, stored round.ColumnSet, isAccepted bool) {
	t.stored, t.isAccepted = t.stored.Union(stored), t.isAccepted || isAccepted
	b.downloader.SkipColumns(t.fetch, stored)
	b.advanceTask(t)
}

// suspendWrites stops new attempts for a while, so that a full disk does not
// make the node download data only to drop it.
func (b *Backfiller) suspendWrites(err error) {
	if errors.Is(err, store.ErrVerdictRefused) {
		return
	}
	w := &b.writer
	if w.err = err; b.context.Now < w.resumeAt {
		return
	}
	w.suspension = max(minSuspension, min(2*w.suspension, b.context.Config.Interval))
	w.resumeAt = b.context.Now + w.suspension
	b.context.After(w.suspension, b.scheduleTasks)
}
