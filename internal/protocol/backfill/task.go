package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
)

const (
	// A recent round's task is retried retriesPerInterval times an interval, for
	// two verdict timeouts, before it only waits.
	retriesPerInterval = 8
	// After maxFailureStreak background tasks in a row have failed, the queued rounds
	// wait too: one query finds those among a thousand that a member can supply.
	maxFailureStreak = 16
	// maxRefusalsPerColumn is about one pass over the holders.
	maxRefusalsPerColumn = 6
)

// task obtains the missing columns of one variant of a round.
type task struct {
	round     *rounds.Round
	priority  fetch.Priority
	startedAt time.Duration
	// supplier, if not nil, caused the task.
	supplier *supplier
	offers   []offer
	// asksHolders is false while only announcers are asked: connected holders announce what they get.
	asksHolders bool
	// isSearching allows requests to rebuilders, and isFirst is set unless the round was already waiting.
	isSearching, isFirst bool

	download *fetch.Request
	rebuild  *rebuild.Request
	// rebuildCount counts the requests to rebuild, and mayRebuild allows another.
	rebuildCount int
	mayRebuild   bool
	// gathering is the last rebuild for which the task downloaded 64 columns, or nil.
	gathering               *rebuild.Request
	retryTimer, reviewTimer *core.Timer
	// refusalCount counts the refusals since the last column.
	refusalCount    int
	hasOtherVariant bool
	// isDemoted is set from maxRefusalsPerColumn on. Announcements name no variant, so those of
	// another one would otherwise keep the task asking, ahead of all other downloads.
	isDemoted bool
	// isDoubtful is set for an old round's superseded or equivocated variant without a seal, verdict or
	// certificate. It is often lost, and the announcements of the other variant must not raise its priority.
	isDoubtful bool
	// mayHaveSeal is set for an old round's superseded variant that a seal would make required.
	mayHaveSeal bool
	// hasFailed is set once no missing column had a responsive source.
	hasFailed, hasObtained bool
}

// offer is a member's announcement of columns of one round.
type offer struct {
	record     *membership.Record
	columns    round.ColumnSet
	receivedAt time.Duration
}

func (b *Backfiller) listTasks(number round.Number) (tasks []*task) {
	for _, t := range b.tasks {
		if t.round.Header.Number == number {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// startTasks starts a task for each variant that has none.
func (b *Backfiller) startTasks(loaded *load) {
	running := b.listTasks(loaded.number)
	var started []*task
	for index, header := range loaded.headers {
		hasTask := slices.ContainsFunc(running, func(t *task) bool { return t.round.Header.ID == header.ID })
		if hasTask {
			b.table.Load(header, loaded.stored, loaded.stored.Variants[index]).Close() // It may have been superseded.
		} else if !b.table.IsLive(header.ID) {
			variant := loaded.stored.Variants[index]
			started = append(started, &task{
				isDoubtful:  (variant.IsSuperseded || loaded.stored.IsEquivocated()) && !variant.IsSettled() && !b.isRecent(loaded.number),
				mayHaveSeal: variant.IsSuperseded && !variant.IsSettled() && variant.RowCount > 0 && loaded.number < b.context.GetFirstNewRound(),
				round:       b.table.Load(header, loaded.stored, variant),
				priority:    loaded.priority, startedAt: b.context.Now, supplier: loaded.supplier,
				isSearching: loaded.supplier == nil, asksHolders: loaded.supplier == nil, mayRebuild: true,
				isFirst: b.inventory.getEntry(loaded.number).state != stateWaiting,
			})
		}
	}
	for _, t := range started {
		if t.mayHaveSeal && t.isFirst {
			b.SeekSupersededSeal(t.round.Header.ID)
		}
	}
	b.tasks = append(b.tasks, started...)
	b.deliverOffers(loaded.number)
	for _, t := range b.listTasks(loaded.number) {
		t.priority, t.hasOtherVariant = min(t.priority, loaded.priority), len(loaded.headers) > 1
		b.applyPriority(t)
		if loaded.priority != fetch.PriorityBackground || t.round.GetMissingColumns().IsEmpty() {
			t.round.StartDeadline()
		}
		b.advanceTask(t)
	}
}

// closeTask ends a task. With stateComplete, a waiting round stays so until a scan.
func (b *Backfiller) closeTask(closed *task, state entryState) {
	closed.download.Cancel()
	closed.rebuild.Cancel()
	closed.retryTimer.Stop()
	closed.reviewTimer.Stop()
	closed.round.Close()
	b.tasks = slices.DeleteFunc(b.tasks, func(t *task) bool { return t == closed })
	if closed.supplier != nil {
		b.rateSupplier(closed.supplier, closed.hasObtained)
	}
	b.releaseEntry(closed.round.Header.Number, state)
}

// advanceTask takes the task's next step after any change.
func (b *Backfiller) advanceTask(t *task) {
	missing := t.round.GetMissingColumns()
	switch {
	case missing.IsEmpty():
		t.download.Cancel()
		t.rebuild.Cancel()
		t.retryTimer.Stop()
	case t.download == nil || !t.download.Columns.Subtract(t.download.Obtained).Contains(missing):
		b.startDownload(t, missing)
	default:
		t.download.Withdraw(t.download.Columns.Subtract(missing))
		isFailing := t.download.Unsourced.Contains(missing) || !t.download.IsRunning()
		t.asksHolders = t.asksHolders && !isFailing
		switch number, unsourced := t.round.Header.Number, t.download.Unsourced.Intersect(missing); {
		case isFailing && !t.hasFailed:
			b.failTask(t, missing)
		case !isFailing && !unsourced.IsEmpty() && b.isRecent(number):
			b.awaitColumns(number, unsourced) // The other columns may take longer than the deadline.
		case isFailing && b.inventory.getEntry(number).state == stateStarted:
			// A scan ended stateWaiting after the first failure, because missingCount rose.
			b.awaitColumns(number, missing)
		}
		b.startRebuild(t, missing, isFailing || t.hasFailed && !t.hasObtained)
	}
	if !t.isRunning() {
		b.closeTask(t, stateComplete)
	}
}

func (t *task) isRunning() bool {
	return t.download.IsRunning() || t.rebuild.IsRunning() || t.retryTimer.IsPending() || t.round.IsWriting()
}

func (t *task) getPriority() fetch.Priority {
	if t.isDoubtful && !t.hasObtained {
		return fetch.PriorityBackground
	}
	if len(t.offers) > 0 {
		return t.round.GetPriority(fetch.PriorityRepair)
	}
	return t.round.GetPriority(t.priority)
}

// getDownloadPriority puts the few queries for a recent round ahead of the hundreds that a rebuild can queue.
func (b *Backfiller) getDownloadPriority(t *task) fetch.Priority {
	switch number := t.round.Header.Number; {
	case !b.isRecent(number) && t.gathering == nil:
		return t.getPriority()
	case t.isDemoted:
		return min(t.getPriority(), fetch.PriorityGathering)
	case !b.isRecent(number) || number < b.firstDueRound:
		return min(t.getPriority(), fetch.PriorityRecent)
	default:
		return min(t.getPriority(), fetch.PriorityDue)
	}
}

func (b *Backfiller) applyPriority(t *task) {
	t.download.SetPriority(b.getDownloadPriority(t))
	t.rebuild.SetPriority(t.getRebuildPriority())
}

// getRebuildPriority puts a download of 64 columns for a verdict ahead of those for other members' stripes.
func (t *task) getRebuildPriority() fetch.Priority {
	if t.rebuild == t.gathering && t.getPriority() == fetch.PriorityRepair {
		return fetch.PriorityGathering
	}
	return t.getPriority()
}

// reconcileTasks makes every task follow the current phase and priority of its round.
func (b *Backfiller) reconcileTasks() {
	for _, t := range slices.Clone(b.tasks) {
		if t.round.GetPhase() == rounds.PhaseLive {
			b.closeTask(t, stateComplete)
		} else {
			b.applyPriority(t)
		}
	}
}

func (b *Backfiller) startDownload(t *task, missing round.ColumnSet) {
	advance := func() { b.advanceTask(t) }
	t.download.Cancel()
	t.asksHolders = t.isSearching
	t.download = &fetch.Request{
		Header: t.round.Header, Columns: missing, Priority: b.getDownloadPriority(t),
		Samples:     missing.Subtract(b.table.GetAdvertisedColumns(t.round.Header.Number)),
		OnUnsourced: advance, OnFinished: advance, OnRefusal: func(wire.ColumnStatus) { b.countRefusal(t) },
		OnColumn: func(chunks []commitment.VerifiedChunk) { b.addColumn(t, chunks) },
		ListSources: func(column int, holders fetch.Sources) fetch.Sources {
			return func(yield func([]*membership.Record, int) bool) {
				if yield(t.listAnnouncers(column), maxTaskCount) && t.asksHolders {
					holders(yield)
				}
			}
		},
	}
	b.engine.Start(t.download)
}

func (b *Backfiller) countRefusal(t *task) {
	t.refusalCount++
	if t.hasOtherVariant && t.refusalCount > maxRefusalsPerColumn*t.download.Columns.Len() {
		t.isDemoted = true
		b.applyPriority(t)
	}
}

func (t *task) listAnnouncers(column int) (records []*membership.Record) {
	for _, offered := range t.offers {
		if offered.columns.Has(column) {
			records = append(records, offered.record)
		}
	}
	return records
}

// addColumn also passes a column of an active round to confirmation, which relays it.
func (b *Backfiller) addColumn(t *task, chunks []commitment.VerifiedChunk) {
	if t.mayHaveSeal && !t.hasObtained { // The source may have been absent during the last search.
		b.SeekSupersededSeal(t.round.Header.ID)
	}
	t.hasObtained, t.refusalCount, t.isDemoted = true, 0, false
	if s := b.findSurvey(t.round.Header.Number); s != nil && t.rebuild != nil {
		s.isRebuilt = true
	}
	b.applyPriority(t)
	t.round.AddColumn(chunks, false)
	if t.round.GetMissingColumns().IsEmpty() {
		b.search.failureStreak = 0
	} else if !t.download.Unsourced.IsEmpty() && !t.reviewTimer.IsPending() {
		// No commit follows a sample, and only columns without a source may be left.
		t.reviewTimer = b.context.After(0, func() { b.advanceTask(t) })
	}
	if b.context.ActiveRounds[t.round.Header.ID] {
		b.OnActiveColumn(t.round.Header.ID, chunks)
	}
}

// failTask makes the round wait for announcements.
func (b *Backfiller) failTask(t *task, missing round.ColumnSet) {
	number := t.round.Header.Number
	t.hasFailed = true
	t.round.StartDeadline()
	if b.isRecent(number) && t.supplier == nil && t.isFirst {
		b.scheduleRetry(t)
	}
	b.awaitColumns(number, missing)
	if t.priority == fetch.PriorityBackground {
		b.search.failureStreak++
	}
	if b.search.failureStreak >= maxFailureStreak {
		b.search.failureStreak = 0
		for queued := range b.inventory.iterateRounds(stateQueued, number) {
			if deficit := b.inventory.getEntry(queued); deficit.missingCount > 0 && !deficit.canRebuild {
				b.awaitColumns(queued, deficit.queried)
			}
		}
	}
}

func (b *Backfiller) scheduleRetry(t *task) {
	config := b.context.Config
	if b.context.Now-t.startedAt < 2*config.GetVerdictTimeout() {
		t.retryTimer = b.context.After(max(minBackoff, config.Interval/retriesPerInterval), func() {
			b.scheduleRetry(t)
			t.mayRebuild = true
			b.dialHolders(t.round.Header.Number, t.round.GetMissingColumns())
			b.advanceTask(t)
		})
	}
}
