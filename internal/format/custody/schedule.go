package custody

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// fallDelayRounds separates a fall from the newest round, so that the fall is
// durable and announced before the first round that it affects.
const fallDelayRounds = 2

// Hold keeps a count advertised for one retention window after it stopped being
// required.
type Hold struct {
	GroupCount int
	// StartRound and StartTime are set by the first Advance after the fall.
	// Until then StartRound is 0.
	StartRound round.Number
	StartTime  time.Time
}

// Schedule derives the advertised history from the required count. It is a value:
// methods return a new Schedule, which the caller stores before advertising it.
//
// History's current count always equals the highest of RequiredCount and Holds.
type Schedule struct {
	History       History
	RequiredCount int
	// Holds are ordered oldest first, and so by descending count.
	Holds []Hold
}

// Require sets the required count. A rise applies to all rounds at once. A fall
// only starts a hold.
func (s Schedule) Require(groupCount int) Schedule {
	holds := slices.Clone(s.Holds)
	if groupCount < s.RequiredCount {
		holds = append(holds, Hold{GroupCount: s.RequiredCount})
	}
	holds = slices.DeleteFunc(holds, func(hold Hold) bool { return hold.GroupCount <= groupCount })
	return Schedule{History: s.History.Raise(groupCount), RequiredCount: groupCount, Holds: holds}
}

// Restore merges a history that this node advertised but no longer has on disk.
// When its count was last required is unknown, so the hold starts again.
func (s Schedule) Restore(advertised History) Schedule {
	merged := s.History.Merge(advertised)
	return Schedule{History: merged, RequiredCount: merged.GetCurrentCount()}.Require(s.RequiredCount)
}

// Advance starts and expires holds. newest must be the network's newest round,
// not a stale local one. A hold expires once floor, the committed retention floor, has passed its
// StartRound. now must show a window too, in case the floor is hostile or newest was stale after all.
func (s Schedule) Advance(parameters round.Parameters, newest, floor round.Number, now time.Time) Schedule {
	holds := slices.Clone(s.Holds)
	for index := range holds {
		hold := &holds[index]
		if hold.StartRound == 0 {
			hold.StartRound, hold.StartTime = newest, now
		}
		if hold.StartTime.After(now) { // A clock that was ahead must not extend the hold indefinitely.
			hold.StartTime = now
		}
	}
	window := time.Duration(parameters.RetentionRounds) * parameters.Interval
	for len(holds) > 0 && floor > holds[0].StartRound && now.Sub(holds[0].StartTime) >= window {
		holds = holds[1:]
	}
	count := s.RequiredCount
	if len(holds) > 0 {
		count = holds[0].GroupCount
	}
	return Schedule{History: s.History.Lower(newest+fallDelayRounds, count), RequiredCount: s.RequiredCount, Holds: holds}
}

// Rewind returns the schedule for a chain that has returned to round newest, and uses the later numbers
// again. Falls that were due in those take effect next, and their holds wait for the floor to pass newest.
func (s Schedule) Rewind(newest round.Number) Schedule {
	rewound := Schedule{RequiredCount: s.RequiredCount, Holds: slices.Clone(s.Holds)}
	for index, hold := range s.Holds {
		rewound.Holds[index].StartRound = min(hold.StartRound, newest)
	}
	rewound.History = slices.DeleteFunc(slices.Clone(s.History), func(step Step) bool { return step.FirstRound > newest+fallDelayRounds })
	rewound.History = rewound.History.Lower(newest+fallDelayRounds, s.History.GetCurrentCount())
	return rewound
}

// IsPending reports whether a hold or a fall awaits a later round than newest.
func (s Schedule) IsPending(newest round.Number) bool {
	return len(s.Holds) > 0 || len(s.History) > 0 && s.History[len(s.History)-1].FirstRound > newest+fallDelayRounds
}

// Equal reports whether both schedules have the same content.
func (s Schedule) Equal(other Schedule) bool {
	return s.RequiredCount == other.RequiredCount && slices.Equal(s.History, other.History) &&
		slices.EqualFunc(s.Holds, other.Holds, func(a, b Hold) bool {
			return a.GroupCount == b.GroupCount && a.StartRound == b.StartRound && a.StartTime.Equal(b.StartTime)
		})
}
