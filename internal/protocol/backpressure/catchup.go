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
// while enough members do, rounds fill only two thirds as much of the usual link. Rounds below that size do not shrink.
const (
	// maxMissedAge is how far back missed rounds count. Older ones are left to the spare capacity.
	maxMissedAge = time.Minute
	// A report counts for catchUpTime, or until one and a half intervals have passed without the next.
	catchUpTime = 4 * time.Second
	// Without help, a member catches up with one round in spareDivisor, which suffices if that meets the storage deadline.
	spareDivisor = 5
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

// reportCatchUp tells the publisher of header if this member needs smaller rounds to catch up.
func (r *Reporter) reportCatchUp(header *round.Header) {
	config, spareCount := r.context.Config, 0
	if len(r.context.ActiveRounds) <= 1 { // A member whose rounds overlap has no spare capacity.
		spareCount = int(config.GetStorageDeadline() / config.Interval / spareDivisor)
	}
	isBehind := len(r.missed.numbers) > spareCount
	if publisher := identity.NodeID(header.Term.Publisher); isBehind && r.context.Peers.Get(publisher) != nil {
		r.context.Send(publisher, &wire.CatchUpReport{})
	}
}

// catchUpTracker holds the time of each member's last wire.CatchUpReport.
type catchUpTracker map[identity.NodeID]time.Duration

// hasEnoughMembers reports whether rounds must leave room for members that catch up.
func (t catchUpTracker) hasEnoughMembers(context *core.Context) bool {
	lifetime := min(catchUpTime, context.Config.Interval*3/2)
	maps.DeleteFunc(t, func(_ identity.NodeID, reportedAt time.Duration) bool { return context.Now-reportedAt > lifetime })
	voterCount := min(len(context.Directory.ListRecords()), membership.MaxCommitteeSize)
	return len(t) >= max(minCatchUpCount, voterCount/catchUpDivisor)
}
