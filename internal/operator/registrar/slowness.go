package registrar

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/read/reader"
)

const (
	// The timeouts of a scan double once one in slowVoterDivisor voters has been up but late, up to maxTimeoutDoublings times.
	slowVoterDivisor    = 8
	maxTimeoutDoublings = 3
	// refusalTimeout is the least wait for voters that refuse connections. A client redials them at least every 10 s.
	refusalTimeout = 90 * time.Second
)

// slowness is the evidence that a network is overloaded. Its voters then need longer timeouts, and their silence says little.
type slowness struct {
	doublingCount int
	// refusalCount counts the voters whose last dial met their connection limit.
	refusalCount int
	// missedAt holds the start of each member's first request that timed out since the last doubling.
	missedAt map[identity.NodeID]time.Time
}

func (s *slowness) recordTimeout(id identity.NodeID, requestedAt time.Time) {
	if s.missedAt == nil {
		s.missedAt = map[identity.NodeID]time.Time{}
	}
	s.missedAt[id] = cmp.Or(s.missedAt[id], requestedAt)
}

// adaptTimeouts counts the members that have been heard since a request which they did not answer in time.
func (s *slowness) adaptTimeouts(ctx context.Context, source *reader.Reader, voterCount int) {
	lateCount := 0
	for id, requestedAt := range s.missedAt {
		if source.WasActiveWithin(ctx, id, time.Since(requestedAt)) {
			lateCount++
		}
	}
	if lateCount > 0 && lateCount*slowVoterDivisor >= voterCount {
		s.doublingCount, s.missedAt = min(s.doublingCount+1, maxTimeoutDoublings), nil
	}
}

func (s *slowness) countRefusals(source *reader.Reader, voters []identity.NodeID) {
	s.refusalCount = 0
	for _, id := range voters {
		if source.WasRefusedBy(id) {
			s.refusalCount++
		}
	}
}

// scaleWaitTimeout is scaleTimeout for a wait that repeats its requests.
func (s *slowness) scaleWaitTimeout(timeout time.Duration) time.Duration {
	if s.refusalCount > 0 {
		return max(s.scaleTimeout(timeout), refusalTimeout)
	}
	return s.scaleTimeout(timeout)
}

// scaleTimeout returns the present value of a timeout that suits a healthy network.
func (s *slowness) scaleTimeout(timeout time.Duration) time.Duration {
	return timeout << s.doublingCount
}

// chooseRemedy returns lostVotersRemedy, unless voters are known to be slow or to refuse connections.
func (s *slowness) chooseRemedy(lostVotersRemedy string) string {
	if s.refusalCount > 0 {
		return fmt.Sprintf("%d voters are up but at their limit of client connections, so repeat the command", s.refusalCount)
	}
	if s.doublingCount == 0 {
		return lostVotersRemedy
	}
	return fmt.Sprintf("voters are up but have needed over %s to answer, so repeat the command", s.scaleTimeout(pollTimeout)/2)
}
