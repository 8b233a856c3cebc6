package backfill

import (
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/round"
)

// startDeadline starts the timer after which a round is unavailable, unless it is
// running or has expired. It belongs to the round, so neither the hand-over from
// the confirmation component nor a new task restarts it.
func (b *Backfiller) startDeadline(header *round.Header) {
	if b.deadlines[header.Number] != nil || b.IsUnavailable(header.Number) {
		return
	}
	b.deadlines[header.Number] = b.context.After(b.context.Config.GetVerdictTimeout(), func() {
		delete(b.deadlines, header.Number)
		if t := b.findTask(header.ID); t != nil && b.isOnlyQueued(t) {
			t.isPastDeadline = true
		} else {
			b.markUnavailable(header)
		}
	})
}

// isOnlyQueued reports whether a task has had no failure and yields to all other
// downloads, so that its delay says nothing about the data.
func (b *Backfiller) isOnlyQueued(t *task) bool {
	return t.failureCount == 0 && !t.hasFailedColumn && b.getPriority(t) == download.PriorityBackground
}

func (b *Backfiller) stopDeadline(number round.Number) {
	b.deadlines[number].Stop()
	delete(b.deadlines, number)
}

func (b *Backfiller) markUnavailable(header *round.Header) {
	if b.isRetained(header.Number) && !b.IsUnavailable(header.Number) {
		b.getPage(header.Number).unavailable |= getBit(header.Number)
		b.context.Notify(core.RoundUnavailable{Header: header})
	}
}
