package backpressure

import (
	"maps"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/membership"
	"github.com/cobalt-relay/colonnade/internal/format/round"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A member that has missed rounds catches up with what the new ones leave of its link, which can be a fifth.
// Its sampling reports cannot show that, and would be ignored as a minority's. So it says that it lacks rounds, and
// while enough members do, rounds fill only half as much of the usual link. Rounds below that size do not shrink.
const (
	// maxMissedAge is how far back missed rounds count. Older ones are left to the spare capacity.
	maxMissedAge = time.Minute
	// catchUpTime is how long a report counts.
	catchUpTime = 4 * time.Second
	// Rounds shrink for one in catchUpDivisor voters, and at least minCatchUpCount.
	catchUpDivisor, minCatchUpCount = 32, 2
)

// missedRounds holds the recent rounds that were released without this member, until it has sampled them.
type missedRounds struct {
	// newest is the highest round that was activated, or stored before the start.
	newest  round.Number
	numbers map[round.Number]bool
}

// addSkipped records the rounds before activated that were never activated.
func (m *missedRounds) addSkipped(activated round.Number, interval time.Duration) {
	oldest := activated - min(activated, uint64(maxMissedAge/interval))
	for number := max(m.newest+1, oldest); m.newest > 0 && number < activated; number++ {
		m.numbers[number] = true
	}
	maps.DeleteFunc(m.numbers, func(number round.Number, _ bool) bool { return number < oldest || number == activated })
	m.newest = max(m.newest, activated)
}

// reportCatchUp handles a round that this member has just sampled.
func (r *Reporter) reportCatchUp(sampled *round.Header) {
	delete(r.missed.numbers, sampled.Number)
	if publisher := identity.NodeID(sampled.Term.Publisher); len(r.missed.numbers) > 0 && r.context.Peers.Get(publisher) != nil {
		r.context.Send(publisher, &wire.CatchUpReport{})
	}
}

// catchUpTracker holds the time of each member's last wire.CatchUpReport.
type catchUpTracker map[identity.NodeID]time.Duration

// hasEnoughMembers reports whether rounds must leave room for members that catch up.
func (t catchUpTracker) hasEnoughMembers(context *core.Context) bool {
	maps.DeleteFunc(t, func(_ identity.NodeID, reportedAt time.Duration) bool { return context.Now-reportedAt > catchUpTime })
	voterCount := min(len(context.Directory.ListRecords()), membership.MaxCommitteeSize)
	return len(t) >= max(minCatchUpCount, voterCount/catchUpDivisor)
}
