package publisher

import (
	"context"
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
)

const (
	// Encoding pauses for 1/quietDivisor of an interval after a release, so that
	// dissemination has the cores.
	quietDivisor = 10
	// At least 1/commitDivisor of an interval, and minCommitBudget, is reserved
	// to verify and commit a round.
	commitDivisor   = 24
	minCommitBudget = 50 * time.Millisecond
)

// chainTip is the newest round that is known to be signed.
type chainTip struct {
	round.ID
	releasedAt time.Time
}

func newChainTip(header *round.Header) chainTip { return chainTip{header.ID, header.ReleasedAt} }

// schedule plans releases from the durations that recent rounds took.
type schedule struct {
	interval time.Duration
	// rowTime and commitTime are decaying maxima of the time to encode one row,
	// and of the time from signing to the end of the commit.
	rowTime, commitTime time.Duration
}

// recordRound updates the estimates. They decay only slowly, because a round
// without rows says nothing about the next full one.
func (s *schedule) recordRound(rowTime, commitTime time.Duration) {
	s.rowTime = max(rowTime, s.rowTime-s.rowTime/16)
	s.commitTime = min(max(commitTime, s.commitTime-s.commitTime/16), s.interval/2)
}

func (s *schedule) getCommitBudget() time.Duration {
	return max(2*s.commitTime, s.interval/commitDivisor, min(minCommitBudget, s.interval/4))
}

// getSlot returns the planned release time of the round after tip. It is at most
// one interval away, even if the clock was set back. Missed slots are skipped.
func (s *schedule) getSlot(tip chainTip, now time.Time) time.Time {
	if tip.Number == 0 {
		return now
	}
	if tip.releasedAt.After(now) {
		return now.Add(s.interval)
	}
	return tip.releasedAt.Add(s.interval)
}

// getCutoff returns the time after which the round of slot takes no more rows.
// The last row may wait for an encoder before it is encoded itself.
func (s *schedule) getCutoff(slot time.Time) time.Time {
	return slot.Add(-min(2*s.rowTime+s.getCommitBudget(), s.interval/2))
}

// getReleaseTime returns the time to put in a header that is signed now: slot,
// unless the commit is unlikely to finish by then.
func (s *schedule) getReleaseTime(slot, now time.Time) time.Time {
	if earliest := now.Add(s.getCommitBudget() / 2); earliest.After(slot) {
		return now.Add(s.getCommitBudget())
	}
	return slot
}

// waitFor returns after duration, or with the error of ctx.
func waitFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
