package datagram

import "time"

const (
	// MaxLocalRoundTrip is the round trip below which a peer is on the node's own LAN.
	MaxLocalRoundTrip = 3 * time.Millisecond
	// ipHeaderBytes are the IPv4 and UDP headers of a packet.
	ipHeaderBytes = 28
	// minReceivePeriod is long against the delays of reading the socket.
	minReceivePeriod = 100 * time.Millisecond
	// The downlink overflows if it loses 1/overflowDivisor of the packets while the
	// median peer's round trip includes minOverflowDelay. Radio loss adds no delay.
	overflowDivisor  = 8
	minOverflowDelay = 30 * time.Millisecond
)

// LinkSample is what the packets of one period show about one direction of the node's link.
type LinkSample struct {
	IsUplink bool
	// IsCongested is set if the node's own traffic keeps its downlink overflowing. Rate then includes QUIC.
	IsCongested bool
	// Rate is the bits per second that were delivered, and RemoteRate the part of it that left the LAN.
	Rate, RemoteRate int64
	// IsOverflow is set if the link could carry no more than that. Otherwise it carried at least that.
	IsOverflow bool
	// IsLossy is set, and no rate, if the uplink lost small packets to several peers.
	// IsSaturated is set too if it lost most of them.
	IsLossy, IsSaturated bool
}

// linkBytes counts delivered packets with their headers.
type linkBytes struct{ total, remote int }

func (b *linkBytes) addPacket(c *Connection, payloadBytes int) {
	b.total += payloadBytes + ipHeaderBytes
	if c.roundTrip.minimum >= MaxLocalRoundTrip {
		b.remote += payloadBytes + ipHeaderBytes
	}
}

func (b *linkBytes) getSample(duration time.Duration) LinkSample {
	return LinkSample{Rate: getRate(b.total, duration), RemoteRate: getRate(b.remote, duration)}
}

func getRate(bytes int, duration time.Duration) int64 {
	return int64(8 * float64(bytes) / duration.Seconds())
}

// downlinkSampler derives a LinkSample from each two consecutive periods, because a
// late read of the socket moves packets from one period to the next.
type downlinkSampler struct {
	period   receivePeriod
	previous LinkSample
	activeAt time.Duration
}

// receivePeriod sums the packets that arrived after startedAt.
type receivePeriod struct {
	startedAt               time.Duration
	delivered               linkBytes
	bulkCount, missingCount int
	peers                   peerCounts
}

// sampleDownlink counts a packet that c.received has not recorded yet.
func (c *Connection) sampleDownlink(now time.Duration, packet *Packet) {
	s := &c.endpoint.downlink
	period := &s.period
	isBulk := len(packet.Fragments) > 0 && packet.Fragments[len(packet.Fragments)-1].Lane == LaneBulk
	switch {
	case now-s.activeAt > 2*minReceivePeriod:
		*s = downlinkSampler{period: receivePeriod{startedAt: now}}
	case now > s.activeAt && s.activeAt-period.startedAt >= minReceivePeriod && period.bulkCount >= minPeriodPacketCount:
		c.finishReceivePeriod()
	}
	if now > period.startedAt {
		period.delivered.addPacket(c, packet.CountBytes())
	}
	// A reordered packet was counted as missing.
	missingCount := int(min(max(int64(packet.Number)-int64(c.received.ack.Largest)-1, -1), 2*MaxBurstPackets))
	period.missingCount += missingCount
	c.endpoint.flood.addPacket(now, c, packet.CountBytes(), missingCount)
	if isBulk || missingCount > 0 {
		period.peers.countPeer(period.startedAt, &c.receiveMarks, missingCount > 0)
	}
	if isBulk {
		s.activeAt = now
		period.bulkCount++
	}
}

func (c *Connection) finishReceivePeriod() {
	s := &c.endpoint.downlink
	period := s.period
	current := period.delivered.getSample(s.activeAt - period.startedAt)
	isLossy := overflowDivisor*period.missingCount > period.missingCount+period.bulkCount
	current.IsOverflow = isLossy && period.peers.isLossShared() && c.endpoint.queueDelay.median >= minOverflowDelay
	lower, higher := s.previous, current
	if lower.Rate > higher.Rate {
		lower, higher = higher, lower
	}
	s.period, s.previous = receivePeriod{startedAt: s.activeAt}, current
	if lower.IsOverflow && higher.IsOverflow && s.activeAt >= c.endpoint.flood.floodedUntil {
		c.driver.ReportLink(higher)
	} else if lower.Rate > 0 {
		c.driver.ReportLink(LinkSample{Rate: lower.Rate, RemoteRate: lower.RemoteRate})
	}
}

// sampleUplink reports a period that ends now. Acknowledgments can arrive in a batch, so
// a lower bound uses the whole time since the first of their packets was sent.
func (c *Connection) sampleUplink(now time.Duration, period *sendPeriod, isOverflow bool) {
	startedAt := period.firstSentAt
	if isOverflow {
		startedAt = period.startedAt
	}
	if period.delivered.total > 0 {
		sample := period.delivered.getSample(now - min(startedAt, period.startedAt))
		sample.IsUplink, sample.IsOverflow = true, isOverflow
		c.driver.ReportLink(sample)
	}
}
