package datagram

import (
	"slices"
	"time"
)

// A member sends about 60 messages a round that only show that it is alive, and a chunk follows each within
// maxAckDeferral. One acknowledgment then covers both. journal/decisions/cpu-in-the-field.md has the measurements.
const maxAckDeferral = 800 * time.Millisecond

// canDeferAck reports whether the receiver may acknowledge sent, which ends a burst, with later packets.
// A path with recent losses needs prompt acknowledgments, as do the copies of a congested uplink.
func (c *Connection) canDeferAck(sent *sentPacket) bool {
	hasRecentLoss := c.loss.lostAt > 0 && sent.sentAt-c.loss.lostAt <= floodTimeout
	if hasRecentLoss || c.endpoint.isUplinkCongested() || len(c.inFlight) > 0 && !c.isFlightDeferred() {
		return false
	}
	return len(sent.spans) > 0 && !slices.ContainsFunc(sent.spans, func(s span) bool { return !s.message.IsAckDeferrable })
}

// isFlightDeferred reports whether packets are in flight and all have defersAck. No other kind precedes such a packet.
func (r *recovery) isFlightDeferred() bool {
	return len(r.inFlight) > 0 && r.inFlight[len(r.inFlight)-1].defersAck
}
