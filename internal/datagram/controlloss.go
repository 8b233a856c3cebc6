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
}

// recordControlOutcome counts a packet without bulk data that the peer acknowledged or reported as lost.
// The losses of a flooded peer say nothing about the uplink.
func (c *Connection) recordControlOutcome(now time.Duration, isLost bool) {
	if c.loss.isFlooded(now) {
		return
	}
	l := &c.endpoint.controlLoss
	switch elapsed := now - l.startedAt; {
	case elapsed > maxControlPeriod || l.startedAt == 0:
		*l = controlLoss{startedAt: now}
	case elapsed >= minControlPeriod && l.packetCount >= minPeriodPacketCount:
		isSaturated := saturationDivisor*l.lostCount >= l.packetCount && l.peers.isLossShared()
		if isSaturated {
			l.saturatedUntil = now + maxControlPeriod
		}
		if overflowDivisor*l.lostCount >= l.packetCount && l.peers.lossyCount >= minLossyPeerCount {
			c.driver.ReportLink(LinkSample{IsUplink: true, IsLossy: true, IsSaturated: isSaturated})
		}
		*l = controlLoss{startedAt: now, saturatedUntil: l.saturatedUntil}
	}
	l.packetCount++
	if isLost {
		l.lostCount++
	}
	l.peers.countPeer(l.startedAt, &c.controlMarks, isLost)
}
