package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

// A check pings maxLossCheckCount members, and needs minLossCheckCount.
const minLossCheckCount, maxLossCheckCount = 8, 16

// A check needs an uplink above minLossCheckUplink bits per second. On slower ones, its pings delay rounds.
const minLossCheckUplink = 1e6

// lossCheck tests reported losses at random members, because a few peers can invent
// them. An uplink that overflows has a full queue, which delays the pings to all.
type lossCheck struct {
	context *core.Context
	// checkCount identifies the last check.
	checkCount   int
	refutedUntil time.Duration
}

// isLossRefuted reports whether three quarters of the last check's pings met no queue.
func (l *lossCheck) isLossRefuted() bool { return l.context.Now < l.refutedUntil }

// startCheck discards the last result. It sends nothing on an uplink for which the pings would be a load.
func (l *lossCheck) startCheck() {
	c, members := l.context, listMembers(l.context)
	l.checkCount, l.refutedUntil = l.checkCount+1, 0
	if c.Link.GetUplink() <= minLossCheckUplink || !c.Link.IsUplinkKnown() || len(members) < minLossCheckCount {
		return
	}
	indexes := c.Random.Perm(len(members))[:min(len(members), maxLossCheckCount)]
	checkCount, missingCount := l.checkCount, len(indexes)*3/4
	for _, index := range indexes {
		timeout := members[index].RoundTrip + targetQueueingDelay
		c.Peers.Ping(members[index], func(roundTrip time.Duration) {
			if roundTrip > timeout || checkCount != l.checkCount {
				return
			}
			if missingCount--; missingCount == 0 {
				l.refutedUntil = c.Now + lossMemory
			}
		})
	}
}
