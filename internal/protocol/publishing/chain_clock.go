package publishing

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// roundTime is what a header says about the time since the round before it.
type roundTime struct {
	releasedAt            time.Time
	hasCertifiedAncestors bool
}

func getRoundTime(header *round.Header) roundTime {
	return roundTime{releasedAt: header.ReleasedAt, hasCertifiedAncestors: header.CertifiedAncestors != 0}
}

// getDurationSince returns by how much the round ages the keys of the counted round before it, which has previous.
// Neither a publisher's clock nor a time without certificates, in which the acknowledgements of earlier
// rounds wait too, may shorten the retry window.
func (t roundTime) getDurationSince(previous roundTime, interval time.Duration) time.Duration {
	if !t.hasCertifiedAncestors || previous.releasedAt.IsZero() {
		return 0
	}
	return min(max(0, t.releasedAt.Sub(previous.releasedAt)), interval)
}

// chainClock is the time by which keys age. It advances with the rounds that count, and so stands still in an outage.
type chainClock struct {
	now time.Duration
	// last is that of the last counted round, or zero.
	last roundTime
}

func (c *chainClock) addRound(counted roundTime, interval time.Duration) {
	c.now, c.last = c.now+counted.getDurationSince(c.last, interval), counted
}
