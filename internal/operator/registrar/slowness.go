package registrar

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
)

const (
	// The timeouts of a scan double once one in slowVoterDivisor voters has been up but late, up to maxTimeoutDoublings times.
	slowVoterDivisor    = 8
	maxTimeoutDoublings = 3
)

// slowness is the evidence that a network is overloaded. Its voters then need longer timeouts, and their silence says little.
type slowness struct {
	doublingCount int
	// lateMembers has those of the polls since the last doubling.
	lateMembers []identity.NodeID
	// polledAt is the end of the last poll, or the zero time.
	polledAt time.Time
}

// recordPoll takes the members that were heard since the previous poll, but did not answer this one in time.
func (s *slowness) recordPoll(late []identity.NodeID, voterCount int) {
	s.lateMembers = slices.Compact(slices.SortedFunc(slices.Values(append(s.lateMembers, late...)), identity.NodeID.Compare))
	if s.polledAt = time.Now(); len(s.lateMembers) > 0 && len(s.lateMembers)*slowVoterDivisor >= voterCount {
		s.doublingCount, s.lateMembers = min(s.doublingCount+1, maxTimeoutDoublings), nil
	}
}

// scaleTimeout returns the present value of a timeout that suits a healthy network.
func (s *slowness) scaleTimeout(timeout time.Duration) time.Duration { return timeout << s.doublingCount }

// chooseRemedy returns lostVotersRemedy, unless voters are known to be slow.
func (s *slowness) chooseRemedy(lostVotersRemedy string) string {
	if s.doublingCount == 0 {
		return lostVotersRemedy
	}
	return fmt.Sprintf("voters are up but have needed over %s to answer, so repeat the command", s.scaleTimeout(pollTimeout)/2)
}
