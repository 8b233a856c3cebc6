package publishing

import (
	"fmt"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/round"
)

// LossTimeout is how long this publisher must commit new rounds while an old one stays unreadable
// before that is given up. Their seals show that it reaches most custodians. Another publisher's commits do not.
const LossTimeout = 2 * time.Minute

// lostRound is a counted round that was given up. Any submission may repeat one of its own,
// and would be listed twice if the round returns, so none is published before expiresAt.
type lostRound struct {
	number    round.Number
	expiresAt time.Duration
	// repeatRead repeats the read that failed.
	repeatRead func(onFinished func(isRead bool))
}

// checkLostRounds returns ErrNotReady while a submission may repeat one of a lost round.
func (f *follower) checkLostRounds() error {
	var last lostRound
	f.lostRounds = slices.DeleteFunc(f.lostRounds, func(lost lostRound) bool {
		return lost.expiresAt <= f.context.Now || lost.number < f.source.GetFloorRound()
	})
	for _, lost := range f.lostRounds {
		if lost.expiresAt > last.expiresAt {
			last = lost
		}
	}
	if last.number == 0 {
		return nil
	}
	return fmt.Errorf("%w: committed round %d is unreadable, so new data is refused until a node that has the round is started, or for %s",
		ErrNotReady, last.number, (last.expiresAt - f.context.Now).Round(time.Second))
}

// probeLostRounds tries one lost round in turn, and reads the chain again if it has returned.
func (f *follower) probeLostRounds() {
	if f.isProbing || f.scan != nil || f.checkLostRounds() == nil {
		return
	}
	probed := f.lostRounds[0]
	f.isProbing, f.lostRounds = true, append(f.lostRounds[1:], probed)
	probed.repeatRead(func(isRead bool) {
		// No submission is being published while a round is lost, so none misses a commit during the scan.
		if f.isProbing = false; isRead && f.scan == nil && f.checkLostRounds() != nil {
			f.applied = nil
			f.startScan()
		}
	})
}
