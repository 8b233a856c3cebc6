package backfill

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/commitment"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// An active round is overdue after a third of an interval if no chunk of it
	// came for an eighth, but never sooner than these.
	minOverdueTime = 1500 * time.Millisecond
	minStallTime   = 750 * time.Millisecond
)

// activeRound is a round that the confirmation component is in charge of.
type activeRound struct {
	header     *round.Header
	groupCount int
	stored     round.ColumnSet
	// arrivedAt is when dissemination last delivered a chunk.
	arrivedAt time.Duration
	timer     *core.Timer
}

func (b *Backfiller) findActiveRound(number round.Number) *activeRound {
	for _, active := range b.active {
		if active.header.Number == number {
			return active
		}
	}
	return nil
}

func (b *Backfiller) trackActiveRound(header *round.Header) {
	if b.findActiveRound(header.Number) != nil {
		return
	}
	active := &activeRound{header: header, groupCount: b.context.Custody.GetCount(header.Number), arrivedAt: b.context.Now}
	active.timer = b.context.After(max(b.context.Config.Interval/3, minOverdueTime), func() { b.assistIfStalled(active) })
	b.active = append(b.active, active)
	b.startDeadline(header)
	if activated := b.findTask(header.ID); activated != nil {
		b.dropTask(activated)
	}
}

func (b *Backfiller) recordArrival(number round.Number) {
	if active := b.findActiveRound(number); active != nil {
		active.arrivedAt = b.context.Now
	}
}

// assistIfStalled starts on the custody columns of an active round that
// dissemination has stopped delivering, without waiting for the hand-over.
func (b *Backfiller) assistIfStalled(active *activeRound) {
	if delay := active.arrivedAt + max(b.context.Config.Interval/8, minStallTime) - b.context.Now; delay > 0 {
		active.timer = b.context.After(delay, func() { b.assistIfStalled(active) })
	} else if active.header.RowCount() > 0 && b.findTask(active.header.ID) == nil {
		b.addTask(&task{header: active.header, pinnedGroupCount: active.groupCount, stored: active.stored})
	}
}

func (b *Backfiller) releaseActiveRound(header *round.Header) {
	active := b.findActiveRound(header.Number)
	if active == nil || active.header.ID != header.ID {
		b.surveyRounds(header.Number, header.Number)
		return
	}
	active.timer.Stop()
	b.active = slices.DeleteFunc(b.active, func(other *activeRound) bool { return other == active })
	b.requestVerdict(header.Number)
	b.surveyRounds(header.Number, header.Number)
	if assisting := b.findTask(header.ID); assisting != nil {
		b.advanceTask(assisting)
	}
}

// offerColumns passes whole columns of an active round to the confirmation
// component, which relays them and answers its samplers.
func (b *Backfiller) offerColumns(header *round.Header, columns [][]commitment.VerifiedChunk) {
	if !b.context.ActiveRounds[header.ID] || len(columns) == 0 {
		return
	}
	for stripe := range columns[0] {
		chunks := make([]commitment.VerifiedChunk, len(columns))
		for index, column := range columns {
			chunks[index] = column[stripe]
		}
		b.context.Notify(core.ChunksObtained{Header: header, Chunks: chunks})
	}
}
