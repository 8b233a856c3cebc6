package headers

import (
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/identity"
	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// clockReportCount is the number of members whose clocks are compared with the local one.
	clockReportCount = 8
	// maxClockLead is how far the local clock may be ahead of the median and still decide expiry.
	maxClockLead = time.Minute
)

// clockReport is a member's wall time at receivedAt, which is monotonic, so that a later
// jump of the local clock does not change it.
type clockReport struct {
	peer identity.NodeID
	// unixMilliseconds is 0 if the member's version reports no time.
	unixMilliseconds int64
	receivedAt       time.Duration
}

func (s *Syncer) recordClock(peer identity.NodeID, unixMilliseconds int64) {
	s.clockReports = slices.DeleteFunc(s.clockReports, func(other clockReport) bool { return other.peer == peer })
	s.clockReports = core.AppendBounded(s.clockReports, clockReportCount, clockReport{peer, unixMilliseconds, s.context.Now})
}

// HasComparedClocks reports whether enough members have had the chance to contradict the local clock.
// A node that finds too few in floorPollIntervals must still prune, so any reply then suffices.
func (s *Syncer) HasComparedClocks() bool {
	timeCount := 0
	for _, report := range s.clockReports {
		if report.unixMilliseconds != 0 {
			timeCount++
		}
	}
	return timeCount >= round.GetExpiryQuorum(s.context.MemberCount) || s.context.MemberCount == 1 ||
		len(s.clockReports) > 0 && s.context.Now >= floorPollIntervals*s.context.Config.Interval
}

// GetWindow returns the retention window of the chain by the local clock, or by the
// members' if the local one is ahead.
func (s *Syncer) GetWindow() round.Window {
	now, _ := s.getExpiryTime()
	return s.context.Config.Network.GetWindow(s.context.GetChainHeight(), now)
}

func (s *Syncer) getExpiryTime() (now time.Time, isLocalClockAhead bool) {
	local := s.context.Wall.Round(0)
	times := []time.Time{local}
	for _, report := range s.clockReports {
		if report.unixMilliseconds != 0 {
			times = append(times, time.UnixMilli(report.unixMilliseconds).Add(s.context.Now-report.receivedAt))
		}
	}
	slices.SortFunc(times, time.Time.Compare)
	if median := times[(len(times)-1)/2]; local.Sub(median) > maxClockLead {
		return median, true
	}
	return local, false
}
