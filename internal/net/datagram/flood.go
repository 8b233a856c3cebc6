package datagram

import "time"

// journal/decisions/flooded-downlinks.md has the measurements behind these constants.
const (
	// A period lasts at least minFloodPeriod and minFloodPacketCount packets.
	minFloodPeriod      = 200 * time.Millisecond
	minFloodPacketCount = 12
	// A peak rate is kept for at least floodTimeout, and a verdict for at most that long.
	floodTimeout = 3 * time.Second
	// Packets that arrive at less than 1/floodRateDivisor of their peak rate do not fill the downlink.
	floodRateDivisor = 2
	// Congestion is reported from minLossyPeriodCount periods on, which exceed a burst of radio loss.
	minLossyPeriodCount = 4
	// Loss is widespread if minWidespreadCount peers, and 1/widespreadDivisor of the
	// active ones, have it in spreadPeriod.
	minWidespreadCount, widespreadDivisor = 8, 3
	spreadPeriod                          = 2 * floodTimeout
)

// floodDetector tells whether other traffic overflows the node's downlink. The node's own packets
// overflow it only while they arrive at their peak rate, so a loss that persists far below
// that is not theirs. No sender can see this, so the node's packets report it.
type floodDetector struct {
	period floodPeriod
	// peakRates are the highest rates since peakStartedAt, and in the floodTimeout before.
	peakRates     [2]int64
	peakStartedAt time.Duration
	// lossyPeriodCount counts the periods in a row with heavy loss, from one with loss at most peers on.
	lossyPeriodCount int
	floodedUntil     time.Duration
}

type floodPeriod struct {
	startedAt                          time.Duration
	bytes, receivedCount, missingCount int
	peers                              peerCounts
}

// lossSpread tells whether the node's own uplink may cause the losses that its peers report as floods.
// They cannot tell a flood from an overflow of most senders' uplinks.
type lossSpread struct {
	startedAt, widespreadUntil time.Duration
	peers                      peerCounts
}

// addOutcome counts a packet of c that was acknowledged or lost.
func (s *lossSpread) addOutcome(now time.Duration, c *Connection) {
	if s.startedAt == 0 || now-s.startedAt > spreadPeriod {
		s.startedAt, s.peers = now, peerCounts{}
	}
	s.peers.countPeer(s.startedAt, &c.spreadMarks, c.loss.lostAt == now)
	if s.peers.lossyCount >= max(minWidespreadCount, s.peers.activeCount/widespreadDivisor) {
		s.widespreadUntil = now + floodTimeout
	}
}

// CountOtherPacket counts a packet that the node received beside those of its connections.
func (e *Endpoint) CountOtherPacket(payloadBytes int) {
	e.flood.period.bytes += payloadBytes + ipHeaderBytes
}

// addPacket counts a packet of c that missingCount lost ones precede.
func (d *floodDetector) addPacket(now time.Duration, c *Connection, bytes, missingCount int) {
	period := &d.period
	switch elapsed := now - period.startedAt; {
	case elapsed > floodTimeout || period.startedAt == 0:
		*d = floodDetector{period: floodPeriod{startedAt: now}, peakStartedAt: now}
	case elapsed >= minFloodPeriod && period.receivedCount+period.missingCount >= minFloodPacketCount:
		d.finishPeriod(now, c)
	}
	period.bytes += bytes + ipHeaderBytes
	period.receivedCount++
	period.missingCount += missingCount
	period.peers.countPeer(period.startedAt, &c.floodMarks, missingCount > 0)
}

func (d *floodDetector) finishPeriod(now time.Duration, c *Connection) {
	period := d.period
	rate := getRate(period.bytes, now-period.startedAt)
	if now-d.peakStartedAt > floodTimeout {
		d.peakRates, d.peakStartedAt = [2]int64{0, d.peakRates[0]}, now
	}
	d.period, d.peakRates[0] = floodPeriod{startedAt: now}, max(d.peakRates[0], rate)
	isLossHeavy := float64(period.missingCount) >= heavyLossShare*float64(period.receivedCount+period.missingCount)
	if !isLossHeavy || d.lossyPeriodCount == 0 && !period.peers.isLossShared() {
		d.lossyPeriodCount, d.floodedUntil = 0, 0
		return
	}
	d.lossyPeriodCount++
	switch peakRate := max(d.peakRates[0], d.peakRates[1]); {
	case floodRateDivisor*rate < peakRate:
		d.floodedUntil = now + floodTimeout
	case d.lossyPeriodCount >= minLossyPeriodCount:
		c.driver.ReportLink(LinkSample{IsCongested: true, Rate: peakRate})
	}
}
