package datagram

import (
	"cmp"
	"time"
)

const (
	// A period lasts at least minPeriod, which exceeds most round trips, and
	// minPeriodPacketCount packets. A pause of idleTimeout discards it.
	minPeriod            = 200 * time.Millisecond
	minPeriodPacketCount = 16
	idleTimeout          = time.Second
	// A queue may be shared once minLossyPeerCount peers, and half of the active ones, lose packets.
	minLossyPeerCount = 3
	// A reduction is undone if the delivery rate stays below minDeliveryShare of its peak
	// for two periods. No other follows for undoBackoff.
	minDeliveryShare = 0.8
	undoBackoff      = 2 * time.Second
	// The uplink is full if reductions cut the share of losses by minLossReduction, and not the delivery rate.
	minLossReduction = 4
	// A reduction leaves 1/headroomDivisor of what the path carried unused. The
	// window grows by 1/growthDivisor in a period without one.
	headroomDivisor = 4
	growthDivisor   = 16
)

// uplinkWindow bounds the bulk data in flight to all lossy peers together. It is the
// fast response to an overflow of the node's own uplink.
//
// The same losses can come from the receivers' own queues, so three rules limit it. It stays open until
// 1/overflowDivisor of the recent packets to all peers are lost. It never delays a peer that loses nothing.
// And each reduction is a test: if the uplink is the bottleneck, fewer bytes in flight are delivered
// as fast. Otherwise the reduction is undone.
type uplinkWindow struct {
	// bytes is 0 while the window is open.
	bytes  int
	period sendPeriod
	// peakRate is the highest delivery rate since the window was last open without losses.
	peakRate int64
	// peakLossShare is the highest share of lost bytes that caused a reduction since then.
	peakLossShare float64
	isRateLow     bool
	// Of recentCount bulk packets to all peers, recentLostCount were lost. Both halve with each period,
	// because the last periods of a round have only the retransmissions to lossy peers.
	recentCount, recentLostCount int
	// The window applies to the peers that have had a lossy flight since openedAt.
	openedAt, activeAt, backoffEndsAt time.Duration
}

// sendPeriod sums the outcomes of bulk packets. The bytes are those to lossy peers.
type sendPeriod struct {
	startedAt                          time.Duration
	packetCount, ackedBytes, lostBytes int
	// byteSeconds sums the time that each acknowledged byte was in flight.
	byteSeconds float64
	peers       peerCounts
	// delivered counts the packets to all peers, of which the oldest was sent at firstSentAt.
	delivered   linkBytes
	firstSentAt time.Duration
	// wasLimited is set if a connection waited for the window.
	wasLimited bool
}

// peerCounts counts the peers of one period.
type peerCounts struct{ activeCount, lossyCount int }

// peerMarks hold the start of the last period that counted a peer as active, and as lossy.
type peerMarks struct{ active, lossy time.Duration }

func (p *peerCounts) countPeer(periodStart time.Duration, marks *peerMarks, isLossy bool) {
	if marks.active != periodStart {
		marks.active = periodStart
		p.activeCount++
	}
	if isLossy && marks.lossy != periodStart {
		marks.lossy = periodStart
		p.lossyCount++
	}
}

func (p *peerCounts) isLossShared() bool {
	return p.lossyCount >= max(minLossyPeerCount, (p.activeCount+1)/2)
}

func (w *uplinkWindow) hasCapacity(now time.Duration, flightBytes int) bool {
	return w.bytes == 0 || flightBytes < w.bytes || now-w.activeAt > idleTimeout
}

func (c *Connection) isLossy() bool { return c.lossyAt > 0 && c.lossyAt >= c.endpoint.window.openedAt }

// recordOutcome counts a bulk packet of c that was acknowledged or lost.
func (c *Connection) recordOutcome(now time.Duration, sent *sentPacket, isLost bool) {
	w := &c.endpoint.window
	if now-w.activeAt > idleTimeout {
		*w = uplinkWindow{openedAt: now, period: sendPeriod{startedAt: now}}
	}
	// Outcomes that share an acknowledgment stay in one period.
	if now > w.activeAt && w.activeAt-w.period.startedAt >= minPeriod && w.period.packetCount >= minPeriodPacketCount {
		c.finishSendPeriod()
	}
	w.activeAt = now
	period := &w.period
	period.packetCount++
	w.recentCount++
	if isLost {
		w.recentLostCount++
	}
	period.wasLimited = period.wasLimited || len(c.endpoint.blocked) > 0
	if isLost && c.window.lostBytes > c.window.flightBytes/lossDivisor {
		c.lossyAt = now
	}
	period.peers.countPeer(period.startedAt, &c.sendMarks, c.isLossy())
	if !isLost && now > period.startedAt {
		period.firstSentAt = min(cmp.Or(period.firstSentAt, now), sent.sentAt)
		period.delivered.addPacket(c, sent.bytes)
	}
	switch {
	case !c.isLossy():
	case isLost:
		period.lostBytes += sent.bytes
	case now > period.startedAt:
		period.ackedBytes += sent.bytes
		period.byteSeconds += float64(sent.bytes) * (now - sent.sentAt).Seconds()
	}
}

func (c *Connection) finishSendPeriod() {
	w := &c.endpoint.window
	now, period := w.activeAt, w.period
	rate := getRate(period.ackedBytes, now-period.startedAt)
	w.period, w.peakRate = sendPeriod{startedAt: now}, max(w.peakRate, rate)
	// The rest of the flight is lost, or will be found to be.
	carriedBytes := int(period.byteSeconds / (now - period.startedAt).Seconds())
	isLossy := isCongested(period.lostBytes, period.ackedBytes+period.lostBytes)
	mayReduce := now >= w.backoffEndsAt && (w.bytes > 0 || overflowDivisor*w.recentLostCount > w.recentCount)
	w.recentCount, w.recentLostCount = w.recentCount/2, w.recentLostCount/2
	wasRateLow := w.isRateLow
	w.isRateLow = period.wasLimited && float64(rate) < minDeliveryShare*float64(w.peakRate)
	lossShare := float64(period.lostBytes) / float64(max(1, period.ackedBytes+period.lostBytes))
	c.sampleUplink(now, &period, period.wasLimited && !w.isRateLow && minLossReduction*lossShare < w.peakLossShare)
	switch {
	case w.isRateLow && wasRateLow:
		w.bytes, w.peakRate, w.peakLossShare, w.backoffEndsAt = 0, 0, 0, now+undoBackoff
	case w.isRateLow:
	case isLossy && period.peers.isLossShared() && mayReduce:
		w.bytes = max(minWindowBytes, carriedBytes-carriedBytes/headroomDivisor, c.endpoint.flightBytes/2)
		w.peakLossShare = max(w.peakLossShare, lossShare)
	default:
		w.bytes += w.bytes / growthDivisor
	}
	if w.bytes > maxFlightBytes || w.bytes == 0 && !isLossy {
		w.bytes, w.peakRate, w.peakLossShare, w.openedAt = 0, 0, 0, now
	}
}
