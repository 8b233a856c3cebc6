// Package link emulates a node's access link and the Internet behind it, below
// QUIC and without privileges. Every endpoint of a network must use a Conn.
//
// The sender computes when each packet leaves its uplink, and transmits the
// packet at once with the remaining hold time. The receiver adds the
// propagation delay and its own downlink, and is the only side that waits. Hold
// times are relative, so the clocks of different hosts need not agree.
//
// A datagram carries one burst of packets. With big-endian integers it is a
// version (1 byte), the sender's X and Y (2 each) and partition (2), and for
// each packet the hold time in microseconds (4), the length (2) and the payload.
package link

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// MTU is the largest IP packet. Larger ones are dropped.
	MTU = 1500
	// OverheadBytes are the IPv4 and UDP headers, which count toward rates and MTU.
	OverheadBytes = 28
	// DefaultQueueDelay is the queue of the reference network.
	DefaultQueueDelay = 100 * time.Millisecond

	minDelay = 10 * time.Millisecond
	maxDelay = 60 * time.Millisecond
)

// Position is a point in the unit square.
type Position struct{ X, Y float64 }

// GetDelay returns the one-way propagation delay between two positions: 10 ms,
// plus 50 ms times their distance, and at most 60 ms.
func GetDelay(a, b Position) time.Duration {
	return minDelay + time.Duration(float64(maxDelay-minDelay)*min(1, math.Hypot(a.X-b.X, a.Y-b.Y)))
}

// Profile describes one node's link. The zero value has only propagation delay.
type Profile struct {
	Position Position
	// GetDelay, if not nil, replaces the package's GetDelay for received packets.
	// It must be shortest between equal positions.
	GetDelay func(a, b Position) time.Duration
	// UplinkBitsPerSecond and DownlinkBitsPerSecond are unlimited if 0.
	UplinkBitsPerSecond   int64
	DownlinkBitsPerSecond int64
	// QueueDelay is the depth of the drop-tail queue in each direction. 0 means DefaultQueueDelay.
	QueueDelay time.Duration
	// Jitter is the largest random delay added in each direction. It does not reorder packets.
	Jitter time.Duration
	// LossProbability applies to each packet in each direction.
	LossProbability float64
	// IsSilent drops every packet in both directions.
	IsSilent bool
	// Partition separates links with different values. A link with 0 reaches all.
	Partition uint16
}

// getDelayFrom returns the propagation delay of a packet from source.
func (p *Profile) getDelayFrom(source Position) time.Duration {
	if p.GetDelay == nil {
		return GetDelay(source, p.Position)
	}
	return p.GetDelay(source, p.Position)
}

// getTransmissionTime returns 0 for an unlimited link, whose bitsPerSecond is 0.
func getTransmissionTime(packetBytes int, bitsPerSecond int64) time.Duration {
	if bitsPerSecond <= 0 {
		return 0
	}
	return time.Duration(int64(packetBytes) * 8 * int64(time.Second) / bitsPerSecond)
}

// DirectionCounters count the packets of one direction.
type DirectionCounters struct {
	// Bytes and PacketCount are what passed the link. Bytes include OverheadBytes.
	Bytes       uint64 `json:"bytes"`
	PacketCount uint64 `json:"packet_count"`
	// QueueDropCount are the packets that found the queue full.
	QueueDropCount uint64 `json:"queue_drop_count"`
	// LossCount are the packets dropped by LossProbability.
	LossCount uint64 `json:"loss_count"`
	// BlockedCount are the packets dropped by IsSilent, Partition or MTU.
	BlockedCount uint64 `json:"blocked_count"`
}

// Counters count a link's packets since Listen.
type Counters struct {
	Uplink   DirectionCounters `json:"uplink"`
	Downlink DirectionCounters `json:"downlink"`
	// SendErrorCount are the datagrams that the host's socket refused.
	SendErrorCount uint64 `json:"send_error_count"`
}

// shaper is one direction of a link, in virtual time.
type shaper struct {
	random *rand.Rand
	// freeAt is when the queue becomes empty, and lastExitAt when the previous packet left.
	freeAt, lastExitAt time.Duration
	counters           DirectionCounters
}

// admitPacket returns when a packet that enters at enterAt leaves the link, or
// false if it is dropped.
func (s *shaper) admitPacket(profile *Profile, bitsPerSecond int64, enterAt time.Duration, payloadBytes int) (time.Duration, bool) {
	packetBytes := payloadBytes + OverheadBytes
	queueDelay := profile.QueueDelay
	if queueDelay == 0 {
		queueDelay = DefaultQueueDelay
	}
	if profile.IsSilent || packetBytes > MTU {
		s.counters.BlockedCount++
		return 0, false
	}
	if s.freeAt-enterAt > queueDelay {
		s.counters.QueueDropCount++
		return 0, false
	}
	s.freeAt = max(s.freeAt, enterAt) + getTransmissionTime(packetBytes, bitsPerSecond)
	if profile.LossProbability > 0 && s.random.Float64() < profile.LossProbability {
		s.counters.LossCount++
		return 0, false
	}
	exitAt := s.freeAt
	if profile.Jitter > 0 {
		exitAt += time.Duration(s.random.Int64N(int64(profile.Jitter)))
	}
	s.lastExitAt = max(s.lastExitAt, exitAt)
	s.counters.Bytes += uint64(packetBytes)
	s.counters.PacketCount++
	return s.lastExitAt, true
}
