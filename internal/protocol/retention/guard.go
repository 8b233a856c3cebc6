package retention

import (
	"math"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// releasesPerWindow bounds the length of a guard. It also bounds how late a guard can make pruning.
const releasesPerWindow = 64

// release says when this node saw a round as the newest.
type release struct {
	Round  round.Number
	Wall   time.Time
	Uptime time.Duration
}

// guard lists releases that are less than a window old both by uptime and by the wall clock,
// oldest first. It can only delay pruning, and an honest floor is always below its rounds.
type guard []release

// addRelease returns g with added, unless its last release is recent.
func (g guard) addRelease(added release, window time.Duration) guard {
	if len(g) > 0 && added.Uptime-g[len(g)-1].Uptime < window/releasesPerWindow {
		return g
	}
	return append(slices.Clip(g), added)
}

// dropOlderThan returns g without the releases that either clock shows to be at least age old.
func (g guard) dropOlderThan(age time.Duration, wall time.Time, uptime time.Duration) guard {
	return slices.DeleteFunc(slices.Clone(g), func(seen release) bool {
		return max(wall.Sub(seen.Wall), uptime-seen.Uptime) >= age
	})
}

// getFirstRound returns the lowest round that must not be pruned.
func (g guard) getFirstRound() round.Number {
	first := round.Number(math.MaxUint64)
	for _, seen := range g {
		first = min(first, seen.Round)
	}
	return first
}
