package round

import "time"

// Window is the retention window. A round leaves it only when both its number and its
// release time have, because round numbers do not measure time: token changes add rounds
// between the scheduled ones, and a publisher can skip numbers.
type Window struct {
	// FirstRound is the lowest number that is retained whatever its release time.
	FirstRound Number
	// Cutoff is the earliest release time that is retained whatever the round's number.
	Cutoff time.Time
}

// HasExpired reports whether a round is outside the window. It is false for the zero Window.
func (w Window) HasExpired(number Number, releasedAt time.Time) bool {
	return number < w.FirstRound && releasedAt.Before(w.Cutoff)
}

// MaxExpiryQuorum is the highest result of GetExpiryQuorum.
const MaxExpiryQuorum = 3

// GetExpiryQuorum returns how many of a registry's members must have pruned a round before it counts as expired.
func GetExpiryQuorum(memberCount int) int { return max(1, min(MaxExpiryQuorum, memberCount/2)) }

// GetPruningLimit returns a round that no node has pruned when newest is the newest, however
// late each update arrived. It is the start of the shortest window of any configuration.
func (p Parameters) GetPruningLimit(newest Number) Number {
	roundCount := p.GetWindowRounds(newest)
	for _, earlier := range p.EarlierConfigurations {
		roundCount = min(roundCount, earlier.RetentionRounds)
	}
	return newest - min(newest, roundCount) + 1
}

// updateDelayRounds allows for the rounds between the signing of an update and its arrival at a node.
const updateDelayRounds = 64

// GetFirstRetainedRound returns the first round that no node may have pruned when newest is
// the newest. A window that an update has lengthened does not bring pruned rounds back.
func (p Parameters) GetFirstRetainedRound(newest Number) Number {
	first := newest - min(newest, p.GetWindowRounds(newest)) + 1
	if count := len(p.EarlierConfigurations); count > 0 {
		previous := p.EarlierConfigurations[count-1]
		p.RetentionRounds, p.EarlierConfigurations = previous.RetentionRounds, p.EarlierConfigurations[:count-1]
		first = max(first, p.GetFirstRetainedRound(min(newest, previous.EndRound+updateDelayRounds)))
	}
	return first
}
