package datagram

import (
	"cmp"
	"slices"
	"time"
)

// journal/decisions/flooded-downlinks.md has the measurements behind these constants.
const (
	// Loss is heavy from heavyLossShare of the packets. Each packet has lossWeight in a path's average.
	heavyLossShare = 0.25
	lossWeight     = 1.0 / 16
	// Under heavy loss, maxRetryCount pings follow a timeout, retriesPerTimeout in each, before it counts.
	maxRetryCount     = 16
	retriesPerTimeout = 6
	// floodCopyCount copies follow each retransmission to a flooded peer, 1/repeatsPerRoundTrip of a round trip apart.
	floodCopyCount      = 2
	repeatsPerRoundTrip = 16
	// The last packets of a message get tailCopyCount once it has lost twice their size.
	tailCopyCount = 5
	// A peer can report a flood falsely, so a message has at most minRepeatLimit copies beyond maxLossRatio per packet.
	minRepeatLimit = 16
	// On a path with over minCriticalRoundTrip, copies follow a critical message (journal/decisions/busy-links.md).
	minCriticalRoundTrip = 250 * time.Millisecond
	criticalCopyCount    = 4
)

// heavyLoss is the state of a path that loses so many packets that one attempt per round trip would take
// dozens of round trips. A full queue admits only the first packet of a burst, so such a path gets single
// packets, and its timeouts do not back off at first. If its peer reports a flood, it also gets copies.
type heavyLoss struct {
	// share is the moving average of the lost packets, which were detected from firstLostAt to lostAt.
	share               float64
	firstLostAt, lostAt time.Duration
	// isPersistent is set if those losses span more than one flight.
	isPersistent bool
	// floodedUntil is floodTimeout after the peer's newest packet if that had IsFlooded, or else 0.
	floodedUntil time.Duration
	// Copies of a critical message may be planned until criticalUntil.
	criticalUntil time.Duration
	// retryCount counts the timeouts since the last acknowledgment that recovery.timeoutCount omits.
	// isRetrying is set if the last timeout is among them.
	retryCount int
	isRetrying bool
}

func (l *heavyLoss) recordAcked() { l.share -= lossWeight * l.share }

func (l *heavyLoss) recordLost(now, sentAt time.Duration) {
	if l.lostAt == 0 || now-l.lostAt > floodTimeout {
		l.share, l.firstLostAt, l.isPersistent = 0, now, false
	}
	l.isPersistent = l.isPersistent || sentAt >= l.firstLostAt
	l.share, l.lostAt = l.share+lossWeight*(1-l.share), now
}

func (l *heavyLoss) recordFloodReport(now time.Duration, isFlooded bool) {
	l.floodedUntil = 0
	if isFlooded {
		l.floodedUntil, l.lostAt, l.share = now+floodTimeout, now, max(l.share, 2*heavyLossShare)
		l.isPersistent = true
	}
}

func (l *heavyLoss) isFlooded(now time.Duration) bool { return now < l.floodedUntil }

func (l *heavyLoss) isHeavy(now time.Duration) bool {
	return l.isPersistent && l.share >= heavyLossShare && now-l.lostAt <= floodTimeout
}

// tryRetry reports whether a timeout is more likely one more loss than an outage.
func (l *heavyLoss) tryRetry(now time.Duration, hasData bool) bool {
	l.isRetrying = (l.isRetrying || hasData && l.isHeavy(now)) && l.retryCount < maxRetryCount
	if l.isRetrying {
		l.retryCount++
	}
	return l.isRetrying
}

// getSpacing returns the time from a bulk packet of a message to the next, or 0 if they are not paced.
// Under heavy loss, a window takes half of a round trip.
func (c *Connection) getSpacing(now time.Duration, message *outgoingMessage, packetBytes int) (spacing time.Duration) {
	if message.PacingRate > 0 {
		spacing = time.Duration(8 * int64(packetBytes+ipHeaderBytes) * int64(time.Second) / message.PacingRate)
	}
	if c.loss.isHeavy(now) {
		windowBytes := c.window.getBytes(now)
		if windowBytes > maxFlightBytes {
			windowBytes = max(smallWindowBytes, c.flightBytes[LaneBulk])
		}
		spacing = max(spacing, c.roundTrip.smoothed*time.Duration(packetBytes)/time.Duration(2*windowBytes))
	}
	return spacing
}

// planCriticalCopies plans the copies of a packet with a critical message, and of
// the earlier ones in flight that its delivery in order would wait for.
func (c *Connection) planCriticalCopies(sent *sentPacket) {
	if max(c.roundTrip.smoothed, c.endpoint.queueDelay.median) <= minCriticalRoundTrip {
		return
	}
	sent.plannedCopyCount, c.loss.criticalUntil = criticalCopyCount, sent.sentAt+maxRoundTrip
	for index := range c.inFlight {
		if earlier := &c.inFlight[index]; earlier.hasData(LaneControl) && earlier.bytes <= maxCheapBytes {
			earlier.plannedCopyCount = criticalCopyCount
		}
	}
}

// findRepeatable returns the oldest packet in flight that may be repeated and for which
// at least minCopyCount further copies are planned, or nil. A congested uplink repeats only critical ones.
func (c *Connection) findRepeatable(minCopyCount uint8) *sentPacket {
	isCritical := minCopyCount > 0 && len(c.inFlight) > 0 && c.inFlight[0].sentAt < c.loss.criticalUntil
	if c.isStalled() || !isCritical && (c.loss.floodedUntil == 0 || c.endpoint.window.bytes > 0 || c.endpoint.isUplinkCongested()) {
		return nil
	}
	for index := range c.inFlight {
		sent := &c.inFlight[index]
		if len(sent.spans) > 0 && sent.plannedCopyCount >= minCopyCount && sent.bytes <= c.sizer.bytes &&
			sent.spans[0].message.canRepeat() {
			return sent
		}
	}
	return nil
}

// getCopyCount returns how many copies follow a retransmission to a flooded peer.
func (m *outgoingMessage) getCopyCount() uint8 {
	if m.unackedBytes <= maxTailPackets*MaxPacketBytes && m.reportedLostBytes > 2*m.unackedBytes {
		return tailCopyCount
	}
	return floodCopyCount
}

func (m *outgoingMessage) canRepeat() bool {
	return m.repeatCount < minRepeatLimit+maxLossRatio*m.Bytes/MaxPacketBytes
}

// getRepeatTime returns when a packet is next repeated, or never.
func (c *Connection) getRepeatTime() time.Duration {
	if sent := c.findRepeatable(1); sent != nil {
		period := c.roundTrip.smoothed / repeatsPerRoundTrip
		if c.loss.floodedUntil == 0 {
			// The copies of a critical message span a round trip, for which a TCP flow overflows its queue.
			period <<= criticalCopyCount - sent.plannedCopyCount
		}
		return sent.sentAt + addJitter(period, sent.number)
	}
	return never
}

// addJitter returns 0.75 to 1.25 times period. Packets at a fixed period
// could all meet the same phase of periodic traffic.
func addJitter(period time.Duration, packetNumber uint32) time.Duration {
	const goldenRatio = 0x9e3779b9
	return period*3/4 + period*time.Duration(packetNumber*goldenRatio>>16)>>17
}

// repeatPacket sends the data of original again. The copy takes over its spans, and an acknowledgment
// of either resolves them. It carries no acknowledgment, which might not fit.
func (c *Connection) repeatPacket(now time.Duration, original *sentPacket) {
	packet := c.startPacket(now, Ack{})
	packet.RequestsAck = true
	for _, span := range original.spans {
		packet.Fragments = append(packet.Fragments, span.getFragment())
	}
	original.spans[0].message.repeatCount++
	sent := sentPacket{number: packet.Number, requestsAck: true, bytes: packet.CountBytes(), sentAt: now}
	sent.plannedCopyCount = max(1, original.plannedCopyCount) - 1
	sent.spans, original.spans, original.copyNumber = original.spans, nil, packet.Number
	c.recordSent(sent)
	c.writePacket(now, packet)
}

// resolveCopies returns its spans to an acknowledged packet, and stops waiting for its copies.
func (c *Connection) resolveCopies(acked *sentPacket) {
	for number := acked.copyNumber; number != 0; {
		index, _ := slices.BinarySearchFunc(c.inFlight, number, func(sent sentPacket, number uint32) int {
			return cmp.Compare(sent.number, number)
		})
		copied := &c.inFlight[index]
		acked.spans, copied.spans, copied.isResolved, number = copied.spans, nil, true, copied.copyNumber
	}
}
