package datagram

import (
	"math/bits"
	"time"
)

const (
	// reorderingThreshold is the packet threshold of RFC 9002, section 6.1.1.
	reorderingThreshold = 3
	// reorderingDelay is how long a packet within that threshold may arrive after a later one.
	reorderingDelay = 2 * time.Millisecond
	// reorderingTimeout is how long after a spurious loss the thresholds stay raised.
	reorderingTimeout = 10 * time.Minute
)

// reordering detects spurious losses, and raises the loss thresholds of their path as in RFC 8985.
type reordering struct {
	// lostMask has bit i set if packet largestLost-i was declared lost.
	largestLost uint32
	lostMask    uint64
	// delay replaces reorderingDelay from raisedAt on. It is 0 before the first spurious loss.
	delay, raisedAt time.Duration
}

// getThresholds returns by how many packets, and for how long, a packet may be overtaken.
func (r *reordering) getThresholds(now time.Duration) (packetCount uint32, delay time.Duration) {
	if r.delay == 0 || now-r.raisedAt > reorderingTimeout {
		return reorderingThreshold, reorderingDelay
	}
	return replayWindow, r.delay
}

// recordLost takes packet numbers in ascending order.
func (r *reordering) recordLost(number uint32) {
	r.largestLost, r.lostMask = number, r.lostMask<<(number-r.largestLost)|1
}

// takeSpuriousCount returns how many of the packets that were declared lost ack is the first to report.
func (r *reordering) takeSpuriousCount(ack Ack) int {
	arrivedMask := ^ack.Missing >> (ack.Largest - r.largestLost)
	if ack.Largest < r.largestLost {
		arrivedMask = ^ack.Missing << (r.largestLost - ack.Largest)
	}
	spuriousMask := r.lostMask & arrivedMask
	r.lostMask &^= spuriousMask
	return bits.OnesCount64(spuriousMask)
}

// raiseThresholds adds a quarter of roundTrip to the delay, once per round trip and up to a whole one.
func (r *reordering) raiseThresholds(now, roundTrip time.Duration) {
	if _, delay := r.getThresholds(now); r.delay == 0 || now-r.raisedAt > roundTrip {
		r.delay, r.raisedAt = max(reorderingDelay, min(delay+roundTrip/4, roundTrip)), now
	}
}
