package backfill

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// search looks for what no announcement reveals: holders that are not connected, and
// rounds that members can rebuild by stripe. It tries one waiting round at a time.
type search struct {
	timer *core.Timer
	// startedAt is when the first round began to wait.
	startedAt, backoff time.Duration
	// cursor is the highest round that this pass has yet to try.
	cursor round.Number
	// abortedCursor is that of a separate pass over the given-up rounds, which thus delay no others.
	abortedCursor round.Number
	passCount     int
	failureStreak int
}

// awaitColumns makes a round wait, and asks the connected members about columns.
func (b *Backfiller) awaitColumns(number round.Number, columns round.ColumnSet) {
	deficit := b.inventory.getEntry(number)
	if deficit.state == stateWaiting && deficit.queried.Contains(columns) {
		return
	}
	deficit.state, deficit.queried = stateWaiting, deficit.queried.Union(columns)
	b.inventory.setEntry(number, deficit)
	first := number - number%pageRounds
	for _, member := range b.suppliers {
		if !slices.Contains(member.unqueried, first) {
			member.unqueried = append(member.unqueried, first)
		}
	}
	b.scheduleTasks()
	b.search.startedAt, b.search.backoff = cmp.Or(b.search.startedAt, b.context.Now), 2*minBackoff
	b.scheduleSearch()
}

func (b *Backfiller) scheduleSearch() {
	if s := &b.search; !s.timer.IsPending() {
		limit := b.context.Config.Interval
		if b.table.GetAdvertisedColumns(b.context.NewestRound) == round.AllColumns() {
			limit /= 4 // It must gather within one round.
		}
		s.backoff = max(minBackoff, min(s.backoff*4/3, limit))
		s.timer = b.context.After(s.backoff+time.Duration(b.context.Random.Int64N(int64(s.backoff))), b.searchNextRound)
	}
}

func (b *Backfiller) searchNextRound() {
	s := &b.search
	if b.inventory.countRounds(stateWaiting) == 0 {
		*s = search{}
		return
	}
	if number := b.findWaitingRound(s.abortedCursor, true); number > 0 {
		s.abortedCursor = number - 1
		b.searchRound(number)
	}
	if number := b.findWaitingRound(s.cursor, false); number > 0 {
		if number > s.cursor {
			s.passCount++
		}
		s.cursor = number - 1
		b.searchRound(number)
	}
	b.scheduleSearch()
}

func (b *Backfiller) searchRound(number round.Number) {
	b.dialHolders(number, b.inventory.getEntry(number).queried)
	b.retryRound(number)
}

// findWaitingRound is inventory.findRound for the waiting rounds with this value of entry.isAborted.
func (b *Backfiller) findWaitingRound(last round.Number, isAborted bool) round.Number {
	v := &b.inventory
	for _, limit := range []round.Number{last, v.newestRound} {
		for number := range v.iterateRounds(stateWaiting, limit) {
			if v.getEntry(number).isAborted == isAborted {
				return number
			}
		}
	}
	return 0
}

// retryRound asks the holders of a waiting round again, and then its rebuilders.
func (b *Backfiller) retryRound(number round.Number) {
	b.expediteRound(number)
	for _, t := range b.listTasks(number) {
		// A pass over the holders that always began again would never fail, and so never lead to a rebuild.
		if t.download != nil && !t.retryTimer.IsPending() && !t.asksHolders {
			t.isSearching, t.asksHolders, t.mayRebuild = true, true, true
			t.download.Retry(t.download.Columns)
		}
	}
}

// dialHolders dials further holders of one of columns, unless a new round needs the link.
func (b *Backfiller) dialHolders(number round.Number, columns round.ColumnSet) {
	if !columns.IsEmpty() && b.context.IsBetweenRounds() {
		b.engine.DialHolders(number, columns)
	}
}
