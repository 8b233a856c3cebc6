package datagram

import "time"

// A congested uplink loses up to half of all packets, and a timeout takes a second. One lost control
// packet then blocks its lane for several. journal/decisions/congested-uplinks.md has the measurements.
const (
	// A control packet also carries the unacknowledged control data, if that is at most maxBundleBytes.
	maxBundleBytes = 400
	// congestedCopyCount copies follow it within a round trip, unless a later one replaces it.
	congestedCopyCount = 2
	// Retransmissions are not paced, so all lossy peers together get this much bulk data in flight.
	congestedWindowBytes = minWindowBytes
)

// Each connection's copies and timeouts are sized for one lossy path. Those of 60 connections would offer five times
// a slow uplink's rate, and so sustain the losses that cause them. Every packet is therefore charged to one budget.
// First transmissions and proven losses never wait for it. journal/decisions/retransmission-budget.md has the measurements.
const (
	// budgetPercent of the uplink leaves the rest to QUIC.
	budgetPercent = 60
	// Above maxCopyBacklog in that budget, copies, quick retries and stream probes are omitted,
	// and an acknowledgment without data waits for congestedAckDelay.
	maxCopyBacklog    = 100 * time.Millisecond
	congestedAckDelay = 60 * time.Millisecond
	// Above maxTimeoutBacklog, an expired timeout starts again, up to maxPostponedCount times in a row.
	maxTimeoutBacklog = 300 * time.Millisecond
	maxPostponedCount = 4
	// maxBacklog bounds the time for which a burst has these effects.
	maxBacklog = 500 * time.Millisecond
)

// SetCongestedRate turns the redundancy of control packets on for an uplink of bitsPerSecond, or off if that is 0.
func (e *Endpoint) SetCongestedRate(bitsPerSecond int64) { e.congestedRate = bitsPerSecond }

func (e *Endpoint) isUplinkCongested() bool { return e.congestedRate > 0 }

func (e *Endpoint) hasCopyBudget(now time.Duration) bool { return e.budgetFreeAt-now <= maxCopyBacklog }

// writePacket passes packet to the driver, and charges it to the budget of a congested uplink.
func (c *Connection) writePacket(now time.Duration, packet *Packet) {
	if e := c.endpoint; e.isUplinkCongested() {
		linkTime := 8 * time.Duration(packet.CountBytes()+ipHeaderBytes) * time.Second / time.Duration(e.congestedRate)
		e.budgetFreeAt = min(max(e.budgetFreeAt, now)+linkTime*100/budgetPercent, now+maxBacklog)
	}
	c.driver.WritePacket(packet)
}

// tryPostponeTimeout reports whether an expired timeout has started again for lack of budget.
func (c *Connection) tryPostponeTimeout(now time.Duration) bool {
	if c.endpoint.budgetFreeAt-now <= maxTimeoutBacklog || c.postponedCount == maxPostponedCount {
		c.postponedCount = 0
		return false
	}
	c.postponedCount++
	c.timerStartedAt, c.loss.isRetrying = now, false
	return true
}

// writeOrDelayAck writes the acknowledgment that is due, or lets it cover the peer's next packets too.
func (c *Connection) writeOrDelayAck(now time.Duration) {
	if r := &c.received; c.endpoint.hasCopyBudget(now) {
		c.writeAck(now)
	} else if r.ackDeadline > now+congestedAckDelay {
		r.ackDeadline = now + congestedAckDelay
		c.updateEndpoint()
	}
}

// bundleControl adds the control data in flight, and an acknowledgment, to the control data that is about to leave.
func (c *Connection) bundleControl() {
	if !c.endpoint.isUplinkCongested() || c.queues[LaneControl].isEmpty() || c.flightBytes[LaneControl] > maxBundleBytes {
		return
	}
	c.received.isAckDue = c.received.ack.Largest > 0
	for index := range c.inFlight {
		if sent := &c.inFlight[index]; sent.hasOnlyControl() {
			c.requeueSpans(sent)
		}
	}
}

func (c *Connection) planCongestedCopies(sent *sentPacket) {
	if c.endpoint.isUplinkCongested() && sent.hasOnlyControl() && c.flightBytes[LaneControl] <= 2*maxBundleBytes {
		sent.plannedCopyCount = max(sent.plannedCopyCount, congestedCopyCount)
		c.loss.criticalUntil = sent.sentAt + maxRoundTrip
	}
}

func (p *sentPacket) hasOnlyControl() bool { return p.hasData(LaneControl) && !p.hasData(LaneBulk) }
