// Package link emulates a node's access link and the Internet behind it, below
// QUIC and without privileges. Every endpoint of a network must use a Conn.
//
// The sender computes when each packet leaves its uplink, and transmits the
// packet at once with the remaining hold time. The receiver adds the
// propagation delay and its own downlink, and is the only side that waits. Hold
// times are relative, so the clocks of different hosts need not agree.
//
// A datagram carries one burst of packets. With big-endian integers it is a
// version (1 byte), the sender's X and Y (2 each) and partition (2), the source
// and destination ports as a NAT sees them (2 each), and for each packet the
// hold time in microseconds (4), the length (2) and the payload.
package link

import (
	"cmp"
	"math"
	"time"

	"github.com/cobalt-relay/colonnade/internal/lab/link/access"
)

const (
	// maxPayloadBytes is the largest UDP payload. Larger ones are dropped.
	maxPayloadBytes = access.MTU - access.OverheadBytes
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
	Reordering      access.Reordering
	// Schedule begins at Conn.StartSchedule.
	Schedule access.Schedule
	// HasVirtualAddresses replaces every address by that of GetVirtualAddress. All links of
	// a network must agree on it, and NAT requires it. UpdateProfile changes neither.
	HasVirtualAddresses bool
	NAT                 access.NAT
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

func (p *Profile) getAccessProfile() access.Profile {
	return access.Profile{
		UplinkBitsPerSecond: p.UplinkBitsPerSecond, DownlinkBitsPerSecond: p.DownlinkBitsPerSecond,
		QueueDelay: cmp.Or(p.QueueDelay, DefaultQueueDelay), Jitter: p.Jitter, LossProbability: p.LossProbability,
		Reordering: p.Reordering, Schedule: p.Schedule,
	}
}

// DirectionCounters count the packets of one direction.
type DirectionCounters struct {
	// Bytes and PacketCount are what passed the link. Bytes include access.OverheadBytes.
	Bytes       uint64 `json:"bytes"`
	PacketCount uint64 `json:"packet_count"`
	// QueueDropCount are the packets that found the queue full.
	QueueDropCount uint64 `json:"queue_drop_count"`
	// LossCount are the packets dropped by random or burst loss.
	LossCount uint64 `json:"loss_count"`
	// BlockedCount are the packets dropped by IsSilent, Partition, NAT or the MTU.
	BlockedCount uint64 `json:"blocked_count"`
}

// Counters count a link's packets since Listen.
type Counters struct {
	Uplink   DirectionCounters `json:"uplink"`
	Downlink DirectionCounters `json:"downlink"`
	// SendErrorCount are the datagrams that the host's socket refused.
	SendErrorCount uint64 `json:"send_error_count"`
}

// shaper is one direction of a link and its counters.
type shaper struct {
	*access.Direction
	counters DirectionCounters
}

// shapePacket returns when a packet that enters at enterAt leaves the link, or
// false if it is dropped.
func (s *shaper) shapePacket(profile *Profile, enterAt time.Duration, payloadBytes int) (time.Duration, bool) {
	if profile.IsSilent || payloadBytes > maxPayloadBytes {
		s.counters.BlockedCount++
		return 0, false
	}
	exitAt, outcome := s.AdmitPacket(enterAt, payloadBytes)
	switch outcome {
	case access.Dropped:
		s.counters.QueueDropCount++
	case access.Lost:
		s.counters.LossCount++
	case access.Delivered:
		s.counters.Bytes += uint64(payloadBytes + access.OverheadBytes)
		s.counters.PacketCount++
	}
	return exitAt, outcome == access.Delivered
}
