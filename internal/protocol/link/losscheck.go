package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
	"github.com/cobalt-relay/colonnade/internal/protocol/upload"
)

const (
	// A check pings maxLossCheckCount members, or minLossCheckCount on a slow uplink. With fewer, there is none.
	minLossCheckCount, maxLossCheckCount = 8, 16
	// pingBytes is the size of a ping's packet.
	pingBytes = 70
)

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

// startCheck discards the last result.
func (l *lossCheck) startCheck() {
	c, members := l.context, listMembers(l.context)
	l.checkCount, l.refutedUntil = l.checkCount+1, 0
	if len(members) < minLossCheckCount {
		return
	}
	pingCount := min(len(members), maxLossCheckCount)
	if c.Link.GetUplink() <= core.SlowUplink {
		pingCount = minLossCheckCount
	}
	checkCount, missingCount := l.checkCount, pingCount*3/4
	maxDelay := targetQueueingDelay + upload.GetTransferTime(pingCount*pingBytes, c.Link.GetUplink())
	for _, index := range c.Random.Perm(len(members))[:pingCount] {
		timeout := members[index].RoundTrip + maxDelay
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
