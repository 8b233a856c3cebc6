package datagram

import "time"

const (
	// replayWindow is the number of packets that an Ack reports. Older packets are dropped.
	replayWindow = 64
	// The last packet of a burst is overdue after minTailDelay, which covers read coalescing
	// and jitter, plus tailSpacingCount times the longest spacing of its earlier packets.
	minTailDelay     = 8 * time.Millisecond
	tailSpacingCount = 3
)

// receivedPackets is a connection's replay window, and decides when to acknowledge it.
// A burst normally gets one acknowledgment, after its last packet.
type receivedPackets struct {
	ack Ack
	// firstUnacked is the lowest packet number that awaits an acknowledgment, or 0.
	firstUnacked uint32
	isAckDue     bool
	// largestReported is the Ack.Largest that was last sent.
	largestReported uint32
	// tailDeadline is when the rest of the current burst is overdue, or never.
	tailDeadline time.Duration
	// ackDeadline is when a delayed acknowledgment must leave, or never.
	ackDeadline time.Duration
	// spacing is the recent peak of the time between two packets of a burst.
	// isInBurst is set if another packet is to follow the one that arrived at lastAt.
	spacing, lastAt time.Duration
	isInBurst       bool
}

// HasReceived reports whether the acknowledgment covers packet number.
func (a Ack) HasReceived(number uint32) bool {
	return number <= a.Largest && ^a.Missing>>(a.Largest-number)&1 != 0
}

func (r *receivedPackets) isNew(number uint32) bool {
	return number > r.ack.Largest || r.ack.Missing>>(r.ack.Largest-number)&1 != 0
}

// isAckFull reports whether an acknowledgment must precede packet number, so that
// two acknowledgments report each packet and the loss of one does no harm.
func (r *receivedPackets) isAckFull(number uint32) bool {
	return r.firstUnacked != 0 && number > r.firstUnacked && number-r.firstUnacked >= replayWindow/2
}

func (r *receivedPackets) recordPacket(now time.Duration, packet *Packet) {
	isReordered := packet.Number < r.ack.Largest
	if isReordered {
		r.ack.Missing &^= 1 << (r.ack.Largest - packet.Number)
	} else {
		distance := packet.Number - r.ack.Largest
		r.ack = Ack{Largest: packet.Number, Missing: ^(^r.ack.Missing<<distance | 1)}
	}
	if !packet.RequestsAck && len(packet.Fragments) == 0 {
		return
	}
	if r.firstUnacked == 0 || packet.Number < r.firstUnacked {
		r.firstUnacked = packet.Number
	}
	if isReordered {
		// If the sender has been told that the packet is missing, its loss timer is running.
		r.isAckDue = r.isAckDue || packet.RequestsAck || !r.isInBurst || packet.Number < r.largestReported
		return
	}
	isConsecutive := r.ack.Missing&2 == 0
	if r.isInBurst && isConsecutive {
		r.spacing = max(r.spacing-r.spacing/16, now-r.lastAt)
	}
	r.lastAt, r.isInBurst, r.tailDeadline = now, !packet.RequestsAck && !packet.DefersAck, never
	switch {
	case r.isInBurst:
		r.tailDeadline = now + minTailDelay + tailSpacingCount*r.spacing
	case packet.RequestsAck || !isConsecutive:
		r.isAckDue = true
	default:
		r.ackDeadline = min(r.ackDeadline, now+maxAckDeferral)
	}
}

func (r *receivedPackets) reportMissingTail() {
	r.ack.IsTailMissing, r.isAckDue, r.tailDeadline = true, true, never
}

// takeAck returns the acknowledgment for the next packet, or the zero value if none is needed.
func (r *receivedPackets) takeAck() (ack Ack) {
	if r.isAckDue || r.firstUnacked != 0 {
		ack, r.largestReported = r.ack, r.ack.Largest
	}
	r.firstUnacked, r.isAckDue, r.ack.IsTailMissing, r.ackDeadline = 0, false, false, never
	return ack
}
