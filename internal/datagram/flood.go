package datagram

import "time"

// journal/flooded-downlinks.md has the measurements behind these constants.
const (
	// A period lasts at least minFloodPeriod and minFloodPacketCount packets.
	minFloodPeriod      = 200 * time.Millisecond
	minFloodPacketCount = 12
	// A peak rate is kept for at least floodTimeout, and a verdict for at most that long.
	floodTimeout = 3 * time.Second
	// Packets that arrive at less than 1/floodRateDivisor of their peak rate do not fill the downlink.
	floodRateDivisor = 2
)

// floodDetector tells whether other traffic overflows the node's downlink. The node's own packets
// overflow it only while they arrive at their peak rate, so a loss that persists far below
// that is not theirs. No sender can see this, so the node's packets report it.
type floodDetector struct {
	period floodPeriod
	// peakRates are the highest rates since peakStartedAt, and in the floodTimeout before.
	peakRates     [2]int64
	peakStartedAt time.Duration
	// isLossShared is set from a heavy loss at most peers until a period without heavy loss.
	isLossShared bool
	floodedUntil time.Duration
}

type floodPeriod struct {
	startedAt                          time.Duration
	bytes, receivedCount, missingCount int
	peers                              peerCounts
}

// EnableFloodReports lets the connection set Packet.IsFlooded, which the peer must know.
func (c *Connection) EnableFloodReports() { c.reportsFlood = true }

// addPacket counts a packet of c that missingCount lost ones precede.
func (d *floodDetector) addPacket(now time.Duration, c *Connection, bytes, missingCount int) {
	period := &d.period
	switch elapsed := now - period.startedAt; {
	case elapsed > floodTimeout || period.startedAt == 0:
		*d = floodDetector{period: floodPeriod{startedAt: now}, peakStartedAt: now}
	case elapsed >= minFloodPeriod && period.receivedCount+period.missingCount >= minFloodPacketCount:
		d.finishPeriod(now)
	}
	period.bytes += bytes
	period.receivedCount++
	period.missingCount += missingCount
	period.peers.countPeer(period.startedAt, &c.floodMarks, missingCount > 0)
}

func (d *floodDetector) finishPeriod(now time.Duration) {
	period := d.period
	rate := getRate(period.bytes, now-period.startedAt)
	if now-d.peakStartedAt > floodTimeout {
		d.peakRates, d.peakStartedAt = [2]int64{0, d.peakRates[0]}, now
	}
	d.period, d.peakRates[0] = floodPeriod{startedAt: now}, max(d.peakRates[0], rate)
	isLossHeavy := float64(period.missingCount) >= heavyLossShare*float64(period.receivedCount+period.missingCount)
	d.isLossShared = isLossHeavy && (d.isLossShared || period.peers.isLossShared())
	if !d.isLossShared {
		d.floodedUntil = 0
	} else if floodRateDivisor*rate < max(d.peakRates[0], d.peakRates[1]) {
		d.floodedUntil = now + floodTimeout
	}
}
