package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/sampling"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	minRetryDelay = 200 * time.Millisecond
	// retrySpacing stretches the backoff with the number of failing rounds, which
	// bounds the total rate of retries.
	retrySpacing = 50 * time.Millisecond
)

// task completes one variant of one round. At any time it is doing one of:
// fetching, rebuilding, waiting for retryTimer, or waiting for the store.
type task struct {
	header           *round.Header
	pinnedGroupCount int
	// stored is on disk, writing is on its way there, and sampled was verified
	// and discarded.
	stored, writing, sampled round.ColumnSet
	isAccepted               bool
	isWritingVerdict         bool
	isPrompt                 bool
	isDropped                bool

	fetch        *download.Fetch
	isRebuilding bool
	retryTimer   *core.Timer
	// isRequestingStripes is set while members are asked to rebuild the round.
	isRequestingStripes bool
	// announcer is the peer that announced a missing column since the last fetch began.
	announcer identity.NodeID

	// freshBytes is the task's share of taskBudget.freshBytes until it first fails.
	freshBytes         int64
	startedAt          time.Duration
	failureCount       int
	stripeAttemptCount int
	hasFailedColumn    bool
	// isPastDeadline is set if the round's deadline passed while the task was only
	// queued. Its first failure then makes the round unavailable.
	isPastDeadline bool
	// mustAnnounce is set while rebuilt columns are being written.
	mustAnnounce bool
	// isInvalid is set if the stored columns do not rebuild to the commitments.
	isInvalid bool
}

func (b *Backfiller) addTask(added *task) {
	number := added.header.Number
	added.startedAt = b.context.Now
	added.freshBytes = int64(b.getMissingColumns(added).Len() * b.context.Config.GetChunkBytes(added.header.RowCount()))
	b.tasks[number] = append(b.tasks[number], added)
	b.budget.freshCount++
	b.budget.freshBytes += added.freshBytes
	b.advanceTask(added)
}

func (b *Backfiller) dropTask(dropped *task) {
	if dropped.isDropped {
		return
	}
	dropped.isDropped = true
	b.stopWaiting(dropped)
	b.releaseBudget(dropped)
	number := dropped.header.Number
	if b.tasks[number] = slices.DeleteFunc(b.tasks[number], func(other *task) bool { return other == dropped }); len(b.tasks[number]) == 0 {
		delete(b.tasks, number)
	}
	b.scheduleTasks()
}

func (b *Backfiller) dropTasks(number round.Number) {
	for _, dropped := range slices.Clone(b.tasks[number]) {
		b.dropTask(dropped)
	}
}

func (b *Backfiller) releaseBudget(t *task) {
	if t.failureCount > 0 {
		b.budget.failingCount--
	} else {
		b.budget.freshCount--
		b.budget.freshBytes -= t.freshBytes
	}
}

func (b *Backfiller) stopWaiting(t *task) {
	b.downloader.Cancel(t.fetch)
	t.fetch = nil
	t.retryTimer.Stop()
}

func (b *Backfiller) needsVerdict(t *task) bool {
	return !t.isAccepted && b.findActiveRound(t.header.Number) == nil && b.isVerdictDue(t.header.Number)
}

// getCustodyColumns returns the columns that the task must store.
func (b *Backfiller) getCustodyColumns(t *task) round.ColumnSet {
	columns := b.getAdvertisedColumns(t.header.Number)
	if b.needsVerdict(t) {
		columns = columns.Union(b.columns.GetColumns(t.pinnedGroupCount))
	}
	return columns
}

func (b *Backfiller) drawSamples(t *task) round.ColumnSet {
	return sampling.DrawColumns(b.context.Config.PrivateKey, t.header.Hash, b.columns.GetColumns(t.pinnedGroupCount))
}

// getMissingColumns returns the custody and sampled columns still to be obtained.
func (b *Backfiller) getMissingColumns(t *task) round.ColumnSet {
	needed := b.getCustodyColumns(t)
	if b.needsVerdict(t) {
		needed = needed.Union(b.drawSamples(t).Subtract(t.sampled))
	}
	return needed.Subtract(t.stored).Subtract(t.writing)
}

func (b *Backfiller) getPriority(t *task) download.Priority {
	number := t.header.Number
	isFullCustodyRetry := t.failureCount > 0 && b.context.Custody.GetCount(number) == round.ColumnCount
	switch {
	case b.findActiveRound(number) != nil || t.failureCount > 0 && number+2 >= b.context.NewestRound:
		return download.PriorityUrgent
	case t.isPrompt && t.failureCount == 0 || b.isRecent(number) || b.isAnnounced(number) || t.announcer != identity.NodeID{}:
		return download.PriorityPrompt
	case t.isPrompt || isFullCustodyRetry:
		return download.PriorityRetry
	default:
		return download.PriorityBackground
	}
}

// advanceTask takes the task's next step, unless it is waiting for something.
func (b *Backfiller) advanceTask(t *task) {
	if t.isDropped || t.isRebuilding || t.isWritingVerdict {
		return
	}
	if b.needsVerdict(t) && !t.isPastDeadline {
		b.startDeadline(t.header)
	}
	missing := b.getMissingColumns(t)
	if missing.IsEmpty() {
		b.stopWaiting(t)
	}
	switch {
	case !missing.IsEmpty() && b.canRebuildStored(t):
		b.rebuildStored(t)
	case t.fetch != nil || t.retryTimer.IsPending():
	case !missing.IsEmpty():
		b.startFetch(t, missing)
	case !t.writing.IsEmpty():
	case b.needsVerdict(t):
		b.writeVerdict(t)
	default:
		b.dropTask(t)
		b.surveyRounds(t.header.Number, t.header.Number)
	}
}

func (b *Backfiller) startFetch(t *task, missing round.ColumnSet) {
	fetch := &download.Fetch{
		Header: t.header, Columns: missing, Priority: b.getPriority(t), IsRetry: t.failureCount > 0,
		Announcer: cmp.Or(t.announcer, b.announcers[t.header.Number]),
		OnColumn:  func(_ int, chunks []commitment.VerifiedChunk) { b.takeColumns(t, chunks) },
		OnColumnFailed: func() {
			if !t.hasFailedColumn {
				t.hasFailedColumn = true
				b.advanceTask(t)
			}
		},
	}
	fetch.OnFinished = func() {
		t.fetch = nil
		if b.getMissingColumns(t).Intersect(missing).IsEmpty() {
			b.advanceTask(t)
		} else if !b.requestStripes(t, fetch.IsSourceBackfilling) {
			b.failAttempt(t)
		}
	}
	t.fetch, t.announcer = fetch, identity.NodeID{}
	b.downloader.Start(fetch)
}

// takeColumns stores the custody columns among columns, and counts the others as sampled.
func (b *Backfiller) takeColumns(t *task, columns ...[]commitment.VerifiedChunk) {
	if t.isDropped {
		return
	}
	custodyColumns := b.getCustodyColumns(t)
	for _, chunks := range columns {
		if column := chunks[0].Chunk().Column; !custodyColumns.Has(column) {
			t.sampled.Add(column)
		} else if !t.stored.Union(t.writing).Has(column) {
			b.writeColumn(t, chunks)
			t.mustAnnounce = t.mustAnnounce || b.mustRelayAnnouncement(t)
		}
	}
	b.offerColumns(t.header, columns)
}

// failAttempt schedules a retry, or defers the round if too many are failing.
func (b *Backfiller) failAttempt(t *task) {
	if t.isDropped {
		return
	}
	b.stopWaiting(t)
	b.releaseBudget(t)
	t.failureCount++
	b.budget.failingCount++
	number := t.header.Number
	isDeferred := b.budget.failingCount > maxFailingTasks && !b.isRecent(number) && !b.isAnnounced(number)
	if b.needsVerdict(t) && (isDeferred || t.isPastDeadline) {
		b.markUnavailable(t.header)
	}
	if isDeferred {
		page, bit := b.getPage(number), getBit(number)
		page.deferred |= bit
		// Only a requested verdict keeps its priority in later passes.
		page.prompt &^= bit &^ page.requested
		b.dropTask(t)
		return
	}
	b.scheduleRetry(t, b.getRetryDelay(t))
	b.scheduleTasks()
}

// getRetryDelay doubles from minRetryDelay to a limit of a sixth of an interval,
// which grows to one interval as the failure ages. A full-custody node's limit
// stays at a third, so that it gathers a round within one interval.
func (b *Backfiller) getRetryDelay(t *task) time.Duration {
	number, interval := t.header.Number, b.context.Config.Interval
	limit := min(max((b.context.Now-t.startedAt)/16, interval/6), interval)
	if b.context.Custody.GetCount(number) == round.ColumnCount {
		limit = min(limit, interval/3)
	}
	delay := min(minRetryDelay<<min(t.failureCount-1, 16), max(limit, minRetryDelay))
	if !b.isRecent(number) && !b.isAnnounced(number) {
		delay = max(delay, time.Duration(b.budget.failingCount)*retrySpacing)
	}
	if delay -= time.Duration(b.context.Random.Int64N(int64(delay / 4))); t.announcer != (identity.NodeID{}) {
		delay = minRetryDelay
	}
	return max(delay, b.writer.resumeAt-b.context.Now)
}

func (b *Backfiller) scheduleRetry(t *task, delay time.Duration) {
	t.retryTimer.Stop()
	t.retryTimer = b.context.After(delay, func() { b.advanceTask(t) })
}
