package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

// queriedRoundDelay follows a reply for each round of its query. It bounds the
// reads of the store's index that peers can cause.
const queriedRoundDelay = 5 * time.Microsecond

// An announcement takes about announcementBytes on the link. All of them take 1/announcementLinkRatio of the uplink.
const announcementBytes, announcementLinkRatio = 100, 8

// watcher is a peer that has asked about columns of rounds between first and last.
type watcher struct {
	peer        identity.NodeID
	first, last round.Number
	columns     round.ColumnSet
	// query awaits its reply, or is nil.
	query *wire.ColumnsQuery
	// unsent holds the commits during Announcer.pause, with one entry per round.
	unsent []announcement
}

type announcement struct {
	number  round.Number
	columns round.ColumnSet
}

// Announcer is the component that answers each ColumnsQuery from the store, and
// announces later commits to those who asked.
type Announcer struct {
	context  *core.Context
	watchers []*watcher
	// queue holds the watchers that have a query.
	queue     []*watcher
	isRunning bool
	// pause is pending while commits are only recorded in watcher.unsent.
	pause *core.Timer
}

// NewAnnouncer returns an announcer without watchers.
func NewAnnouncer(context *core.Context) *Announcer { return &Announcer{context: context} }

// HandleEvent implements core.Component.
func (a *Announcer) HandleEvent(event core.Event) {
	switch event := event.(type) {
	case core.MessageReceived:
		if query, isQuery := event.Message.(*wire.ColumnsQuery); isQuery {
			a.handleQuery(event.Peer, query)
		}
	case core.PeerDisconnected:
		isGone := func(w *watcher) bool { return w.peer == event.Peer }
		a.watchers, a.queue = slices.DeleteFunc(a.watchers, isGone), slices.DeleteFunc(a.queue, isGone)
	case core.BatchCommitted:
		number, stored := event.Batch.Header.Number, event.Batch.GetColumns()
		for _, w := range a.watchers {
			if columns := stored.Intersect(w.columns); number >= w.first && number <= w.last && !columns.IsEmpty() {
				w.addAnnouncement(number, columns)
			}
		}
		if !a.pause.IsPending() {
			a.sendAnnouncements()
		}
	}
}

func (w *watcher) addAnnouncement(number round.Number, columns round.ColumnSet) {
	if index := slices.IndexFunc(w.unsent, func(other announcement) bool { return other.number == number }); index >= 0 {
		w.unsent[index].columns = w.unsent[index].columns.Union(columns)
	} else {
		w.unsent = append(w.unsent, announcement{number, columns})
	}
}

// sendAnnouncements sends the unsent ones, and then pauses, so that the next commits share their messages.
func (a *Announcer) sendAnnouncements() {
	messageCount := 0
	for _, w := range a.watchers {
		for _, unsent := range w.unsent {
			message := &wire.ColumnsAvailable{Round: unsent.number}
			message.AddRound(unsent.number, unsent.columns)
			a.context.Send(w.peer, message)
		}
		messageCount, w.unsent = messageCount+len(w.unsent), nil
	}
	if messageCount > 0 {
		duration := upload.GetTransferTime(messageCount*announcementBytes, a.context.Link.GetUplink())
		a.pause = a.context.After(min(announcementLinkRatio*duration, a.context.Config.Interval/6), a.sendAnnouncements)
	}
}

func (a *Announcer) handleQuery(peer identity.NodeID, query *wire.ColumnsQuery) {
	index := slices.IndexFunc(a.watchers, func(w *watcher) bool { return w.peer == peer })
	if index < 0 {
		index, a.watchers = len(a.watchers), append(a.watchers, &watcher{peer: peer})
	}
	w := a.watchers[index]
	if w.query == nil {
		a.queue = append(a.queue, w)
	}
	w.query, w.columns = query, w.columns.Union(round.DecodeColumnSet(query.Columns))
	w.first, w.last = min(cmp.Or(w.first, query.FirstRound), query.FirstRound), max(w.last, query.GetLastRound())
	a.answerNextQuery()
}

func (a *Announcer) answerNextQuery() {
	if a.isRunning || len(a.queue) == 0 {
		return
	}
	peer, query := a.queue[0].peer, a.queue[0].query
	a.queue[0].query, a.queue, a.isRunning = nil, a.queue[1:], true
	job := &listJob{first: query.FirstRound, last: query.GetLastRound()}
	a.context.StartJob(job, func() {
		reply := &wire.ColumnsAvailable{Round: query.FirstRound, IsReply: true}
		for _, stored := range job.rounds {
			for _, variant := range stored.Variants {
				if stored.Number <= a.context.NewestRound { // The publisher stores a round before its release.
					reply.AddRound(stored.Number, variant.Columns.Intersect(query.GetMissingColumns(stored.Number)))
				}
			}
		}
		a.context.Send(peer, reply)
		a.context.After(time.Duration(query.RoundCount)*queriedRoundDelay, func() {
			a.isRunning = false
			a.answerNextQuery()
		})
	})
}
