package datagram

import "time"

const (
	// A period of control packets lasts at least minControlPeriod, and is discarded after maxControlPeriod.
	minControlPeriod, maxControlPeriod = time.Second, 4 * time.Second
	// The uplink is saturated if it loses 1/saturationDivisor of them.
	saturationDivisor = 2
)

// controlLoss detects an uplink that drops even small packets to most peers. The cause is
// traffic that no shared window limits, such as the handshakes of many QUIC connections.
type controlLoss struct {
	startedAt              time.Duration
	packetCount, lostCount int
	peers                  peerCounts
	// saturatedUntil is maxControlPeriod after the last period that showed a saturated uplink.
	saturatedUntil time.Duration
	// resolvedAt is the time of the last outcome, and resumedAt that of the first after maxControlPeriod without any.
	resolvedAt, resumedAt time.Duration
}

func (l *controlLoss) recordResolution(now time.Duration) {
	if now-l.resolvedAt > maxControlPeriod {
		l.resumedAt = now
	}
	l.resolvedAt = now
}

// recordControlLoss ignores the packets of an outage, whose losses are all reported when it ends.
func (c *Connection) recordControlLoss(now, sentAt time.Duration) {
	l := &c.endpoint.controlLoss
	// An outage can also cut off only some peers. A congested uplink reveals losses as late, but has a queue.
	if now-sentAt > maxControlPeriod && c.endpoint.queueDelay.median < minOverflowDelay {
		c.outageEndedAt = now
	}
	if l.recordResolution(now); sentAt >= max(l.resumedAt, c.outageEndedAt) {
		c.recordControlOutcome(now, true)
	}
}

// recordControlOutcome counts a packet without bulk data that the peer acknowledged or reported as lost.
// The losses of a flooded peer say nothing about the uplink.
func (c *Connection) recordControlOutcome(now time.Duration, isLost bool) {
	if c.loss.isFlooded(now) {
		return
	}
	l := &c.endpoint.controlLoss
	l.recordResolution(now)
	switch elapsed := now - l.startedAt; {
	case elapsed > maxControlPeriod || l.startedAt == 0:
		*l = controlLoss{startedAt: now, resolvedAt: now, resumedAt: l.resumedAt}
	case elapsed >= minControlPeriod && l.packetCount >= minPeriodPacketCount:
		isSaturated := saturationDivisor*l.lostCount >= l.packetCount && l.peers.isLossShared()
		if isSaturated {
			l.saturatedUntil = now + maxControlPeriod
		}
		if overflowDivisor*l.lostCount >= l.packetCount && l.peers.lossyCount >= minLossyPeerCount {
			c.driver.ReportLink(LinkSample{IsUplink: true, IsLossy: true, IsSaturated: isSaturated})
		}
		*l = controlLoss{startedAt: now, resolvedAt: now, resumedAt: l.resumedAt, saturatedUntil: l.saturatedUntil}
	}
	l.packetCount++
	if isLost {
		l.lostCount++
	}
	l.peers.countPeer(l.startedAt, &c.controlMarks, isLost)
}
