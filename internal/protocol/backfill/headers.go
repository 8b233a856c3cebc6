package backfill

import (
	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/fetch"
)

const (
	// Headers are fetched up to headerLeadRounds below the newest round that awaits its columns or attachments.
	headerLeadRounds = 2 * pageRounds
	// maxHeaderFetches ranges are requested at a time, or maxPacedHeaderFetches of a long run of old rounds while none fails.
	maxHeaderFetches, maxPacedHeaderFetches = 2, 16
)

// fetchHeaders keeps the headers ahead of the downloads, newest first. After
// a failure it moves on, so that unobtainable headers block no others.
func (b *Backfiller) fetchHeaders() {
	s, v := &b.schedule, &b.inventory
	newestQueued := v.findRound(stateQueued, 0)
	if p := b.findRequestablePage(); p != nil && b.attachments.batchCount > 0 {
		newestQueued = max(newestQueued, p.first+pageRounds-1)
	}
	for s.headerFetchCount < maxPacedHeaderFetches {
		last := v.findRound(stateHeaderMissing, s.headerCursor)
		if newest := v.findRound(stateHeaderMissing, 0); b.isRecent(newest) {
			last = newest
		} else if newestQueued > last+headerLeadRounds {
			return
		}
		if last == 0 {
			return
		}
		first := last
		for last-first+1 < wire.MaxRoundsPerRequest && v.getEntry(first-1).state == stateHeaderMissing {
			first--
		}
		if last-first+1 == wire.MaxRoundsPerRequest && !b.isRecent(last) && s.headerBackoff == 0 {
			if s.headerFetchCount > s.pacedHeaderFetchCount { // Its rounds are newer, and must start first.
				return
			}
			first = last + 1 - uint64(b.countReplyItems(b.progress.sizes.getHeaderBytes(b.context)))
			b.fetchHeaderRange(first, last, b.queryHeaders)
			continue
		}
		if s.headerFetchCount-s.pacedHeaderFetchCount >= maxHeaderFetches {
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
		b.fetchHeaderRange(first, last, b.syncer.FetchRange)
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
	b.requestHeaders(first, last, b.syncer.FetchRange, func(bool) {})
}

// headerFetcher has the contract of headers.Syncer.FetchRange.
type headerFetcher func(first round.Number, count int, onFinished func(headerCount int))

// queryHeaders is a headerFetcher that shares the spare downlink with the columns, and asks several members in turn.
func (b *Backfiller) queryHeaders(first round.Number, count int, onFinished func(headerCount int)) {
	s, isObtained := &b.schedule, map[round.Number]bool{}
	query := &fetch.Query{
		Priority: fetch.PriorityBackground, IsMetadata: true, Sources: b.listConnectedMembers(), ReplyBytes: count * b.progress.sizes.getHeaderBytes(b.context),
		BuildMessage: func(requestID uint64) wire.Control {
			return &wire.HeadersRequest{RequestId: requestID, FirstRound: first, RoundCount: uint32(count)}
		},
	}
	isFinished := false
	finishQuery := func() {
		query.Cancel()
		isFinished, s.pacedHeaderFetchCount = true, s.pacedHeaderFetchCount-1
		onFinished(len(isObtained))
	}
	query.OnFailed = finishQuery
	query.OnReply = func(sender identity.NodeID, messages []wire.Message) {
		reply, _ := messages[0].(*wire.HeadersReply)
		b.syncer.StoreHeaders(sender, reply.GetHeaders(), func(verified []*round.Header) {
			for _, header := range verified {
				if header.Number-first < uint64(count) {
					isObtained[header.Number] = true
				}
			}
			if len(isObtained) < count {
				query.RejectReply()
			} else if !isFinished {
				finishQuery()
			}
		})
	}
	s.pacedHeaderFetchCount++
	b.engine.StartQuery(query)
}

func (b *Backfiller) fetchHeaderRange(first, last round.Number, fetchRange headerFetcher) {
	s := &b.schedule
	b.requestHeaders(first, last, fetchRange, func(isComplete bool) {
		s.headerBackoff, s.headerCursor, s.headerFailureStreak = b.increaseBackoff(s.headerBackoff), first-1, s.headerFailureStreak+1
		if isComplete {
			s.headerBackoff, s.headerCursor, s.headerFailureStreak = 0, 0, 0
		}
	})
}

func (b *Backfiller) requestHeaders(first, last round.Number, fetchRange headerFetcher, onFinished func(isComplete bool)) {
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
	fetchRange(first, int(last-first+1), func(headerCount int) {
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
