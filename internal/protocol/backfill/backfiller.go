// Package backfill compares what a node advertises with what it stores and
// obtains the difference. The one mechanism covers joining, downtime, a higher
// custody count and damage. It also samples and accepts the rounds that the
// confirmation component did not.
//
// Nothing about progress is persisted. A background survey derives a summary of
// each page of 64 rounds from the store, at the start and whenever a page
// changes. A bounded number of incomplete rounds, newest first, are loaded as
// tasks. A task downloads, then rebuilds, then waits with backoff.
package backfill

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/custody"
	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/headers"
	"github.com/cobalt-relay/colonnade/internal/protocol/rebuild"
	"github.com/cobalt-relay/colonnade/internal/protocol/retention"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

// VerdictRequested is an event that asks for a round's verdict. It starts the
// sampling of a round from before the node joined.
type VerdictRequested struct{ Number round.Number }

// Backfiller is the backfill component.
type Backfiller struct {
	context    *core.Context
	syncer     *headers.Syncer
	downloader *download.Downloader
	rebuilder  *rebuild.Rebuilder

	joined    joinedRound
	inventory inventory
	// tasks holds the loaded rounds, with one task per incomplete variant.
	tasks         map[round.Number][]*task
	budget        taskBudget
	scheduleTimer *core.Timer
	active        []*activeRound
	writer        writer
	progress      progress
	// deadlines holds the running timers of the rounds that await a verdict.
	deadlines map[round.Number]*core.Timer
	// announcers maps an old round to a member that recently announced its columns.
	// An entry does not depend on a task, since the round may not be loaded.
	announcers map[round.Number]identity.NodeID
	columns    *custody.ColumnCache
}

// NewBackfiller returns a backfiller that starts its survey with core.Started.
func NewBackfiller(context *core.Context, syncer *headers.Syncer, downloader *download.Downloader, rebuilder *rebuild.Rebuilder) *Backfiller {
	return &Backfiller{
		context: context, syncer: syncer, downloader: downloader, rebuilder: rebuilder,
		inventory: inventory{pages: map[uint64]*page{}}, tasks: map[round.Number][]*task{}, deadlines: map[round.Number]*core.Timer{},
		announcers: map[round.Number]identity.NodeID{}, columns: custody.NewColumnCache(context.Config.NodeID),
	}
}

// HandleEvent implements core.Component.
func (b *Backfiller) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.Started:
		b.readJoinedRound()
		b.context.Every(b.context.Config.Interval, b.dropExpiredRounds)
	case headers.CaughtUp:
		b.decideJoinedRound()
	case retention.RoundsPruned:
		b.dropExpiredRounds()
	case core.CustodyChanged:
		b.surveyAllRounds()
	case core.HeaderVerified:
		b.surveyNewRounds()
	case core.RoundActivated:
		b.trackActiveRound(event.Header)
	case core.RoundHandedOver:
		b.releaseActiveRound(event.Header)
	case core.BatchCommitted:
		b.applyBatch(event.Batch)
	case core.CommitFailed:
		b.suspendWrites(event.Err)
	case core.ColumnGossiped:
		b.recordArrival(event.Header.Number)
	case serving.RepairNeeded:
		b.repairRound(event)
	case VerdictRequested:
		b.requestVerdict(event.Number)
	case core.MessageReceived:
		switch message := event.Message.(type) {
		case *wire.Chunk:
			if message.RequestId == 0 {
				b.recordArrival(message.Round)
			}
		case *wire.ColumnsAvailable:
			b.handleAnnouncement(event.Peer, message)
		}
	}
}

func (b *Backfiller) getAdvertisedColumns(number round.Number) round.ColumnSet {
	return b.columns.GetColumns(b.context.Custody.GetCount(number))
}

func (b *Backfiller) isRetained(number round.Number) bool {
	return number >= b.syncer.GetFloorRound() && number <= b.context.NewestRound
}

func (b *Backfiller) requestVerdict(number round.Number) {
	if b.joined.number == 0 || b.joined.number == undecidedRound {
		b.joined.deferRequest(number)
		return
	}
	if b.isRetained(number) && number < b.joined.number {
		if page, bit := b.getPage(number), getBit(number); page.requested&bit == 0 {
			page.requested |= bit
			page.prompt |= bit
			b.surveyRounds(number, number)
		}
	}
}

func (b *Backfiller) repairRound(repair serving.RepairNeeded) {
	if !b.isRetained(repair.Number) {
		return
	}
	page, bit := b.getPage(repair.Number), getBit(repair.Number)
	if repair.Err == nil {
		if (page.incomplete|page.headerGaps)&bit == 0 {
			b.surveyRounds(repair.Number, repair.Number)
		}
		return
	}
	// The tasks' view of the stored columns is out of date.
	b.dropTasks(repair.Number)
	page.prompt |= bit
	b.surveyRounds(repair.Number, repair.Number)
	// One lost file can take many rounds with it.
	if !b.inventory.fullSurveyTimer.IsPending() {
		b.inventory.fullSurveyTimer = b.context.After(min(b.context.Config.Interval, 10*time.Second), b.surveyAllRounds)
	}
}
