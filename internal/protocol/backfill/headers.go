package backfill

import (
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

// fetchHeaders keeps a page of headers ahead of the downloads, newest first. After
// a failure it moves on, so that unobtainable headers block no others.
func (b *Backfiller) fetchHeaders() {
	s, v := &b.schedule, &b.inventory
	for s.headerFetchCount < maxHeaderFetches {
		last := v.findRound(stateHeaderMissing, s.headerCursor)
		if newest := v.findRound(stateHeaderMissing, 0); b.isRecent(newest) {
			last = newest
		} else if v.countRounds(stateQueued) >= pageRounds && v.findRound(stateQueued, 0) > last {
			return
		}
		if last == 0 {
			return
		}
		if delay := b.context.GetIdleDelay(fetch.DrainTime); delay > 0 && !b.isRecent(last) {
			s.headerTimer.Stop()
			s.headerTimer = b.context.After(delay, b.scheduleTasks)
			return
		}
		if s.headerFailureStreak >= maxFailureStreak && !b.isRecent(last) {
			s.headerFailureStreak = 0
			b.fetchOldestHeaders()
			continue
		}
		first := last
		for last-first+1 < wire.MaxRoundsPerRequest && v.getEntry(first-1).state == stateHeaderMissing {
			first--
		}
		b.fetchHeaderRange(first, last)
	}
}

// fetchOldestHeaders reaches the real rounds below a long run of numbers that the
// publisher key has skipped.
func (b *Backfiller) fetchOldestHeaders() {
	first := b.inventory.findOldestRound(stateHeaderMissing)
	last := first
	for last-first+1 < wire.MaxRoundsPerRequest && b.inventory.getEntry(last+1).state == stateHeaderMissing {
		last++
	}
	b.requestHeaders(first, last, func(bool) {})
}

func (b *Backfiller) fetchHeaderRange(first, last round.Number) {
	s := &b.schedule
	b.requestHeaders(first, last, func(isComplete bool) {
		s.headerBackoff, s.headerCursor, s.headerFailureStreak = b.increaseBackoff(s.headerBackoff), first-1, s.headerFailureStreak+1
		if isComplete {
			s.headerBackoff, s.headerCursor, s.headerFailureStreak = 0, 0, 0
		}
	})
}

func (b *Backfiller) requestHeaders(first, last round.Number, onFinished func(isComplete bool)) {
	s := &b.schedule
	replaceState := func(previous, next entryState) {
		for number := first; number <= last; number++ {
			if b.inventory.getEntry(number).state == previous {
				b.inventory.setState(number, next)
			}
		}
	}
	replaceState(stateHeaderMissing, stateHeaderRequested)
	s.headerFetchCount++
	b.syncer.FetchRange(first, int(last-first+1), func(headerCount int) {
		s.headerFetchCount--
		isComplete := headerCount > int(last-first)
		onFinished(isComplete)
		delay := s.headerBackoff / 2
		if isComplete {
			delay = b.context.Config.Interval / 4 // The scan of the commit normally replaces the state long before.
		}
		b.context.After(delay, func() {
			replaceState(stateHeaderRequested, stateHeaderMissing)
			b.scheduleTasks()
		})
		b.scanRounds(first, last)
	})
}
