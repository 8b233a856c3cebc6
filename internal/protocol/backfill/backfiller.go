package backfill

import (
	"errors"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/commitment"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/protocol/rounds"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/store"
)

const (
	// minBackoff is the first delay after a failure. It doubles up to half an interval.
	minBackoff = 250 * time.Millisecond
	// coalescingDelay lets one scan, load or query serve several changes.
	coalescingDelay = 20 * time.Millisecond
)

// VerdictRequested is an event that asks for a round's verdict. It starts the
// sampling of a round from before the node joined.
type VerdictRequested struct {
	core.EventMarker
	Number round.Number
}

// Backfiller is the backfill component.
type Backfiller struct {
	// IsSeekingEvidence reports whether certificates or the proof of a checkpoint are being backfilled.
	// IsOfferUndecided reports whether the advertisement may still rise to the configured count.
	// Both must be set before the first call of GetStatus.
	IsSeekingEvidence, IsOfferUndecided func() bool
	// SeekSeal and SeekCertificate take over an old round whose attachment the sources of a batch lacked. They
	// search for it, and decide whether it exists.
	SeekSeal, SeekCertificate func(round.ID)
	// SeekSupersededSeal asks whether an old superseded round was sealed, which no batch does.
	SeekSupersededSeal func(round.ID)
	// OnActiveColumn receives each column that a task obtains for a round in Context.ActiveRounds.
	OnActiveColumn func(round.ID, []commitment.VerifiedChunk)

	context   *core.Context
	syncer    *headers.Syncer
	table     *rounds.Table
	engine    *fetch.Engine
	rebuilder *rebuild.Rebuilder

	inventory inventory
	schedule  schedule
	// tasks is ordered by start.
	tasks       []*task
	suppliers   []*supplier
	search      search
	surveys     []*survey
	attachments attachments
	progress    progress
	startedAt   time.Duration
	// firstDueRound is the oldest round that may have been released since the start, or 0 before the catch-up.
	firstDueRound round.Number
}

// NewBackfiller returns a backfiller that starts its scan once table has the joined round.
func NewBackfiller(context *core.Context, syncer *headers.Syncer, table *rounds.Table, engine *fetch.Engine, rebuilder *rebuild.Rebuilder) *Backfiller {
	return &Backfiller{context: context, syncer: syncer, table: table, engine: engine, rebuilder: rebuilder}
}

// HandleEvent implements core.Component.
func (b *Backfiller) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		b.startedAt = b.context.Now
		b.updateHeldRounds()
		b.scanAllRounds()
		b.context.Every(b.context.Config.GetBackgroundInterval(), b.dropExpiredRounds)
	case core.CustodyChanged, core.CustodyRecovered, rounds.JoinedRoundChanged:
		b.scanAllRounds()
	case retention.RoundsPruned:
		b.dropExpiredRounds()
	case core.ConfigurationChanged:
		b.reconcileTasks()
		b.scheduleStateScan()
		if b.context.NewestRound < b.inventory.newestRound { // A revocation has removed rounds.
			b.dropExpiredRounds()
			b.scanAllRounds()
		}
	case core.HeaderVerified:
		b.scanNewRounds()
		if event.Header == b.context.NewestHeader {
			b.firstDueRound = min(b.firstDueRound, event.Header.Number)
			b.reconcileTasks()
		}
	case headers.CaughtUp:
		b.firstDueRound = b.context.GetChainHeight()
		b.reconcileTasks()
	case rounds.PhaseChanged:
		b.reconcileTasks()
		b.scanRounds(event.Header.Number, event.Header.Number)
	case rounds.ReceiptsFound:
		b.scanRounds(event.Number, event.Number)
	case core.BatchCommitted:
		b.handleCommit(event.Batch)
	case core.CommitFailed:
		b.suspendTasks(event.Err)
	case core.StoreChanged:
		b.reloadRounds(event.Rounds)
	case serving.RepairNeeded:
		b.repairRound(event.Number, event.Err)
	case fetch.DamageFound:
		b.context.Notify(serving.RepairNeeded{Number: event.Number, Err: event.Err})
	case VerdictRequested:
		b.table.RequestVerdict(event.Number)
		if state := b.inventory.getEntry(event.Number).state; state < stateStarted || state == stateWaiting && !b.table.HasDeadline(event.Number) {
			b.expediteRound(event.Number)
		}
	case core.DirectoryChanged:
		b.updateHeldRounds()
		b.scheduleTasks()
	case core.PeerConnected, core.PeerDisconnected:
		b.scheduleTasks()
	case core.MessageReceived:
		if message, isAnnouncement := event.Message.(*wire.ColumnsAvailable); isAnnouncement {
			b.handleAnnouncement(b.context.Peers.Get(event.Peer), message)
		}
	}
}

func (b *Backfiller) isRetained(number round.Number) bool {
	return number >= max(1, b.syncer.GetFloorRound()) && number <= b.context.NewestRound
}

func (b *Backfiller) increaseBackoff(backoff time.Duration) time.Duration {
	return max(minBackoff, min(2*backoff, b.context.Config.Interval/2))
}

// handleCommit accounts for a commit by any component.
func (b *Backfiller) handleCommit(batch store.Batch) {
	number := batch.Header.Number
	if len(batch.Columns) > 0 || batch.Verdict != nil || len(batch.Certificate)+len(batch.Seal) > 0 && len(b.tasks) == 0 {
		b.schedule.storeError, b.schedule.backoff = nil, 0
	}
	if b.schedule.changed != nil {
		b.schedule.changed[number] = true
	}
	if b.inventory.getEntry(number).state == stateHeaderRequested {
		b.progress.addHeader(b.context, batch.Header)
	}
	b.scanRounds(number, number)
	if batch.Header.Term != b.inventory.committedTerm {
		b.inventory.committedTerm = batch.Header.Term
		b.scheduleStateScan()
	}
	for _, t := range b.listTasks(number) {
		if t.round.Header.ID == batch.Header.ID {
			b.progress.addColumns(b.context, len(batch.Columns)*b.context.Config.GetChunkBytes(batch.Header.RowCount()))
		}
		b.advanceTask(t)
	}
}

// suspendTasks stops backfill for a while after a failed commit, so that a full
// disk does not make the node download data only to drop it.
func (b *Backfiller) suspendTasks(err error) {
	s := &b.schedule
	if !errors.Is(err, store.ErrVerdictRefused) { // The store lost a column or gained a variant.
		s.storeError = err
	}
	for _, t := range slices.Clone(b.tasks) {
		b.closeTask(t, stateQueued)
	}
	if !s.suspension.IsPending() {
		s.backoff = b.increaseBackoff(s.backoff)
		s.suspension = b.context.After(s.backoff, b.scheduleTasks)
	}
}

// reloadRounds discards what the tasks and the inventory know about the stored items of changed.
func (b *Backfiller) reloadRounds(changed store.Range) {
	for _, t := range slices.Clone(b.tasks) {
		if changed.Contains(t.round.Header.Number) {
			b.closeTask(t, stateQueued)
			if t.priority != fetch.PriorityBackground {
				b.expediteRound(t.round.Header.Number)
			}
		}
	}
	b.inventory.isUncounted = true
	b.scanRounds(changed.First, changed.Last)
}

// repairRound handles a read that found a column missing or, with err, damaged or unreadable.
func (b *Backfiller) repairRound(number round.Number, err error) {
	if err == nil || errors.Is(err, store.ErrNotFound) || b.inventory.getEntry(number).state == stateUnreadable {
		if b.inventory.getEntry(number).state == stateComplete {
			b.scanRounds(number, number)
		}
		return
	}
	for _, t := range b.listTasks(number) {
		b.closeTask(t, stateQueued) // Its view of the stored columns is out of date.
	}
	b.expediteRound(number)
	// One lost file can take many rounds with it.
	if !b.inventory.fullScanTimer.IsPending() {
		b.inventory.fullScanTimer = b.context.After(b.context.Config.Interval/2, b.scanAllRounds)
	}
}
