package registrar

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/round"
)

// maxClockOffset bounds the difference between the clocks of the signing machine and most bootstrap nodes.
// An update can rank above a later recovery only if that follows within twice this time.
const maxClockOffset = time.Minute

func (r *Registrar) getTime() time.Time {
	if r.Clock != nil {
		return r.Clock()
	}
	return time.Now()
}

// chooseVersion returns the time in microseconds, or else the version after highestVersion.
//
// Only that time orders a recovery after the updates that a restore has lost. One update from a clock that is ahead, or
// a recovery from one that is behind, would let a returning node supersede acknowledged rounds. So the nodes' clocks
// must agree. They are never used instead, because a few nodes could then use up the versions.
func (r *Registrar) chooseVersion(highestVersion uint64) (uint64, error) {
	now := r.getTime()
	wrongOffsets := slices.DeleteFunc(slices.Clone(r.clockOffsets), func(offset time.Duration) bool { return offset.Abs() <= maxClockOffset })
	if 2*len(wrongOffsets) > len(r.clockOffsets) {
		return 0, fmt.Errorf("this machine's clock shows %s, and differs from those of %d of %d bootstrap nodes by more than %s (one by %s); "+
			"correct the wrong clocks, because an update's version is its time",
			now.UTC().Format(time.RFC3339), len(wrongOffsets), len(r.clockOffsets), maxClockOffset, wrongOffsets[0].Abs().Round(time.Second))
	}
	return max(uint64(max(round.MinClockVersion, now.UnixMicro())), highestVersion+1), nil
}
