package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	// If even the nearest deepQueuePeerCount members need over minQueuedRoundTrip for a ping,
	// the delay is in this node's router. journal/decisions/busy-links.md has the measurements.
	minQueuedRoundTrip = 250 * time.Millisecond
	deepQueuePeerCount = 4
	// A check starts 1/checkLeadDivisor of the interval before the next release.
	checkLeadDivisor = 8
)

// deepQueueCheck detects a deep queue that the household's traffic keeps full. It pings the nearest
// member before each round, and a few more if that pong is late.
type deepQueueCheck struct {
	context   *core.Context
	startedAt time.Duration
}

// scheduleCheck checks once per interval, before the release that the newest round predicts.
func (d *deepQueueCheck) scheduleCheck() {
	interval, seenAt := d.context.Config.GetBackgroundInterval(), d.context.NewestRoundSeenAt
	d.context.After(interval-(d.context.Now-seenAt+interval/checkLeadDivisor)%interval, func() {
		if d.context.Now-d.startedAt > interval/2 {
			d.startCheck()
		}
		d.scheduleCheck()
	})
}

func (d *deepQueueCheck) startCheck() {
	c, startedAt := d.context, d.context.Now
	d.startedAt = startedAt
	peers := slices.DeleteFunc(slices.Clone(c.Peers.List()), func(peer *core.Peer) bool {
		return peer.Record == nil || peer.IsSuspect || peer.IsRelayed
	})
	if len(peers) < deepQueuePeerCount || c.Load.WasOverloadedWithin(c.Config.GetBackgroundInterval()) {
		c.Link.SetQueuedRoundTrip(0)
		return
	}
	slices.SortStableFunc(peers, func(a, b *core.Peer) int { return cmp.Compare(a.RoundTrip, b.RoundTrip) })
	var retryTimer *core.Timer
	var lateRoundTrips []time.Duration
	isClear := false
	// Two pongs must be late, because the queue can be that of one peer.
	handlePong := func(roundTrip time.Duration) {
		switch {
		case isClear || d.startedAt != startedAt:
		case roundTrip <= minQueuedRoundTrip || c.Load.WasOverloadedWithin(roundTrip):
			isClear = true
			retryTimer.Stop()
			c.Link.SetQueuedRoundTrip(0)
		default:
			if lateRoundTrips = append(lateRoundTrips, roundTrip); len(lateRoundTrips) > 1 {
				c.Link.SetQueuedRoundTrip(min(slices.Min(lateRoundTrips), core.MaxRoundTrip))
			}
		}
	}
	c.Peers.Ping(peers[0], handlePong)
	retryTimer = c.After(minQueuedRoundTrip, func() {
		for _, peer := range peers[1:deepQueuePeerCount] {
			c.Peers.Ping(peer, handlePong)
		}
	})
}
