package datagram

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

// SetUplinkCongested turns the redundancy of control packets on or off.
func (e *Endpoint) SetUplinkCongested(isCongested bool) { e.isUplinkCongested = isCongested }

// bundleControl adds the control data in flight, and an acknowledgment, to the control data that is about to leave.
func (c *Connection) bundleControl() {
	if !c.endpoint.isUplinkCongested || c.queues[LaneControl].isEmpty() || c.flightBytes[LaneControl] > maxBundleBytes {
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
	if c.endpoint.isUplinkCongested && sent.hasOnlyControl() && c.flightBytes[LaneControl] <= 2*maxBundleBytes {
		sent.plannedCopyCount = max(sent.plannedCopyCount, congestedCopyCount)
		c.loss.criticalUntil = sent.sentAt + maxRoundTrip
	}
}

func (p *sentPacket) hasOnlyControl() bool { return p.hasData(LaneControl) && !p.hasData(LaneBulk) }
