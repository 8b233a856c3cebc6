package link

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/format/identity"
	"github.com/cobalt-relay/colonnade/internal/format/wire"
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
	nonce   uint64
	// deadlines holds the latest arrival time of each unanswered ping of the last check.
	deadlines map[identity.NodeID]time.Duration
	// missingCount is the number of timely pongs that a refutation still needs.
	missingCount int
	refutedUntil time.Duration
}

// isLossRefuted reports whether three quarters of the last check's pings met no queue.
func (l *lossCheck) isLossRefuted() bool { return l.context.Now < l.refutedUntil }

// startCheck discards the last result. It sends nothing on an uplink for which the pings would be a load.
func (l *lossCheck) startCheck() {
	c, members := l.context, listMembers(l.context)
	l.deadlines, l.refutedUntil = map[identity.NodeID]time.Duration{}, 0
	if c.Link.GetUplink() <= minLossCheckUplink || !c.Link.IsUplinkKnown() || len(members) < minLossCheckCount {
		return
	}
	l.nonce = c.AllocateID()
	for _, index := range c.Random.Perm(len(members))[:min(len(members), maxLossCheckCount)] {
		member := members[index]
		l.deadlines[member.ID] = c.Now + member.RoundTrip + targetQueueingDelay
		c.Send(member.ID, &wire.Ping{Nonce: l.nonce})
	}
	l.missingCount = len(l.deadlines) * 3 / 4
}

func (l *lossCheck) handlePong(peer identity.NodeID, pong *wire.Pong) {
	if pong.Nonce != l.nonce || l.context.Now > l.deadlines[peer] {
		return
	}
	delete(l.deadlines, peer)
	if l.missingCount--; l.missingCount == 0 {
		l.refutedUntil = l.context.Now + lossMemory
	}
}
