package backfill

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/download"
	"github.com/cobalt-relay/colonnade/internal/protocol/serving"
	"github.com/cobalt-relay/colonnade/internal/round"
	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// announcementDelay is the shortest time between an announcement and the
	// retry that it causes.
	announcementDelay = 20 * time.Millisecond
	// maxAnnouncedRounds bounds Backfiller.announcers, and with it the failing
	// rounds that stay loaded beyond maxFailingTasks.
	maxAnnouncedRounds = 256
	// announcementIntervals is the lifetime of an entry of Backfiller.announcers.
	announcementIntervals = 2
)

// handleAnnouncement starts the download of a round that a member now has, whether
// the round is in backoff, in the background queue, deferred or not yet loaded.
func (b *Backfiller) handleAnnouncement(peer identity.NodeID, message *wire.ColumnsAvailable) {
	if b.context.Directory.GetRecord(peer) == nil || b.context.Now < b.writer.resumeAt {
		return
	}
	number, columns := message.Round, round.DecodeColumnSet(message.Columns)
	page, bit := b.inventory.pages[number/pageRounds], getBit(number)
	if page != nil && (page.deferred&bit != 0 || page.incomplete&bit != 0 && len(b.tasks[number]) == 0) {
		page.deferred &^= bit
		page.prompt |= bit
		b.recordAnnouncer(number, peer)
		b.scheduleTasks()
	}
	for _, t := range b.tasks[number] {
		if b.getMissingColumns(t).Intersect(columns).IsEmpty() {
			continue
		}
		b.recordAnnouncer(number, peer)
		if t.announcer != (identity.NodeID{}) {
			continue
		}
		// A fetch of a lower priority waits behind the attempts of every newer round.
		if t.announcer = peer; t.retryTimer.IsPending() || t.fetch != nil && t.fetch.Priority > download.PriorityPrompt {
			b.stopWaiting(t)
			b.scheduleRetry(t, announcementDelay)
		}
	}
}

// recordAnnouncer makes peer the first source of a round's next attempts. Only a
// full-custody node replaces an earlier announcer. Recent rounds need no entry,
// because they are never deferred or fetched in the background.
func (b *Backfiller) recordAnnouncer(number round.Number, peer identity.NodeID) {
	switch {
	case b.isAnnounced(number):
		if b.context.Directory.GetRecord(peer).IsFullCustody() {
			b.announcers[number] = peer
		}
	case !b.isRecent(number) && len(b.announcers) < maxAnnouncedRounds:
		b.announcers[number] = peer
		b.context.After(announcementIntervals*b.context.Config.Interval, func() { delete(b.announcers, number) })
	}
}

func (b *Backfiller) isAnnounced(number round.Number) bool {
	_, isFound := b.announcers[number]
	return isFound
}

// mustRelayAnnouncement reports whether a task has obtained all custody columns of
// an announced round while so many rounds fail that the serving component may have
// forgotten which members asked for it.
func (b *Backfiller) mustRelayAnnouncement(t *task) bool {
	return b.budget.failingCount >= serving.MaxAwaitedRounds && b.isAnnounced(t.header.Number) &&
		t.stored.Union(t.writing).Contains(b.getCustodyColumns(t))
}
