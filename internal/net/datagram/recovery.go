package datagram

import (
	"cmp"
	"slices"
	"time"
)

const (
	// maxTailPackets is the longest missing tail that is sent again without proof of its loss.
	maxTailPackets = 2
	// A connection is stalled after stallTimeoutCount timeouts in a row.
	stallTimeoutCount = 2
	// Backoff stops at maxBackoffTimeout, so that a peer is reached soon after its pause or outage.
	maxBackoffTimeout = time.Second
	// A starved node backs off twice as fast, up to maxStarvedTimeout.
	maxStarvedTimeout = 8 * time.Second
	// A stalled connection diverts its messages once the stream has answered
	// fallbackProbeCount probes in a row.
	fallbackProbeCount = 3
	// Once a peer has reported maxLossRatio times a message's size as lost, the message is sent
	// again only every maxBackoffTimeout. Retransmissions are not paced, so false reports
	// could otherwise fill the uplink.
	maxLossRatio = 8
)

// sentPacket is a packet that awaits an acknowledgment.
type sentPacket struct {
	number uint32
	// copyNumber is the packet that has repeated this one and taken over its spans, or 0.
	copyNumber uint32
	// plannedCopyCount copies are to follow it, unless it is resolved first.
	plannedCopyCount       uint8
	requestsAck, defersAck bool
	// isResolved is set once the packet is acknowledged or lost.
	isResolved bool
	// isOverdue is set if speculation learns from the outcome of this packet.
	isOverdue bool
	bytes     int
	sentAt    time.Duration
	// overtakenAt is when a later packet was first acknowledged, or 0.
	overtakenAt time.Duration
	spans       []span
}

// recovery is the part of a Connection that detects losses.
type recovery struct {
	// inFlight is sorted by number. Its first packet is unresolved.
	inFlight []sentPacket
	// flightBytes is the size of the spans in inFlight.
	flightBytes [LaneCount]int
	roundTrip   roundTripEstimator
	window      window
	reordering  reordering
	loss        heavyLoss
	// lossyAt is when a flight last lost more than a radio link does, or 0.
	lossyAt time.Duration
	// At lossAt, the oldest unresolved packet below largestAcked is lost.
	largestAcked uint32
	lossAt       time.Duration
	// lastTailReport is the Ack.Largest of the last report of a missing tail.
	lastTailReport uint32
	// timerStartedAt is the start of the current timeout.
	timerStartedAt time.Duration
	// timeoutCount counts the timeouts since the last acknowledgment, and
	// answeredProbeCount the latest of them at which the stream was alive.
	timeoutCount, answeredProbeCount int
	// postponedCount counts the timeouts in a row that tryPostponeTimeout has started again.
	postponedCount int
}

// isStalled reports whether the peer seems unreachable. It then gets no bulk data,
// and its flight does not count against the node's window.
func (r *recovery) isStalled() bool { return r.timeoutCount >= stallTimeoutCount }

func (r *recovery) countFlightBytes() int {
	return r.flightBytes[LaneControl] + r.flightBytes[LaneBulk]
}

func (c *Connection) recordSent(sent sentPacket) {
	if len(c.inFlight) == 0 || c.isFlightDeferred() && !sent.defersAck {
		c.timerStartedAt = sent.sentAt
	}
	if !sent.requestsAck && !sent.defersAck && cap(c.inFlight) == 0 {
		c.inFlight = make([]sentPacket, 0, MaxBurstPackets)
	}
	c.sizer.recordSent(&sent)
	c.inFlight = append(c.inFlight, sent)
}

func (c *Connection) receiveAck(now time.Duration, ack Ack) {
	priorFlightBytes := c.countFlightBytes()
	var newest sentPacket
	index := 0
	for ; index < len(c.inFlight) && c.inFlight[index].number <= ack.Largest; index++ {
		if sent := &c.inFlight[index]; !sent.isResolved && ack.HasReceived(sent.number) {
			newest = *sent
			c.resolveAcked(now, sent)
		} else if sent.overtakenAt == 0 {
			sent.overtakenAt = now
		}
	}
	if ack.IsTailMissing && ack.Largest > c.lastTailReport {
		c.lastTailReport = ack.Largest
		c.probeTail(c.inFlight[index:], ack.Largest)
	}
	if newest.number != 0 {
		c.state, c.timeoutCount, c.answeredProbeCount = stateOpen, 0, 0
		c.loss.retryCount, c.loss.isRetrying = 0, false
	}
	if newest.number == ack.Largest && newest.requestsAck {
		c.roundTrip.addSample(now - newest.sentAt)
		c.endpoint.queueDelay.addSample(now - newest.sentAt - c.roundTrip.minimum)
	}
	c.largestAcked = max(c.largestAcked, ack.Largest)
	c.undoSpuriousLosses(now, ack)
	c.resolveLosses(now, priorFlightBytes)
	if newest.number != 0 && len(c.inFlight) > 0 {
		// A packet is not overdue while the acknowledgments of its predecessors still arrive.
		c.timerStartedAt = max(c.inFlight[0].sentAt, now-c.roundTrip.smoothed)
	}
}

func (c *Connection) resolveAcked(now time.Duration, acked *sentPacket) {
	c.resolveCopies(acked)
	c.loss.recordAcked()
	c.endpoint.spread.addOutcome(now, c)
	if acked.hasData(LaneBulk) {
		c.recordOutcome(now, acked, false)
	} else {
		c.recordControlOutcome(now, false)
	}
	c.sizer.recordAcked(acked)
	c.endpoint.speculation.recordOutcome(acked, false)
	for _, span := range acked.spans {
		c.flightBytes[span.message.Lane] -= span.end - span.start
		span.message.unackedBytes -= span.end - span.start
		if span.message.unackedBytes == 0 {
			c.queueBytes -= span.message.getRetainedCharge()
			span.message.release()
		}
	}
	acked.isResolved, acked.spans = true, nil
}

// undoSpuriousLosses handles the packets in ack that were declared lost, but only reordered.
func (c *Connection) undoSpuriousLosses(now time.Duration, ack Ack) {
	if spuriousBytes := c.reordering.takeSpuriousCount(ack) * c.sizer.bytes; spuriousBytes > 0 {
		c.reordering.raiseThresholds(now, c.roundTrip.minimum)
		c.window.undoLoss(spuriousBytes)
		period := &c.endpoint.window.period
		period.lostBytes = max(0, period.lostBytes-spuriousBytes)
	}
}

// resolveLosses queues the data of the packets that were overtaken by more than a reordering threshold.
func (c *Connection) resolveLosses(now time.Duration, priorFlightBytes int) {
	c.lossAt = never
	resolvedCount := 0
	for ; resolvedCount < len(c.inFlight); resolvedCount++ {
		sent := &c.inFlight[resolvedCount]
		if sent.isResolved {
			continue
		}
		if lossAt := c.getLossTime(now, sent); lossAt > now {
			c.lossAt = lossAt
			break
		}
		sent.countReportedLoss()
		c.loss.recordLost(now, sent.sentAt)
		c.endpoint.spread.addOutcome(now, c)
		c.endpoint.speculation.recordOutcome(sent, true)
		isProbe := c.sizer.recordLost(now, sent, c.loss.isFlooded(now))
		if !isProbe && len(sent.spans) > 0 {
			c.window.recordLoss(now, sent.sentAt, sent.bytes, priorFlightBytes, c.loss.isFlooded(now))
		}
		if !isProbe && sent.hasData(LaneBulk) {
			c.recordOutcome(now, sent, true)
		} else if !isProbe {
			c.recordControlLoss(now, sent.sentAt)
		}
		c.reordering.recordLost(sent.number)
		c.requeueSpans(sent)
	}
	c.inFlight = dropFront(c.inFlight, resolvedCount)
	// A stalled connection sends no bulk data, so only a packet in flight gives it a deadline.
	c.isPingDue = c.isPingDue || c.isStalled() && len(c.inFlight) == 0
}

// getLossTime returns when an unresolved packet counts as lost, or never.
func (c *Connection) getLossTime(now time.Duration, sent *sentPacket) time.Duration {
	switch packetCount, delay := c.reordering.getThresholds(now); {
	case sent.number >= c.largestAcked:
		return never
	case sent.number+packetCount <= c.largestAcked:
		return sent.getEarliestLossTime()
	default:
		return max(sent.overtakenAt+delay, sent.getEarliestLossTime())
	}
}

// getEarliestLossTime returns 0 unless one of the packet's messages has reached maxLossRatio.
func (p *sentPacket) getEarliestLossTime() time.Duration {
	if slices.ContainsFunc(p.spans, func(s span) bool { return s.message.reportedLostBytes >= maxLossRatio*s.message.Bytes }) {
		return p.sentAt + maxBackoffTimeout
	}
	return 0
}

func (p *sentPacket) countReportedLoss() {
	for _, span := range p.spans {
		span.message.reportedLostBytes += span.end - span.start
	}
}

func (p *sentPacket) hasData(lane Lane) bool {
	return slices.ContainsFunc(p.spans, func(s span) bool { return s.message.Lane == lane })
}

// requeueSpans takes a packet's data out of flight, to be sent again.
func (c *Connection) requeueSpans(sent *sentPacket) {
	c.endpoint.Counters.LostPacketCount += uint64(min(1, len(sent.spans)))
	for _, span := range sent.spans {
		lane := span.message.Lane
		c.flightBytes[lane] -= span.end - span.start
		c.queues[lane].lost = append(c.queues[lane].lost, span)
	}
	sent.spans = nil
}

// probeTail answers a report that the burst of packet largest stopped there. following
// are the later packets. A short tail is sent again. A long one is more likely queued
// on a slow link, so a ping follows it, whose acknowledgment shows what is lost.
func (c *Connection) probeTail(following []sentPacket, largest uint32) {
	if len(following) == 0 || following[0].number != largest+1 {
		return
	}
	tailLength := 1 + slices.IndexFunc(following, func(sent sentPacket) bool { return sent.requestsAck })
	if tailLength > maxTailPackets {
		c.isPingDue = c.isPingDue || tailLength == len(following)
		return
	}
	for index := range tailLength {
		if overdue := &following[index]; overdue.getEarliestLossTime() == 0 {
			overdue.countReportedLoss()
			c.probeOverdue(overdue)
		}
	}
}

// probeOverdue sends a packet whose acknowledgment shows whether overdue is lost.
func (c *Connection) probeOverdue(overdue *sentPacket) {
	c.isPingDue = true
	if c.endpoint.speculation.markOverdue(overdue) {
		c.requeueSpans(overdue)
	}
}

func (c *Connection) getRecoveryDeadline() time.Duration {
	if c.lossAt != never || len(c.inFlight) == 0 {
		return c.lossAt
	}
	timeout := c.roundTrip.getTimeout(c.endpoint.queueDelay.median)
	if c.isFlightDeferred() {
		return c.timerStartedAt + maxAckDeferral + timeout
	}
	if c.loss.isFlooded(c.timerStartedAt) {
		// A full queue's delay is constant, and the deviation only reflects the flood's start.
		timeout = min(timeout, max(c.roundTrip.latest, c.roundTrip.smoothed)+2*minTimeoutMargin)
	}
	if c.loss.isRetrying && c.loss.retryCount < maxRetryCount {
		return c.timerStartedAt + addJitter(max(minWindowRoundTrip, timeout/retriesPerTimeout), c.lastNumber)
	}
	if c.endpoint.IsStarved && c.timeoutCount > 0 {
		return c.timerStartedAt + min(timeout<<min(2*c.timeoutCount, 8), maxStarvedTimeout)
	}
	return c.timerStartedAt + max(timeout, min(timeout<<min(c.timeoutCount, 8), maxBackoffTimeout))
}

func (c *Connection) handleDeadline(now time.Duration) {
	switch {
	case c.isPacingWait && c.pacedUntil <= now:
		c.isPacingWait = false
	case c.received.ackDeadline <= now:
		c.writeAck(now)
	case c.received.tailDeadline <= now:
		c.received.reportMissingTail()
	case c.lossAt <= now:
		c.resolveLosses(now, c.countFlightBytes())
	case c.getRepeatTime() <= now && c.endpoint.hasCopyBudget(now):
		c.repeatPacket(now, c.findRepeatable(1))
	case c.getRepeatTime() <= now:
		c.findRepeatable(1).plannedCopyCount = 0
	case c.getRecoveryDeadline() <= now && !c.tryPostponeTimeout(now):
		c.handleTimeout(now)
	}
	c.requestFlush()
}

// handleTimeout sends a ping, with the oldest control data. Bulk data waits for
// proof of its loss, because most timeouts are caused by queues.
func (c *Connection) handleTimeout(now time.Duration) {
	c.endpoint.Counters.TimeoutCount++
	c.timerStartedAt = now
	if !c.loss.tryRetry(now, c.queueBytes > 0) {
		c.timeoutCount++
	} else if !c.endpoint.hasCopyBudget(now) {
		c.loss.isRetrying = false
	}
	// A saturated uplink explains the stall, and QUIC's retransmissions of a probe would add to its load.
	if c.isStalled() && !c.loss.isRetrying && now >= c.endpoint.controlLoss.saturatedUntil && c.endpoint.hasCopyBudget(now) {
		c.answeredProbeCount++
		if !c.driver.ProbeStream() {
			c.answeredProbeCount = 0
		}
		if c.answeredProbeCount == fallbackProbeCount-1 && c.state == stateOpen {
			// Under heavy loss, the stream is far slower than datagrams. A series of pings rules that out.
			c.loss.retryCount, c.loss.isRetrying = 0, true
		}
	}
	if c.state == stateDiverting || c.answeredProbeCount >= fallbackProbeCount {
		c.divertMessages()
		return
	}
	if oldest := c.findRepeatable(0); oldest != nil && c.loss.isRetrying {
		c.repeatPacket(now, oldest)
		return
	}
	c.isPingDue = true
	if index := slices.IndexFunc(c.inFlight, func(sent sentPacket) bool { return sent.hasData(LaneControl) }); index >= 0 {
		c.probeOverdue(&c.inFlight[index])
	}
}

// divertMessages moves all unacknowledged messages to the stream, each lane in order.
func (c *Connection) divertMessages() {
	if c.state == stateOpen {
		c.endpoint.Counters.FallbackCount++
	}
	for index := range c.inFlight {
		c.requeueSpans(&c.inFlight[index])
	}
	c.state, c.inFlight, c.queueBytes, c.sizer = stateDiverting, nil, 0, packetSizer{bytes: MinPacketBytes}
	for lane := range c.queues {
		queue := &c.queues[lane]
		spans := slices.Concat(queue.lost, queue.unsent)
		queue.lost, queue.unsent = nil, nil
		slices.SortFunc(spans, func(a, b span) int { return cmp.Compare(a.message.Sequence, b.message.Sequence) })
		for _, span := range slices.CompactFunc(spans, func(a, b span) bool { return a.message == b.message }) {
			c.driver.DivertMessage(span.message.Message, span.message.reportsSent)
			span.message.release()
		}
	}
}
