package datagram

import "time"

const (
	// MinPacketBytes is the UDP payload that every path of a QUIC connection carries.
	MinPacketBytes = 1200
	// MaxPacketBytes fills an MTU of 1,500 over IPv6, and passes PPPoE over IPv4.
	MaxPacketBytes = 1452
	// tunnelPacketBytes fills WireGuard's MTU of 1,420 over IPv6.
	tunnelPacketBytes = 1372
	// After maxLargeLossCount flights in a row have lost packets above MinPacketBytes and
	// delivered none, the path's MTU is assumed to have fallen.
	maxLargeLossCount = 2
	reprobePeriod     = 10 * time.Minute
)

// probeSizes are tried in order until one passes. Each is tried twice, because a loss can have other causes.
var probeSizes = [...]int{MaxPacketBytes, MaxPacketBytes, tunnelPacketBytes, tunnelPacketBytes}

// packetSizer discovers a path's MTU, as in RFC 8899. A probe is a packet of
// ordinary data, so it costs nothing unless it is lost.
type packetSizer struct {
	bytes int
	// failedCount probes have been lost, the last at failedAt.
	failedCount int
	failedAt    time.Duration
	// probeNumber is the number of the probe in flight, or 0.
	probeNumber uint32
	// largeLossCount flights have lost large packets, the last at largeLossAt.
	largeLossCount int
	largeLossAt    time.Duration
}

// getLimit returns the size that the next packet may have.
func (s *packetSizer) getLimit(now time.Duration) int {
	if now-s.failedAt > reprobePeriod {
		s.failedCount = 0
	}
	if s.probeNumber != 0 || s.failedCount >= len(probeSizes) {
		return s.bytes
	}
	return max(s.bytes, probeSizes[s.failedCount])
}

func (s *packetSizer) recordSent(sent *sentPacket) {
	if sent.bytes > s.bytes {
		s.probeNumber = sent.number
	}
}

func (s *packetSizer) recordAcked(acked *sentPacket) {
	if acked.number == s.probeNumber {
		s.bytes, s.probeNumber = acked.bytes, 0
	}
	if acked.bytes >= s.bytes-maxFragmentHeaderBytes {
		s.largeLossCount = 0
	}
}

// recordLost reports whether lost was a probe, whose loss is no sign of congestion.
func (s *packetSizer) recordLost(now time.Duration, lost *sentPacket, isFlooded bool) (isProbe bool) {
	if lost.number == s.probeNumber {
		s.probeNumber, s.failedCount, s.failedAt = 0, s.failedCount+1, now
		return true
	}
	if lost.bytes > MinPacketBytes && lost.sentAt >= s.largeLossAt && !isFlooded {
		s.largeLossCount, s.largeLossAt = s.largeLossCount+1, now
		if s.largeLossCount > maxLargeLossCount {
			s.bytes, s.failedCount, s.largeLossCount = MinPacketBytes, 0, 0
		}
	}
	return false
}
