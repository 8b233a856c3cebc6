package transport

import (
	"time"

	"github.com/cobalt-relay/colonnade/internal/wire"
)

const (
	// maxProbeTimeout is the highest QUIC probe timeout that a session relies on.
	maxProbeTimeout = 2 * time.Second
	// Above it, each message is followed by up to maxProbeCount probes, probePeriod apart.
	probePeriod   = 500 * time.Millisecond
	maxProbeCount = 8
)

// hasInflatedTimeout reports whether QUIC would wait longer than maxProbeTimeout
// to retransmit a packet that no other follows. The first acknowledgment after a
// pause of either peer raises that timeout to about the length of the pause.
func (s *session) hasInflatedTimeout() bool {
	stats := s.connection.quic.ConnectionStats()
	return stats.SmoothedRTT+4*stats.MeanDeviation > maxProbeTimeout
}

// startProbes follows a message with empty ones while the timeout is inflated.
// Their acknowledgments reveal a loss, and correct the round-trip estimate.
func (s *session) startProbes() {
	if s.hasInflatedTimeout() && s.remainingProbeCount.Swap(maxProbeCount) == 0 {
		time.AfterFunc(probePeriod, s.sendProbe)
	}
}

func (s *session) sendProbe() {
	if s.hasInflatedTimeout() {
		s.enqueueMessage(&wire.Padding{}, false)
	}
	if s.remainingProbeCount.Add(-1) > 0 {
		time.AfterFunc(probePeriod, s.sendProbe)
	}
}
